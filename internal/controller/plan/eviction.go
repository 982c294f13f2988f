package plan

import (
	"sluice.dev/sluice/internal/controller/plan/health"
	"sluice.dev/sluice/internal/controller/plan/steps"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// permitEviction reports whether a step empties slow hosts, and the gates would be open for it but for those hosts' nodes.
func (v *view) permitEviction(what scope, f facts, step *fleet.Claim) bool {
	if !steps.Evicts(v.Fleet, step) {
		return false
	}
	f.health = health.ForEviction(v.Fleet)
	return v.gates.permit(what, &f)
}
