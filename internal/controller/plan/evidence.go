package plan

import (
	"sluice.dev/sluice/internal/controller/plan/rollout"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// This file says which evidence the gates on health see. A rollout's step may go by rolling evidence: see package
// rolling. All else goes by the facts as a plan first learns them, which ask for a report from every node since the last step.

// forClaim returns the facts by which the step in the record is carried out.
func (v *view) forClaim(f facts) facts {
	if claim := v.Record.Progress.Claim; claim == nil || claim.Purpose != fleet.ForRollout {
		return f
	}
	return v.forStep(f, f.roll.Steps)
}

// forNextStep returns the facts by which the rollout's next step is chosen. While a step is pending they are those of
// forClaim, so that a gate which holds its orders holds every other step too.
func (v *view) forNextStep(f facts) facts {
	if f.last.pending {
		return v.forClaim(f)
	}
	return v.forStep(f, f.roll.Steps+1)
}

func (v *view) forStep(f facts, number int) facts {
	if f.roll.Phase == rollout.Moving {
		f.health = f.health.ForStep(v.Fleet, v.RolloutStep(number, f.roll.Passed), v.memo.Health)
	}
	return f
}
