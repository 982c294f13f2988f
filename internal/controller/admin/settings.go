package admin

import (
	"context"

	"sluice.dev/sluice/internal/protocol/fleet"
)

// A change of settings that is for the live program begins with a rollback. As in a plain one, the trial is made outside the record's swap.

func (s *server) editSettings(ctx context.Context, c Change[fleet.Edit], edit func(fleet.Fleet) (fleet.Fleet, error)) (Receipt, error) {
	tried, err := s.tryWayToLive(ctx, c.Fleet, c.Order, edit)
	if err != nil {
		return Receipt{}, err
	}
	return amend(ctx, s, c, func(f fleet.Fleet, c Change[fleet.Edit]) (fleet.Fleet, error) {
		return s.reconfigured(f, c.Order, tried, edit)
	})
}

// tryWayToLive makes the trial that a change needs, if any. A repeated request may have a receipt, so it leaves all other errors to the swap.
func (s *server) tryWayToLive(ctx context.Context, name string, o fleet.Order, change func(fleet.Fleet) (fleet.Fleet, error)) (tried RollbackPreview, _ error) {
	if o.On != fleet.OnLive || o.Force {
		return tried, nil
	}
	f, err := s.Controller.Fleet(name)
	if err == nil {
		_, tried.RollbackPlan, err = o.Reconfigure(f, s.now(), change)
	}
	if needsTrial := err == nil && tried.MissingMigrations > 0; !needsTrial {
		return tried, nil
	}
	trial, err := s.Controller.TryRollback(ctx, name, tried.RollbackPlan)
	tried.Trial = &trial
	return tried, err
}

func (s *server) reconfigured(f fleet.Fleet, o fleet.Order, tried RollbackPreview, change func(fleet.Fleet) (fleet.Fleet, error)) (fleet.Fleet, error) {
	next, back, err := o.Reconfigure(f, s.now(), change)
	if err == nil && !o.Force {
		err = tried.objection(f.Name, back)
	}
	return next, err
}
