package comparison

import (
	"testing"

	"sluice.dev/sluice/internal/testkit"
)

func TestGATE14ASoundReleaseWaitsForARouteWhoseOnlySampleWasPurged(t *testing.T) {
	s := newStage(1, 1)
	s.Record.Progress.Rollout.Suspects, s.holder = owed, always(idle)
	held := heldFor(s.finish(t))
	testkit.KnownIssue(t, held != "", "it is held for %q", held)
}

func TestGATE2AShapeForWhichNoTryHasTimeHoldsTheRelease(t *testing.T) {
	s, hurried := newStage(1, 1), same
	hurried.Hurried = owed
	s.holder = always(hurried)
	got := s.finish(t)
	testkit.KnownIssue(t, heldFor(got) == "", "it passes, and says only that %s", got.Omitted)
}

func TestGATE31ARouteThatOnlyABadReleaseHasSamplesOfIsCompared(t *testing.T) {
	got := afterABadRelease(same, differs).finish(t)
	testkit.KnownIssue(t, heldFor(got) == "", "it passes, and says only that it has left out %s", got.Omitted)
}
