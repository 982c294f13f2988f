package admin

import (
	"context"
	"errors"

	"sluice.dev/sluice/internal/protocol/fleet"
)

// PlanRollback says what Rollback would do, and changes nothing.
const PlanRollback Endpoint[Change[RollbackQuery], RollbackPreview] = "/v1/rollback/plan"

// RollbackQuery names a rollback's target, or zero for the default. Try also makes its trial, if it needs one.
type RollbackQuery struct {
	To  int  `json:"to,omitempty"`
	Try bool `json:"try,omitempty"`
}

// RollbackPreview answers a RollbackQuery.
type RollbackPreview struct {
	fleet.RollbackPlan
	Trial *fleet.RollbackTrial `json:"trial,omitempty"`
}

var errUntried = tryAgain("cells have begun to migrate, so the rollback must be tried first")

func (s *server) planRollback(ctx context.Context, c Change[RollbackQuery]) (preview RollbackPreview, err error) {
	f, err := s.Controller.Fleet(c.Fleet)
	if err != nil {
		return preview, err
	}
	c.ByAdmin = callerOf(ctx).Role == Admin
	preview.RollbackPlan, err = c.PlanRollback(f, c.With.To)
	if err != nil || !c.With.Try || preview.MissingMigrations == 0 {
		return preview, err
	}
	trial, err := s.Controller.TryRollback(ctx, c.Fleet, preview.RollbackPlan)
	preview.Trial = &trial
	return preview, err
}

// objection says why a plan may not be carried out on the strength of this preview's trial.
func (p RollbackPreview) objection(name string, plan fleet.RollbackPlan) error {
	switch {
	case plan.DisplacedMigration != 0:
		return plan.Objection(name)
	case plan.MissingMigrations == 0:
	case p.Trial == nil || plan.Target != p.Target || plan.MissingMigrations != p.MissingMigrations:
		return errUntried
	case p.Trial.Failure != "":
		return p.Trial.Refusal(name, plan)
	}
	return nil
}

// rollback makes the trial outside the record's swap, and the swap then checks that the same plan still stands.
func (s *server) rollback(ctx context.Context, c Change[int]) (Receipt, error) {
	preview, failure := s.planRollback(ctx, Change[RollbackQuery]{Ref: c.Ref, Order: c.Order, With: RollbackQuery{To: c.With, Try: !c.Force}})
	// A repeated request may fail here and still have a receipt, so all other errors are left to the swap.
	if failure != nil && preview.Trial != nil {
		return Receipt{}, failure
	}
	c.ByAdmin = callerOf(ctx).Role == Admin
	receipt, err := amend(ctx, s, c, func(f fleet.Fleet, c Change[int]) (fleet.Fleet, error) {
		plan, err := c.PlanRollback(f, c.With)
		if err == nil && !c.Force {
			err = preview.objection(f.Name, plan)
		}
		if err != nil {
			return f, err
		}
		return fleet.Order{Accept: c.Accept}.Mark(f, f.ApplyRollback(plan, s.now())), c.Accept.Check()
	})
	receipt.Trial = preview.Trial
	return receipt, err
}

// offeredRollback is the plan of the dashboard's button. Since that names its target, it can offer the program's where a bare rollback is unclear.
func offeredRollback(f fleet.Fleet, who caller) (fleet.RollbackPlan, bool) {
	plan, err := f.PlanRollback(fleet.RollbackWish{ByAdmin: who.Role == Admin})
	if unclear, ok := errors.AsType[fleet.UnclearRollbackError](err); ok && unclear.Earlier != 0 {
		plan, err = f.PlanRollback(fleet.RollbackWish{To: unclear.Earlier, ByAdmin: who.Role == Admin})
	}
	return plan, err == nil && !plan.Unchanged
}
