package plan

import (
	"sluice.dev/sluice/internal/controller/plan/health"
	"sluice.dev/sluice/internal/controller/plan/steps"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// permitAsException reports whether a step is one of the three that need less than a fleet that is well, and the gates are open for it.
// One empties slow hosts, whatever their nodes say. Another adds nodes while one node is restoring, which may take minutes.
// In a rollout a new node may be the release's, so growth then waits like any step of that.
// The third is relief, which leaves cells restoring, while a load that still rises needs more of it. The byte budget and the takers' shares of the store bound what that costs.
func (v *view) permitAsException(what scope, f facts, step *fleet.Claim) bool {
	switch {
	case steps.Evicts(v.Fleet, step):
		f.health = health.ForEviction(v.Fleet)
	// Safeguard: only growth passes a node that is restoring.
	case step != nil && step.Purpose == fleet.ForGrowth && !f.roll.Open() && v.Holders.Count(restoring) == 1:
		f.health.Restoring = nil
	// Safeguard: only relief passes any number of restoring nodes.
	case step.Relieves():
		f.health.Restoring = nil
	default:
		return false
	}
	return v.gates.permit(what, &f)
}
