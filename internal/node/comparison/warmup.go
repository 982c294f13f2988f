package comparison

import (
	"context"
	"errors"
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/node/sealed"
	"sluice.dev/sluice/internal/protocol/compare"
)

// An app may fail until it has filled a cache. If the holder did, nothing counts until the sealed processes work too, or have had their time.
// If they never do, the cache may come from another service. So they keep the network for that long in the next try.

// warmTick is how often a route that is still cold is called.
const warmTick = 250 * time.Millisecond

// awaitNetworkTime returns once the processes have had the network for the order's WarmUp.
func (t *trio) awaitNetworkTime(ctx context.Context) error {
	if left := t.round.order.WarmUp - time.Since(t.round.ordered); left > 0 {
		return clock.Sleep(ctx, clock.System(), left)
	}
	return nil
}

// warmUp runs a served request of each route, until it works in all three processes or the time is up.
func (t *trio) warmUp(ctx context.Context) (err error) {
	if t.round.warmUp == 0 {
		return nil
	}
	var cold []*sample
	for _, s := range t.round.service.samples.onePerSort() {
		if s.served != "" && s.served.Works() && !slices.ContainsFunc(cold, func(had *sample) bool { return had.route == s.route }) {
			cold = append(cold, s)
		}
	}
	for began := time.Now(); len(cold) > 0 && time.Since(began) < t.round.warmUp && err == nil; {
		cold = slices.DeleteFunc(cold, func(s *sample) bool {
			if err != nil || time.Since(began) >= t.round.warmUp {
				return false
			}
			var fails bool
			fails, err = t.isCold(ctx, s)
			return !fails
		})
		if len(cold) > 0 && err == nil {
			err = clock.Sleep(ctx, clock.System(), warmTick)
		}
	}
	return err
}

// isCold reports whether a sample fails in some process, and not for want of the network.
func (t *trio) isCold(ctx context.Context, kept *sample) (_ bool, err error) {
	s, skip := t.round.service.load(ctx, *kept, smallCellBytes)
	if skip != "" || slices.ContainsFunc(t.round.purges, s.isErasedBy) {
		return false, context.Cause(ctx)
	}
	turn, err := t.old.AwaitTurn(ctx)
	if err != nil {
		return false, err
	}
	t.answers = s.answers(t.round.service.Ask)
	all, _, err := t.admitAndRun(ctx, s, t.words.of(ctx, s.trial))
	fails := func(r sealed.Result) bool { return r.Ending == compare.Fails && !r.ReachedOut }
	return slices.ContainsFunc(all[:], fails), errors.Join(err, t.old.Yield(ctx, sealed.Turn{Number: turn.Number}))
}
