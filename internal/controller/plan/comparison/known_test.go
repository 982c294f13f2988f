package comparison

import (
	"testing"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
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

func TestGATE2ARouteThatOnlyABadReleaseHasSamplesOfIsNamed(t *testing.T) {
	s := newStage(1, 2)
	s.Record.Releases, s.Record.Progress.Rollout.Release, s.Nodes[1].Release = append(s.Record.Releases, fleet.Release{Number: 3}), 3, 2
	s.Record.Progress = s.Record.Progress.After(2, fleet.Judged{Verdict: "errors"})
	s.holder = func(name string, _ *control.ComparisonOrder) control.Comparison {
		return map[string]control.Comparison{"node0": same, "node1": differs}[name]
	}
	got := s.finish(t)
	testkit.KnownIssue(t, heldFor(got) == "" && got.Omitted == "" && got.Off == "", "it passes with no word: %+v", *got)
}
