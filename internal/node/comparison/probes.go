package comparison

import (
	"context"
	"slices"
	"time"

	"sluice.dev/sluice/internal/protocol/compare"
)

// Some faults show in no single event. A probe runs a sample with other events: between reads (sequence.go), or beside another cell's (together.go).
// A route has each probe once in a set, on a sample that shows no difference by itself.

const (
	// These, with a route's name after them, are the ledger's accounts which say that the route has had that probe.
	sequenced, accompanied = "(sequenced) ", "(accompanied) "
	// probing is the account of all probes. No more begin once they have had a tenth of a round's time, or of what it has taken.
	probing = "(probing)"
)

// probeFunc runs a probe on the set's processes, or on fresh ones.
type probeFunc func(ctx context.Context, on *trio) (compare.Observation, error)

type probe struct {
	run probeFunc
	// differed says that it has, so that it is part of each of the sample's repeats.
	differed bool
}

// planProbes returns those that the sample is to have, given its first runs.
func (p *replay) planProbes(ctx context.Context, all results, seen compare.Observation) (probes []probe, _ error) {
	r, s := p.round, p.sample
	if !seen.Compared || seen.Differing() != nil || p.inTwins || all[1].Omitted || len(s.trial.File) > smallCellBytes || r.spent[probing] > max(r.order.For, time.Since(r.began))/10 {
		return nil, nil
	}
	for _, kind := range []struct {
		account string
		plan    func() probeFunc
	}{
		{sequenced + s.route, func() probeFunc { return p.planSequence(all) }},
		{accompanied + s.route, func() probeFunc { return p.planTogether(ctx, all, seen) }},
	} {
		if r.spent[kind.account] > 0 {
			continue
		}
		if run := kind.plan(); run != nil {
			probes = append(probes, probe{run: run})
			if err := p.tellSet(ctx, kind.account); err != nil {
				return nil, err
			}
		}
	}
	return probes, nil
}

// runProbes returns what they show, and those that a repeat of the sample needs.
func (p *replay) runProbes(ctx context.Context, probes []probe, shown map[compare.Spot]bool) (all compare.Observation, needed []probe, _ error) {
	defer func(began time.Time) { p.inProbes += time.Since(began) }(time.Now())
	for _, one := range probes {
		seen, err := p.runConfirmed(ctx, one.run, shown)
		if err != nil {
			return all, nil, err
		}
		if one.differed = one.differed || seen.Differing() != nil; one.differed {
			all, needed = all.With(seen), append(needed, one)
		}
	}
	return all, needed, nil
}

// runConfirmed counts only what fresh processes show too, since the set's may remember other states of the cell.
func (p *replay) runConfirmed(ctx context.Context, run probeFunc, shown map[compare.Spot]bool) (compare.Observation, error) {
	seen, err := run(ctx, p.trio)
	if err != nil || !slices.ContainsFunc(seen.Differing(), func(at compare.Spot) bool { return !shown[at] }) {
		return seen, err
	}
	ctx, end := context.WithCancel(ctx)
	defer end()
	if fresh, err := p.twins(ctx); err == nil {
		fresh.answers = p.answers
		if confirmed, err := run(ctx, fresh); err == nil {
			seen = confirmed
		}
	}
	for _, at := range seen.Differing() {
		shown[at] = true
	}
	return seen, nil
}
