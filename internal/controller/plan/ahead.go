package plan

import (
	"slices"

	"sluice.dev/sluice/internal/controller/action"
	"sluice.dev/sluice/internal/controller/plan/rollout"
	"sluice.dev/sluice/internal/controller/plan/steps"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// A rollout that has no stop ahead does not wait for its claims. Each claim names the nodes that may go next. A step
// that takes only those is chosen like any other, on fresh evidence, but it begins while its own claim is being saved.
// If an earlier claim is still being saved, that must name its nodes too, and its own is never saved. So
// whichever revision a new leader finds, it names every node that may be giving ranges away.

// announced keeps those of a rollout's ready steps that the record names, if there are any.
func announced(saved fleet.Progress, ready []*steps.Step) []*steps.Step {
	next := setOf(saved.Next)
	named := slices.DeleteFunc(slices.Clone(ready), func(s *steps.Step) bool { return !next[s.Source.Name] })
	if len(named) == 0 {
		return ready
	}
	return named
}

// following names the nodes that may go after a claim: enough for a step twice as wide, and those that are ready first.
func following(claim *fleet.Claim, wanted []steps.Step, allowance rollout.Allowance) (names []string) {
	if !allowance.Unbounded() {
		return nil
	}
	taken := make(map[string]bool, len(claim.Transfers))
	for _, t := range claim.Transfers {
		taken[t.From] = true
	}
	for _, ready := range []bool{true, false} {
		for _, s := range wanted {
			if len(names) == 2*allowance.Nodes()+2 {
				return names
			}
			if s.Rolls() && (s.Unready == nil && s.Unrehearsed == nil) == ready && !taken[s.Source.Name] {
				names = append(names, s.Source.Name)
			}
		}
	}
	return names
}

// later names the sources of a rollout's steps that come after enough ready ones for the next few, however those widen.
func later(wanted []steps.Step, allowance rollout.Allowance) map[string]bool {
	names, room := map[string]bool{}, timing.SurgeSteps*max(allowance.Nodes()/2, 1)
	for i := range wanted {
		switch s := &wanted[i]; {
		case !s.Rolls():
		case room == 0:
			names[s.Source.Name] = true
		case s.OnlyAwaitsGateways():
			room--
		}
	}
	return names
}

// ahead gives the orders of a step that has just been chosen, if they need not wait for its claim.
func (v *view) ahead(claim *fleet.Claim, roll *rollout.State, permitted bool) []action.Action {
	saved := v.Record.Progress
	if claim == nil || claim.Purpose != fleet.ForRollout || !roll.Allowance.Unbounded() {
		return nil
	}
	if saved.Rollout.Release != roll.Release || v.Saving != nil && !names(*v.Saving, claim) {
		return nil
	}
	// Safeguard: a step ahead of its claim only if the record names it.
	if !names(saved, claim) {
		return nil
	}
	orders := v.carryOut(claim, permitted).actions
	for i := range orders {
		orders[i].Ahead = claim
	}
	return orders
}

// names reports whether progress announces every node that a claim takes ranges from.
func names(progress fleet.Progress, claim *fleet.Claim) bool {
	next := setOf(progress.Next)
	return !slices.ContainsFunc(claim.Transfers, func(t fleet.Transfer) bool { return !next[t.From] })
}

func setOf(names []string) map[string]bool {
	set := make(map[string]bool, len(names))
	for _, name := range names {
		set[name] = true
	}
	return set
}
