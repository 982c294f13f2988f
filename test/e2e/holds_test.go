package e2e

import (
	"fmt"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
)

func TestAHoldSaysWhatItKeepsAndOutlastsAPurge(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, rig.Options{Hosts: 2})
	c.ServeNotes(nodes)
	c.Do(post("/acme-eu/notes", "a note", nil))
	c.Apply(fmt.Sprintf("name: %s\nnodes: %d\nrollout: {watch: 0s}\ngroups: {acme: [acme-eu, Acme-US]}", fleet, nodes))
	ada := hire(t, c, "ada")
	wantGroup := func(words string) {
		t.Helper()
		if list := c.Run("group", "list", fleet); !strings.Contains(strings.Join(strings.Fields(list), " "), words) {
			t.Fatalf("%q is not in\n%s", words, list)
		}
	}

	ada.isRefused("The hold was withdrawn", "group", "hold", fleet, "acme", "--until", "1d", "--timeout", "1ns")
	wantGroup("goes with the rest")
	if said := c.Run("group", "hold", fleet, "acme", "--until", "1d"); !strings.Contains(said, "held on release 1") {
		t.Errorf("the hold said %q", said)
	}
	c.Run("env", "set", fleet, "MODE=new", "--wait")
	wantGroup("there is no cell for 1 of its 2 names")
	c.Run("cell", "delete", fleet, "acme-eu", "--purge", "--yes", "--wait")
	wantGroup("acme 2 0 1 held until")
}
