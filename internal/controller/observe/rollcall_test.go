package observe

import (
	"slices"
	"testing"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/rollcall"
)

// afterAStep returns a node of the release on trial, whose last report is from before a step.
func afterAStep() (*Fleet, *Node) {
	o := newFleet()
	o.Trial = o.newTrial(2, 1)
	n := o.list("a", 2, host.Process{})
	o.answer(n, 0, control.Report{Release: 2, Protocol: rpc.Protocol, Storage: control.Storage{Ranges: []control.Held{{Range: keyspace.Root, Epoch: 1}}}})
	o.raiseBarrier(false, true)
	o.News()
	return o, n
}

func allIsWell(nonce uint64) rollcall.Answer {
	return rollcall.Answer{Nonce: nonce, Release: 2, RangesVersion: 1}
}

func TestOnlyAnAnswerWithNothingNewStandsForAReport(t *testing.T) {
	for name, change := range map[string]func(*rollcall.Answer){
		"nothing new":       func(*rollcall.Answer) {},
		"no answer":         func(a *rollcall.Answer) { *a = rollcall.Answer{} },
		"an earlier answer": func(a *rollcall.Answer) { a.Nonce-- },
		"trouble":           func(a *rollcall.Answer) { a.Troubled = true },
		"a log that lags":   func(a *rollcall.Answer) { a.LogLag = timing.Lag },
		"leases that lag":   func(a *rollcall.Answer) { a.LeaseLag = timing.LeaseLag },
		"other ranges":      func(a *rollcall.Answer) { a.RangesVersion++ },
		"another release":   func(a *rollcall.Answer) { a.Release++ },
		"a failure":         func(a *rollcall.Answer) { a.Faults[evidence.Failed]++ },
	} {
		o, n := afterAStep()
		nonce := o.Calling()
		answer := allIsWell(nonce)
		change(&answer)
		last, want := o.Called(n, nonce, answer), name == "nothing new"
		if asked := slices.Contains(o.News().Ask, n); o.HeardSinceBarrier(n) != want || last != want || asked == want {
			t.Errorf("%s: heard %t, the last awaited %t, asked for a report %t", name, o.HeardSinceBarrier(n), last, asked)
		}
	}
}

func TestARollCallFromBeforeAMoveEndedCountsForNothing(t *testing.T) {
	o, n := afterAStep()
	nonce := o.Calling()
	o.raiseBarrier(false, true)
	if last := o.Called(n, nonce, allIsWell(nonce)); last || o.HeardSinceBarrier(n) || o.Gathering() <= 0 {
		t.Errorf("heard %t, the last awaited %t, and plans wait %s", o.HeardSinceBarrier(n), last, o.Gathering())
	}
}
