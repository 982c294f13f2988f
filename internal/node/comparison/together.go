package comparison

import (
	"context"
	"slices"

	"sluice.dev/sluice/internal/node/sealed"
	"sluice.dev/sluice/internal/protocol/compare"
)

// A handler that keeps what is one request's in a variable of its process works for as long as it runs alone.
// So once in each set, each route is run beside its last sample of another cell, in the same process.

// planTogether returns nil unless the sample can be, given its first runs.
func (p *replay) planTogether(ctx context.Context, all results, alone compare.Observation) probeFunc {
	before := p.latestBeside(p.sample)
	// A call could not be laid to one of the two events.
	unfit := func(r sealed.Result) bool { return !r.TakesNeighbour || r.ReachedOut }
	if before == nil || p.sample.trial.Task != sealed.Replay || slices.ContainsFunc(all[:], unfit) {
		return nil
	}
	other, skip := p.round.service.load(ctx, *before, smallCellBytes)
	if skip != "" || other.trial.Task != sealed.Replay {
		return nil
	}
	t := other.trial
	neighbour := &sealed.Neighbour{Cell: t.Cell, Age: t.Age, File: t.File, Request: t.Request, Caller: t.Caller, Answers: other.answers(nil).Exchanges()}
	return func(ctx context.Context, on *trio) (compare.Observation, error) {
		trial := p.sample.trial
		trial.Route, trial.Neighbour = "", neighbour
		together, err := on.run(ctx, trial, p.callers)
		if err != nil {
			return compare.Observation{}, err
		}
		return together.runs(p.sample.served).Races(alone, p.words), nil
	}
}
