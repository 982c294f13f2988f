package comparison

import (
	"testing"

	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/paths"
)

func TestAPathThatLosesItsCellHoldsAReleaseThatIsNotCompared(t *testing.T) {
	rooms := paths.Table{{Path: "/rooms/{id}/*", Cell: "room.{id}"}}
	for name, c := range map[string]struct {
		change func(f *fleet.Fleet, r *fleet.Release)
		holds  bool
	}{
		"as it is":        {func(*fleet.Fleet, *fleet.Release) {}, true},
		"urgent":          {func(_ *fleet.Fleet, r *fleet.Release) { r.Urgent = true }, true},
		"accepted":        {func(_ *fleet.Fleet, r *fleet.Release) { r.Accept = fleet.Routes{rooms[0].Path} }, false},
		"only reported":   {func(f *fleet.Fleet, _ *fleet.Release) { f.Spec.Rollout.Compare = fleet.ReportOnDifference }, true},
		"a rollback":      {func(_ *fleet.Fleet, r *fleet.Release) { r.RollbackTo, r.Watched = 1, true }, true},
		"after a verdict": {func(f *fleet.Fleet, _ *fleet.Release) { f.Progress = f.Progress.After(1, fleet.Judged{Verdict: "bad"}) }, true},
		"a preview":       {func(f *fleet.Fleet, _ *fleet.Release) { f.Parent = "site" }, false},
		"one more route": {func(_ *fleet.Fleet, r *fleet.Release) {
			r.Config.Routes = paths.Table{rooms[0], {Path: "/mcp", Cell: "tools"}}
		}, false},
	} {
		s := newStage(1, 1)
		f := &s.Record
		f.Spec.Rollout.Rehearse, f.Progress = 0, f.Progress.After(1, fleet.Completed{})
		f.Releases[0].Config.Routes, f.Releases[1].Config.Routes = rooms, paths.Table{{Path: rooms[0].Path, Cell: "hall.{id}"}}
		c.change(f, &f.Releases[1])
		for range 2 { // The second plan finds the result saved.
			if s.step(); s.Result.Holds(f.Releases[1], f.Spec.Rollout) != c.holds || s.Waiting != nil || len(s.Sealing.Processes) > 0 {
				t.Errorf("%s: got %v, and it waits for %v", name, s.Result, s.Waiting)
			}
		}
	}
}
