package plan

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/controller/blame"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/fleet"
)

func TestOnlyStrandedCellsSkipTheirRehearsal(t *testing.T) {
	lose := func(times int, l blame.Loss) func(*scene) {
		return func(s *scene) {
			l.At = now - time.Second
			for range times {
				s.Losses = s.Losses.With(l)
			}
		}
	}
	// Release 1 has crashed twice, and its one node is now silent.
	silent := func() *scene {
		s := steady(1, 2)
		s.deploy(fleet.Release{})
		lose(2, blame.Loss{Cause: blame.Crashed, Release: 1, Line: "a0"})(s)
		silence(s.node("a0"), timing.Dead, false)
		s.spare("a1", 1, "a0")
		s.spare("b0", 2, "a0")
		return s
	}
	for name, c := range map[string]struct {
		change func(*scene)
		taker  string
	}{
		"it is only silent":       {func(*scene) {}, "a1"},
		"a successor crashed":     {lose(1, blame.Loss{Cause: blame.Crashed, Release: 2, For: "a0"}), "a1"},
		"it has exited":           {func(s *scene) { s.node("a0").Exited = now }, "b0"},
		"its replacement crashed": {lose(1, blame.Loss{Cause: blame.Crashed, Release: 1, For: "a0"}), "b0"},
		"its release no longer starts": {func(s *scene) {
			lose(3, blame.Loss{Cause: blame.Unready, Release: 1, Host: "h0"})(s)
			s.node("b0").Born, s.node("b0").Ready = now-time.Second, now-time.Second
		}, "b0"},
		"or its host starts nothing":    {lose(3, blame.Loss{Cause: blame.Unready, Release: 1, Host: "h0"}), ""},
		"the node before it hung too":   {lose(1, blame.Loss{Cause: blame.Hung, Release: 1, Line: "a0"}), "b0"},
		"a node with other ranges hung": {lose(1, blame.Loss{Cause: blame.Hung, Release: 1, Line: "a9"}), "a1"},
	} {
		s := silent()
		c.change(s)
		var taker string
		d := s.plan()
		for _, a := range d.Actions {
			if len(a.Moves) > 0 {
				taker = a.Moves[0].To.Name
			}
		}
		if taker != c.taker {
			t.Errorf("%s: got %q, want a recovery to %s", name, s.outline(d), c.taker)
		}
	}
}
