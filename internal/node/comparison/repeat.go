package comparison

import (
	"context"
	"slices"
	"time"

	"sluice.dev/sluice/internal/node/sealed"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/control"
)

// A sample counts only if the old release does what it did when the event was real. If it does not, the sample is run at its own time,
// and then in fresh processes. A write that still shows nothing leaves its route untested, unless no other call of the route would do better.

// A sample is fresh if its event was within freshTime of the round's order.
const freshTime = 30 * time.Second

// replay is how one sample's runs are made. Its first settle that for the repeats.
type replay struct {
	*trio
	sample  *sample
	callers [3]sealed.Caller
	words   compare.Words
	// ownTime says that the app's clock is set back to the event, and inTwins that only fresh processes repeat that.
	ownTime, inTwins bool
}

func (p *replay) run(ctx context.Context) (results, compare.Observation, error) {
	if p.ownTime {
		p.sample.trial.Lag = time.Since(p.sample.kept)
	}
	if p.inTwins {
		return p.runFresh(ctx, *p.sample, p.words)
	}
	return p.runWithTasks(ctx, *p.sample, p.callers, p.words)
}

// repeat takes a sample's first runs, and returns those that are to count. A difference that shows at the present time stands.
func (p *replay) repeat(ctx context.Context, all results, seen compare.Observation) (_ results, _ compare.Observation, err error) {
	s, lags := p.sample, !slices.ContainsFunc(all[:], func(r sealed.Result) bool { return !r.Lags })
	// A token may have expired since.
	if lags && s.isUnrepeated(all, seen) {
		p.ownTime = true
		if all, seen, err = p.run(ctx); err != nil {
			return all, seen, err
		}
	}
	if !s.wrote || !s.isUnrepeated(all, seen) {
		return all, seen, nil
	}
	route := s.trial.Route
	untested := compare.Observation{Skip: compare.Untested}
	// Safeguard: a stale cache is no reason to leave a write uncompared.
	if all[0].Met {
		// Fresh processes are dear, so a route gets them only until one of its writes has counted, and only once for samples that are not fresh.
		if s.outdated || p.round.hasCountedWrite(route) || p.refreshed[route] && !p.round.isFresh(s) {
			return all, untested, nil
		}
		p.refreshed[route] = true
		runs, fresh, err := p.runFresh(ctx, *s, p.words)
		if err != nil || fresh.Skip.SaysNothing() {
			return all, untested, context.Cause(ctx)
		}
		if !s.isUnrepeated(runs, fresh) {
			p.inTwins = true
			return runs, fresh, nil
		}
	}
	// Safeguard: a route that can have no sample which counts holds nothing.
	if p.round.isFresh(s) && all[0].Ending != compare.Fails {
		return all, compare.Observation{Skip: compare.Unrepeatable}, nil
	}
	return all, untested, nil
}

// isUnrepeated reports whether some runs have shown nothing of an event, since the old release no longer does what it did when that was real.
// A release that works where the old one has ceased to is a repair.
func (s *sample) isUnrepeated(all results, seen compare.Observation) bool {
	old, repairs := all[0], all[0].Ending == compare.Fails && all[1].Ending.Works()
	if s.served == "" || !s.served.Works() || repairs || seen.Skip.SaysNothing() || seen.Skip == compare.NeedsNetwork || len(seen.Differing()) > 0 {
		return false
	}
	// Safeguard: a write that now does nothing is no trial.
	return old.Ending != s.served && all[2].Ending != s.served || s.wrote && s.isOld() && old.Wrote == nil
}

// isFresh reports whether a sample has run as well as any can: on the state that it found, under its own release, and at about its own time.
func (r *round) isFresh(s *sample) bool {
	ownRelease := s.stored == nil || s.stored.Release == r.service.kernel.Engine.Release()
	return !s.outdated && ownRelease && r.ordered.Sub(s.kept) < freshTime
}

func (r *round) hasCountedWrite(route string) (counted bool) {
	r.with(func(found *control.Comparison) {
		counted = found.Findings[route] != nil && found.Findings[route].Writes > 0
	})
	return counted
}
