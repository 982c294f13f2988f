package comparison

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/request"
	"sluice.dev/sluice/internal/node/sealed"
	"sluice.dev/sluice/internal/protocol/compare"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// A set meets a cell's states out of order, and no trial's write lasts. So whatever an app remembers of a cell may be stale.
// A difference in a cell that the set has met therefore counts only as it shows in fresh processes, which are the twins of the set's.

// confirm returns the runs of a sample that are to count, and what they show. shown has the spots at which the sample has differed in processes that had not met its cell.
// If there are no fresh processes to be had, the difference stands.
func (t *trio) confirm(ctx context.Context, s sample, all results, seen compare.Observation, shown map[compare.Spot]bool, words compare.Words) (results, compare.Observation) {
	unconfirmed := func(at compare.Spot) bool { return !shown[at] && !t.round.known.IsKnown(s.trial.Route, at) }
	// Safeguard: a stale cache is no difference.
	if all[0].Met && slices.ContainsFunc(seen.Differing(), unconfirmed) {
		if runs, fresh, err := t.runFresh(ctx, s, words); err == nil && !fresh.Skip.SaysNothing() && (fresh.Compared || !seen.Compared) {
			all, seen = runs, fresh
		}
	}
	for _, at := range seen.Differing() {
		shown[at] = true
	}
	return all, seen
}

// runFresh runs a sample in fresh processes.
func (t *trio) runFresh(ctx context.Context, s sample, words compare.Words) (all results, seen compare.Observation, err error) {
	ctx, end := context.WithCancel(ctx)
	defer end()
	fresh, err := t.twinsFor(ctx, s, words)
	if err != nil {
		return all, seen, err
	}
	return fresh.admitAndRun(ctx, s, words)
}

// twinsFor returns fresh processes that have run a sample of the route and of another cell, so that a cache whose key lacks the cell still shows.
func (t *trio) twinsFor(ctx context.Context, s sample, words compare.Words) (*trio, error) {
	fresh, err := t.twins(ctx)
	if err != nil {
		return nil, err
	}
	if before := t.forerunner(&s); before != nil {
		if other, skip := t.round.service.load(ctx, *before, smallCellBytes); skip == "" {
			fresh.answers = other.answers(t.round.service.Ask)
			if _, _, err := fresh.admitAndRun(ctx, other, words); err != nil {
				return nil, err
			}
		}
	}
	fresh.answers = t.answers
	return fresh, nil
}

// twins returns a trio of fresh processes that are ready for trials. They end with ctx.
func (t *trio) twins(ctx context.Context) (_ *trio, err error) {
	fresh := &trio{round: t.round}
	// All holders ask in this order, so that no two wait for each other.
	for i, twin := range [...]*sealed.Process{&fresh.old, &fresh.new, &fresh.again} {
		if *twin, err = t.processes()[i].Twin(ctx); err != nil {
			return nil, err
		}
	}
	var reads []*sample
	if t.round.service.kernel.App.Has(app.OnAdmit) {
		reads = t.round.service.samples.reads("", primeReads)
	}
	var group errgroup.Group
	for _, p := range fresh.processes() {
		group.Go(func() error { return primeAndShut(ctx, p, reads) })
	}
	return fresh, group.Wait()
}

// admitAndRun counts nothing of App.Admit, which is compared by itself.
func (t *trio) admitAndRun(ctx context.Context, s sample, words compare.Words) (all results, seen compare.Observation, err error) {
	var admitted results
	if request.IsClients(s.trial.Request) {
		if admitted, err = t.run(ctx, s.admission(admitRoute), [3]sealed.Caller{}); err != nil {
			return all, seen, err
		}
	}
	return t.runWithTasks(ctx, s, admitted.callers(&s), words)
}

func (s *sample) cellHash() keyspace.Hash {
	if s.stored != nil {
		return s.stored.Cells[0]
	}
	return keyspace.HashOf(s.trial.Cell)
}

func (t *trio) noteLatest(s *sample) {
	t.latest[s.route] = [2]*sample{s, t.latestBeside(s)}
}

// latestBeside returns the last sample of the same route and another cell that has been compared, or nil.
func (t *trio) latestBeside(s *sample) *sample {
	for _, other := range t.latest[s.route] {
		if other != nil && other.cellHash() != s.cellHash() {
			return other
		}
	}
	return nil
}
