package bench

import (
	"cmp"
	"context"
	"errors"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/worker"
	"sluice.dev/sluice/internal/store"
)

const (
	// storeTroubleLasts is the default length of a trouble.
	storeTroubleLasts = 30 * time.Second
	slowDownLasts     = 3 * time.Second
	// refusalsFrom is how long the store must have been away before requests are refused at once.
	refusalsFrom = 10 * time.Second
)

// troubleStore measures traffic while the store's faults are changed, for the Hold time or else so long, and after they are put back.
func (s *session) troubleStore(ctx context.Context, r *Result, lasts time.Duration, change func(*store.Faults)) (trial, error) {
	if s.store == nil {
		return trial{}, errNoStoreAccess
	}
	usual, err := s.store.Faults(ctx)
	if err == nil {
		_, err = s.cli.Await(ctx, s.Fleet, rig.Status.Ready)
	}
	if err != nil {
		return trial{}, err
	}
	troubled := usual
	change(&troubled)
	t, err := s.underTraffic(ctx, s.load(), 0, func() error {
		s.sayf("Injecting the fault %s", r.Step)
		err := s.store.SetFaults(ctx, troubled)
		if err == nil {
			err = pause(ctx, cmp.Or(s.Hold, lasts))
		}
		mending, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Minute)
		defer cancel()
		return errors.Join(err, s.store.SetFaults(mending, usual))
	})
	if err != nil {
		return t, err
	}
	r.describe(t)
	if work, counted := between(t.began, t.ended); counted {
		before, _ := t.steady()
		r.headline("store_load_ratio", "store requests a second, over those before", float64(work.Sum(anything).Requests)/t.took().Seconds()/before.requests)
	}
	return t, nil
}

// waitsOf returns the waits of the requests that were due in a part of the trial, counted from the start of its action.
func (t trial) waitsOf(from, to time.Duration) (waits worker.Histogram) {
	for i, slice := range t.fleet.Timeline {
		if at := t.started.Sub(t.began.at) + time.Duration(i)*t.slice; from <= at && at+t.slice <= to {
			waits.Add(slice.Waits)
		}
	}
	return waits
}

// slowStore makes every call to the store take so long, all of a sudden. No request may fail.
func slowStore(latency time.Duration) func(*session, context.Context, *Result) error {
	return func(s *session, ctx context.Context, r *Result) error {
		t, err := s.troubleStore(ctx, r, storeTroubleLasts, func(f *store.Faults) { f.Latency, f.LongTail, f.S3Like, f.S3Share = latency, false, false, 0 })
		if failed := t.everyone.Tally.Failed(); failed > 0 {
			r.missf("%d requests failed", failed)
		}
		return err
	}
}

// throttleStore has the store answer half of all calls with 503.
func (s *session) throttleStore(ctx context.Context, r *Result) error {
	_, err := s.troubleStore(ctx, r, storeTroubleLasts, func(f *store.Faults) { f.ErrorRate = 0.5 })
	return err
}

// slowDown has the store throttle some calls for a moment. The fleet must be back to normal within the aftermath.
func slowDown(change func(*store.Faults)) func(*session, context.Context, *Result) error {
	return func(s *session, ctx context.Context, r *Result) error {
		t, err := s.troubleStore(ctx, r, slowDownLasts, change)
		if err != nil {
			return err
		}
		const stride = 500 * time.Millisecond
		limit, normal := max(tailLimit, 2*t.calm.Waits().Quantile(0.99)), aftermath
		for ; normal > 0; normal -= stride {
			if waits := t.waitsOf(t.took()+normal-stride, t.took()+normal); waits.Quantile(0.9) > limit {
				break
			}
		}
		if r.headline("normal_s", "from its end until nine requests in ten were prompt", normal.Seconds()); normal == aftermath {
			r.missf("the fleet was not back to normal in %v", aftermath)
		}
		return nil
	}
}

// storeAway has the store answer nothing.
func (s *session) storeAway(ctx context.Context, r *Result) error {
	t, err := s.troubleStore(ctx, r, storeTroubleLasts, func(f *store.Faults) { f.Outage = true })
	r.headline("refusal_ms", "longest wait once the store had been away 10 s", ms(t.waitsOf(refusalsFrom, t.took()).Max))
	r.headline("resumed_s", "from its return until the last failure", max(t.fleet.LastFailure-t.took(), 0).Seconds())
	return err
}
