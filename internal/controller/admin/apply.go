package admin

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// PlanApply names what Apply would change, and changes nothing.
const PlanApply Endpoint[Change[fleet.File], []string] = "/v1/apply/plan"

func (s *server) apply(ctx context.Context, c Change[fleet.File]) (Receipt, error) {
	c.With = s.Development.Confine(c.With)
	if err := checkFileName(c); err != nil {
		return Receipt{}, err
	}
	tried, err := s.tryWayToLive(ctx, c.With.Name, c.Order, s.applying(c.With))
	if err != nil {
		return Receipt{}, err
	}
	processes, err := s.processesIfRoutesChange(ctx, c.With)
	if err != nil {
		return Receipt{}, err
	}
	movesDomains := len(c.With.Domains) > 0 // This stands for a repeat, whose first try may only just have been saved.
	receipt, err := s.inTurn(ctx, c.With, func(ctx context.Context) (Receipt, error) {
		// A repeat of a request that was applied gets its receipt, whoever has the domains by now.
		taken := s.checkDomains(c.With)
		return s.update(ctx, c.With.Name, c.Request, c.shortcuts(), func(f fleet.Fleet) (fleet.Fleet, error) {
			if taken != nil {
				return f, taken
			}
			deedOf(ctx).changes = f.ChangesBy(c.With)
			movesDomains = !slices.Equal(f.Spec.Domains, c.With.Domains)
			next, err := s.reconfigured(f, c.Order, tried, s.applying(c.With))
			if err != nil {
				return f, err
			}
			return next, cmp.Or(mayApply(callerOf(ctx), f, next), f.CheckGateways(next, processes))
		})
	})
	if err == nil && movesDomains {
		err = clock.Sleep(ctx, s.store.Clock, fleet.DomainWait)
	}
	return receipt, err
}

// processesIfRoutesChange spares most files the reads of the cluster's members.
func (s *server) processesIfRoutesChange(ctx context.Context, file fleet.File) ([]fleet.Process, error) {
	if known, err := s.Controller.Fleet(file.Name); err == nil && !slices.Equal(known.Config.Routes, file.Routes) {
		return s.Controller.Processes(ctx)
	}
	return nil, nil
}

func (s *server) planApply(ctx context.Context, c Change[fleet.File]) ([]string, error) {
	c.With = s.Development.Confine(c.With)
	if err := checkFileName(c); err != nil {
		return nil, err
	}
	f, err := s.Controller.Fleet(c.With.Name)
	if err != nil && !errors.Is(err, fleet.ErrUnknown) {
		return nil, err
	}
	next, err := c.Release(f.Unfrozen(), s.permitted(ctx, c.shortcuts(), s.applying(c.With)))
	if err == nil {
		err = mayApply(callerOf(ctx), f, next)
	}
	if err != nil {
		return nil, err
	}
	return f.ChangesBy(c.With), s.checkDomains(c.With)
}

// mayApply refuses the parts of a fleet file that only an admin may change.
func mayApply(who caller, before, after fleet.Fleet) error {
	return cmp.Or(mayShorten(who, before, after), mayAuthorize(who, before, after))
}

func checkFileName(c Change[fleet.File]) error {
	if err := fleet.CheckName(c.With.Name); err != nil {
		return err
	}
	if c.Fleet != c.With.Name && c.Fleet != "" {
		return invalid("the call is about %.80q, and the file about %s", c.Fleet, c.With.Name)
	}
	return nil
}

func (s *server) applying(file fleet.File) func(fleet.Fleet) (fleet.Fleet, error) {
	return func(f fleet.Fleet) (fleet.Fleet, error) { return f.Apply(file, fleet.NewID(), s.now()) }
}
