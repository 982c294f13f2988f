package rehearsal

import (
	"context"
	"math/rand/v2"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
)

const (
	// A sample whose failure does not repeat gets randomRunsEach more runs, until a holder has made mostRandomRuns.
	randomRunsEach, mostRandomRuns = 12, 1200
	// They may take a part of the time for requests.
	randomTimeParts = 2
)

// runAtRandom runs a sample on one release or the other, at random, and counts the failures. So it shows a release
// that fails now and then, and more often than the old one. No run's outcome may decide whether that run counts.
func (v *visit) runAtRandom(ctx context.Context, t trial, first result) error {
	f := v.findings
	for i := 0; i < randomRunsEach && f.mayRunAtRandom(); i++ {
		began, onNew := time.Now(), rand.N(2) == 0
		var r result
		if onNew {
			results, err := v.to.try(ctx, t)
			if err != nil {
				return err
			}
			r = results[0]
		} else {
			r = v.rerun(ctx, t, first)
		}
		if r.Void { // One side could not run, so the coin is no longer fair.
			return nil
		}
		f.noteRandomRun(t, onNew, r, time.Since(began))
	}
	return nil
}

func (f *findings) mayRunAtRandom() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.randomRuns.New.Of+f.randomRuns.Old.Of < mostRandomRuns && f.randomTime < f.order.Requests/randomTimeParts
}

func (f *findings) noteRandomRun(t trial, onNew bool, r result, took time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	side := &f.randomRuns.Old
	if onNew {
		side = &f.randomRuns.New
	}
	side.Of, f.randomTime = side.Of+1, f.randomTime+took
	if r.Fault == "" {
		return
	}
	side.Hits++
	if onNew {
		f.randomRuns.Last = control.Failure{Fault: r.Fault, Cell: t.Image.Info.Name, Route: t.Route, Cause: r.Cause}
	}
}
