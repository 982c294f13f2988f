package plan

import (
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/controller/judge"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
)

func TestRequestsThatFailInAWarmUpAreRehearsedOnceMore(t *testing.T) {
	r := newRehearsing()
	r.Trial, r.Mask = judge.NewTrial(2, 1), strings.Clone
	r.Trial.Inherit(&fleet.Baseline{Release: 1, WarmUp: 5 * time.Second})
	failIn := func(round int) {
		found := &control.Rehearsal{Release: 2, Round: round, Failures: []control.Failure{{Fault: control.FaultError, Route: "GET /items", Cell: "ada"}}}
		r.node("a0").Report.Rehearsal = found
	}
	step := func(d time.Duration) fleet.Progress {
		if r.after(d, "b0"); r.last.Progress != nil {
			r.Record.Progress = *r.last.Progress
		}
		return r.Record.Progress
	}
	failIn(0)
	for _, d := range []time.Duration{0, 9 * time.Second} {
		if p := step(d); p.Verdict(2) != "" || p.Rollout.Reruns != 0 || p.Rollout.Sampled {
			t.Fatalf("within twice the old release's warm-up: %+v", p)
		}
	}
	if p := step(time.Second); p.Verdict(2) != "" || p.Rollout.Reruns != 1 || p.Rollout.Sampled {
		t.Fatalf("after it: %+v", p)
	}
	if cold := r.Record.Progress.Rollout.Cold; !slices.Equal(cold, []string{"GET /items"}) {
		t.Fatalf("the routes in doubt are %q", cold)
	}
	for _, c := range []struct {
		tried string
		left  int
	}{{"GET /other", 1}, {"GET /items", 0}} {
		tally := control.RouteTally{Route: c.tried}
		tally.Tried = 1
		r.node("a0").Report.Rehearsal = &control.Rehearsal{Release: 2, Round: 1, Sampling: true, Routes: []control.RouteTally{tally}}
		if cold := step(0).Rollout.Cold; len(cold) != c.left {
			t.Fatalf("after a trial of %s, the routes in doubt are %q", c.tried, cold)
		}
	}
	if failIn(1); !strings.HasPrefix(step(time.Second).Verdict(2), "errors: rehearsal") {
		t.Errorf("once it has failed again: %+v", r.Record.Progress)
	}
}
