package e2e

import (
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
