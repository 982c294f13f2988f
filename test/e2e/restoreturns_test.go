package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
)

// One restore has taken a letter's sender, and a large cell keeps it under way. Another is asked for the recipient meanwhile.
func TestALetterOutlastsOverlappingRestoresOfItsSenderAndItsRecipient(t *testing.T) {
	t.Parallel()
	p := servePayments(t, testcluster.Program(t, paymentsApp, ""))
	setBudget := func(bytesPerSecond string) {
		p.Apply(fmt.Sprintf("name: %s\nnodes: 3\nenv: {CLOSED: %q}\nrollout: {watch: 0s, bytesPerSecond: %s}\n", fleet, p.closed, bytesPerSecond))
	}
	p.pay("large", "cat", "0")
	p.awaitLog("cat", "got", "0")
	p.Run("cell", "exec", fleet, "large", "INSERT INTO log VALUES ('ballast', hex(zeroblob(10000000)))")
	p.close()
	p.pay("ann", "bob", "1")
	then := atNextSecond()
	p.open()
	p.awaitLog("bob", "got", "1")
	for _, cell := range []string{"large", "ann"} {
		p.Run("cell", "exec", fleet, cell, "INSERT INTO log VALUES ('sent', 'undone')")
	}
	list := filepath.Join(t.TempDir(), "cells")
	p.Must(os.WriteFile(list, []byte("large\nann\n"), 0o600))
	setBudget("1MB")
	p.Run("fleet", "restore", fleet, then, "--cells-from", list, "--yes")
	p.awaitLog("ann", "sent", "1")

	ended := make(chan error, 1)
	go func() {
		_, err := rig.JSON[json.RawMessage](t.Context(), p.Rig.CLI, "cell", "restore", fleet, "bob", then)
		ended <- err
	}()
	type restores []struct{ Phase string }
	testcluster.Await(p.Cluster, func() (restores, error) {
		return rig.JSON[restores](t.Context(), p.Rig.CLI, "fleet", "restores", fleet)
	},
		func(all restores) bool { return len(all) == 2 && (all[0].Phase == "waiting" || all[0].Phase == "done") })
	setBudget("1GB")
	p.Must(<-ended)
	p.restoreFleet(then, "--cells-from", list)
	p.pay("ann", "bob", "2")
	p.awaitLog("bob", "got", "1 2")
	p.wantLetters(outcomeOf("1"))
	p.wantLetters(outcomeOf("2"))
}
