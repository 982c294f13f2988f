package comparison

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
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

func TestGATE14ASoundReleaseGoesOnThoughTheNodeOfADoubtHasDied(t *testing.T) {
	s := newStage(1, 1)
	s.holder = always(control.Comparison{Began: true, Comparing: true, Owed: []string{}, Findings: differing(1)})
	s.run(time.Second)
	s.Nodes[0].Name, s.holder = "heir", always(same)
	held := heldFor(s.finish(t))
	testkit.KnownIssue(t, held != "", "it is held for %q", held)
}
