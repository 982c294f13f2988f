package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"sluice.dev/sluice/internal/bench/testcluster"
)

func TestAgainTakesBackWhatWasWrittenAfterARestoreToTheSameTime(t *testing.T) {
	t.Parallel()
	p := servePayments(t, testcluster.Program(t, paymentsApp, ""))
	p.pay("ann", "bob", "1")
	p.awaitLog("bob", "got", "1")
	then := atNextSecond()
	p.pay("ann", "bob", "2")
	p.restoreFleet(then)
	p.pay("ann", "bob", "3")
	p.pay("cat", "bob", "4")
	p.restoreFleet(then)
	p.awaitLog("ann", "sent", "1 3")

	p.wantLetters(outcomeOf(p.restoreFleet(then, "--again")))
	p.awaitLog("bob", "got", "1")
	p.pay("ann", "bob", "5")
	p.restore("cell", "restore", fleet, "ann", then, "--again")
	p.awaitLog("ann", "sent", "1")
}

func TestARestoreOfTheFleetMendsWhatItsPartsHaveBrokenAndItsRepeatTakesNothing(t *testing.T) {
	t.Parallel()
	p := servePayments(t, testcluster.Program(t, paymentsApp, ""))
	p.pay("ann", "bob", "1")
	p.awaitLog("bob", "got", "1")
	then := atNextSecond()
	p.pay("ann", "bob", "2")
	p.pay("cat", "cat", "2")
	p.awaitLog("bob", "got", "1 2")
	p.restore("cell", "restore", fleet, "bob", then)
	p.awaitLog("bob", "got", "1 2")
	p.wantLetters(outcomeOf(p.restore("cell", "restore", fleet, "ann", then)), "extra ann>bob 1")
	id := p.restoreFleet(then, "--resume", "1")
	p.awaitLog("bob", "got", "1")

	only := filepath.Join(t.TempDir(), "cells")
	p.Must(os.WriteFile(only, []byte("cat\n"), 0o600))
	p.restoreFleet("--undo", id, "--cells-from", only)
	p.pay("cat", "bob", "3")
	p.awaitLog("bob", "got", "1 3")
	if repeated := p.restoreFleet(then); repeated != id {
		t.Errorf("the repeat of restore %s has made restore %s", id, repeated)
	}
}

func TestARestoreThatFinishesAnotherTakesTheCellsThatHaveHadMailWhichItUndoes(t *testing.T) {
	t.Parallel()
	p := servePayments(t, testcluster.Program(t, paymentsApp, ""))
	p.pay("ann", "bob", "1")
	p.pay("ann", "dan", "1")
	p.awaitLog("bob", "got", "1")
	p.awaitLog("dan", "got", "1")
	then := atNextSecond()
	p.pay("ann", "bob", "2")
	p.pay("cat", "cat", "2")
	p.pay("dan", "dan", "3")
	p.awaitLog("cat", "got", "2")
	p.awaitLog("dan", "got", "1 3")
	p.awaitLog("bob", "got", "1 2")

	// Bob gets ann's letter again, and then pays cat. Dan gets no mail.
	for _, cell := range []string{"bob", "cat", "dan"} {
		p.restore("cell", "restore", fleet, cell, then)
	}
	p.pay("bob", "cat", "4")
	p.pay("dan", "fay", "5")
	p.awaitLog("bob", "got", "1 2")
	p.awaitLog("cat", "got", "4")
	p.awaitLog("fay", "got", "5")

	p.wantLetters([]string{"fleet", "restore", fleet, then, "--list"})
	id := p.restoreFleet(then, "--resume", "3")
	p.wantLetters(outcomeOf(id))
	p.awaitLog("bob", "got", "1")
	p.awaitLog("cat", "got", "")
	p.awaitLog("fay", "got", "5")
	p.awaitLog("dan", "sent", "5")

	// The same happens to an undo that takes bob before ann.
	p.pay("ann", "bob", "6")
	p.awaitLog("bob", "got", "1 6")
	only := filepath.Join(t.TempDir(), "cells")
	p.Must(os.WriteFile(only, []byte("bob\n"), 0o600))
	part := p.restoreFleet("--undo", id, "--cells-from", only)
	p.awaitLog("bob", "got", "1 2 6")
	p.wantLetters(outcomeOf(p.restoreFleet("--undo", id, "--resume", part)))
	p.awaitLog("bob", "got", "1 2")
	p.awaitLog("ann", "sent", "1 1 2")
}
