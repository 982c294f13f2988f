package rehearse

import (
	"cmp"

	"sluice.dev/sluice/internal/controller/judge"
	"sluice.dev/sluice/internal/controller/plan/wait"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// This file has the orders and the verdicts of the two rehearsals that lead to no step: a dry run, and the trial before a rollback.

// DryOrder returns a holder's order in a dry run, and says what it has yet to do. Requests are sampled even if the fleet's rollouts skip that.
func (p *Planner) DryOrder(pair Pair) (order *control.RehearsalOrder, remains wait.Reason) {
	from, policy := pair.Holder, p.f.Record.Spec.Rollout
	order = &control.RehearsalOrder{To: pair.Successor.Node.Node, Requests: cmp.Or(policy.Rehearse, fleet.DefaultSpec().Rollout.Rehearse), Writes: policy.RehearseWrites}
	order.Budget = p.budget(from, order)
	if p.NeedsCells(from, pair.Successor) && p.copied(pair) {
		order.Ranges = from.Ranges
	}
	if found := p.Findings(from, pair.Successor.Release); found == nil || found.Sampling {
		remains = Sampling(from, found)
	}
	return order, cmp.Or(remains, p.Unrehearsed(from, pair.Successor, from.Ranges))
}

// StandingOrder returns the order for a holder that has no node to rehearse on just now, or nil.
// Without one the holder could not say what that node died of.
func (p *Planner) StandingOrder(holder *node, release int) *control.RehearsalOrder {
	return p.lastOrder(holder, release)
}

// DryVerdict judges a dry run's program by its migrations of an empty database, and by the holders' findings.
func (p *Planner) DryVerdict(release int, all []*control.Rehearsal) string {
	rehearsed, _ := p.weigh(all)
	return cmp.Or(p.blank(release).Reason, rehearsed.Reason)
}

// TrialOrder returns the order for the one holder that tries a rollback's target.
func (p *Planner) TrialOrder(successor *node) *control.RehearsalOrder {
	return &control.RehearsalOrder{To: successor.Node.Node, Requests: timing.RollbackSample, Writes: p.f.Record.Spec.Rollout.RehearseWrites}
}

// TrialVerdict judges a rollback's target. An older program may well lack a route, or turn away what the newer one accepts.
func TrialVerdict(found control.Rehearsal) string {
	return judge.Rehearsed(control.Schema{}, withoutRefusals(found)).Verdict()
}

// Sampling is the reason to wait for a holder's sample. Its findings are nil if it has reported none yet.
func Sampling(holder *node, found *control.Rehearsal) wait.Reason {
	return sampling{holder.Name, cmp.Or(found, &control.Rehearsal{}).Obstacle}
}
