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
