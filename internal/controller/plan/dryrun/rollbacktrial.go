package dryrun

import (
	"cmp"
	"maps"

	"sluice.dev/sluice/internal/controller/plan/place"
	"sluice.dev/sluice/internal/controller/plan/rehearse"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// rollbackTrial is the dry run that precedes a rollback. One holder samples its requests briefly, beside any rollout, and
// no files are copied. It returns the result so far, and the rollout's orders with that holder's added.
func rollbackTrial(in Input) (result fleet.DryRun, orders rehearse.Orders) {
	f := in.Fleet
	number, from := f.DryRun.Release.Number, f.Running(f.DryRun.Trial.Holder)
	if from == nil {
		result.Reason = f.DryRun.Trial.Holder + " is lost"
		return result, in.Orders
	}
	offer := in.Pool.FillOne(place.Need{Release: number, Prefer: from.Host, Urgent: true, Awaited: true, Why: "to try a rollback on the cells of " + from.Name})
	orders = rehearse.Orders{}
	maps.Copy(orders, in.Orders)
	unready := offer.Unready()
	if unready == nil && !f.DryRun.Trial.OnlyStarts {
		orders[from.Name] = in.Rehearser.TrialOrder(offer.Node)
	}
	result.Verdict = startVerdict(in.Maker, number)
	found := in.Rehearser.Findings(from, number)
	if found != nil {
		result.Verdict = cmp.Or(rehearse.TrialVerdict(*found), result.Verdict)
		result.Rehearsal = rehearse.Total([]*control.Rehearsal{found})
	}
	result.Done = result.Verdict != "" || found != nil && !found.Sampling
	result.Reason = cmp.Or(unready, rehearse.Sampling(from, found)).String()
	return result, orders
}
