package comparison

import (
	"context"
	"slices"
	"time"

	"sluice.dev/sluice/internal/node/request"
	"sluice.dev/sluice/internal/node/sealed"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/control"
)

// A sample counts only if the old release does what it did when the event was real. If it does not, the sample is run at its own time,
// with a later request's credentials, and in fresh processes. A write that still shows nothing leaves its route untested, unless no other call of the route would do better.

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
	s := p.sample
	// A token may have expired since.
	if all.canLag() && s.isUnrepeated(all, seen) {
		p.ownTime = true
		if all, seen, err = p.run(ctx); err != nil {
			return all, seen, err
		}
	}
	turnedAway := request.IsClients(s.trial.Request) && all[0].Ending != s.served && turnsAway(all[0].Ending)
	// Safeguard: an expired token is replaced by a later request's.
	if turnedAway && s.isUnrepeated(all, seen) {
		if all, seen, err = p.borrow(ctx, all, seen); err != nil {
			return all, seen, err
		}
	}
	if !s.wrote || !s.isUnrepeated(all, seen) {
		return all, seen, nil
	}
	route := s.trial.Route
	unrun := compare.Observation{Skip: compare.Untested}
	// Safeguard: a stale cache is no reason to leave a write uncompared.
	if all[0].Met {
		// Fresh processes are dear, so a route gets them only until one of its writes has counted, and only once for samples that are not fresh.
		if s.outdated || p.round.hasCountedWrite(route) || p.refreshed[route] && !p.round.isFresh(s) {
			return all, unrun, nil
		}
		p.refreshed[route] = true
		runs, fresh, err := p.runFresh(ctx, *s, p.words)
		if err != nil || fresh.Skip.SaysNothing() {
			return all, unrun, context.Cause(ctx)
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
	return all, unrun, nil
}

// borrow runs the sample with a later request's credentials. It keeps those if the old release then repeats the event, and otherwise returns what it got.
func (p *replay) borrow(ctx context.Context, all results, seen compare.Observation) (results, compare.Observation, error) {
	lender := p.round.service.samples.lenderFor(p.sample)
	if lender == nil {
		return all, seen, nil
	}
	s := p.sample.withCredentialsOf(lender)
	s.trial.Lag = 0
	admitted, err := p.trio.run(ctx, s.admission(admitRoute), [3]sealed.Caller{})
	if err != nil {
		return all, seen, err
	}
	callers, words := admitted.callers(&s), p.trio.words.of(ctx, s.trial)
	runs, lent, err := p.runWithTasks(ctx, s, callers, words)
	if err != nil || !lent.Compared || runs[0].Ending != s.served || s.wrote && runs[0].Wrote == nil {
		return all, seen, err
	}
	*p.sample, p.callers, p.words, p.ownTime = s, callers, words, false
	return runs, lent, nil
}

// canLag reports whether all three processes can set SQLite's clock back, and agree on their app's.
func (r results) canLag() bool {
	return !slices.ContainsFunc(r[:], func(one sealed.Result) bool { return !one.SQLLags || one.Lags != r[0].Lags })
}

// isUnrepeated reports whether some runs have shown nothing of an event, since the old release no longer does what it did when that was real.
func (s *sample) isUnrepeated(all results, seen compare.Observation) bool {
	old := all[0]
	if s.served == "" || !s.served.Works() || seen.Skip.SaysNothing() || seen.Skip == compare.NeedsNetwork || seen.Skip == compare.Detached || len(seen.Differing()) > 0 {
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
