package sim

import (
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/fleet"
)

func init() {
	for _, m := range []struct {
		removal
		foundBy string
	}{
		{removal{"a release has every cell before the old nodes are gone", "Completed: served &&", "Completed: served && leftOver == nil &&"}, "TestAReleaseIsTheStandardWhileOldNodesHaveYetToExit"},
		{removal{"a baseline that outlasts a superseded release", "o.Trial.Inherit(last.Baseline())", "_ = last"}, "TestTheBaselineOutlastsAReleaseThatIsSupersededWithEveryCell"},
	} {
		mutants, scripted[m.safeguard] = append(mutants, m.removal), m.foundBy
	}
}

func (b *testbed) awaitVerdictOf(kind string) {
	b.t.Helper()
	b.await("verdict of "+kind, 30*time.Second, func() bool { return strings.HasPrefix(b.status("notes").Verdict, kind) })
}

func TestAReleaseIsTheStandardWhileOldNodesHaveYetToExit(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.set(func() { b.rate, b.spoil = 50, map[string]string{good: clinging} })
		b.serve(2, "")
		b.deploy("good2", fleet.Options{})
		b.await("every cell on release 2", 10*time.Second, func() bool { return b.shareOn(2) == 1 })
		if b.Run(time.Second); b.status("notes").Done {
			t.Fatal("the rollout has ended before its old nodes")
		}
		b.deploy(slow, fleet.Options{})
		b.awaitVerdictOf("latency")
		if b.rollBack(); b.record().Newest().RollbackTo != 2 {
			t.Errorf("the rollback goes to release %d", b.record().Newest().RollbackTo)
		}
	})
}

// A canary of one whole node has every cell of this fleet, and a check that does not answer keeps it there.
func TestTheBaselineOutlastsAReleaseThatIsSupersededWithEveryCell(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.set(func() { b.rate = 50 })
		b.serve(1, "watch: 0s, checks: [http://monitor/silent]")
		b.Run(5 * time.Second)
		b.deploy("good2", fleet.Options{})
		b.await("every cell on release 2", 10*time.Second, func() bool { return b.shareOn(2) == 1 })
		b.Run(time.Second)
		b.deploy(slow, fleet.Options{})
		b.awaitVerdictOf("latency")
	})
}
