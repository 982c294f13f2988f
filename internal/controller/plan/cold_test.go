package plan

import (
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/controller/judge"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
)

func TestRequestsThatFailInAWarmUpAreRehearsedOnceMore(t *testing.T) {
	r := newRehearsing()
	r.Trial = judge.NewTrial(2, 1)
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
	if failIn(1); !strings.HasPrefix(step(time.Second).Verdict(2), "errors: rehearsal") {
		t.Errorf("once it has failed again: %+v", r.Record.Progress)
	}
}
