package admin

import (
	"context"
	"net/http"
	"slices"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/fleet"
)

var errAdminsPause = &rpc.Error{Status: http.StatusForbidden, Message: "an admin has paused this fleet's rollouts, so resuming needs the role admin"}

func (s *server) pause(ctx context.Context, c Change[None]) (Receipt, error) {
	return amend(ctx, s, c, func(f fleet.Fleet, c Change[None]) (fleet.Fleet, error) {
		f.PausedByAdmin = f.PausedByAdmin || callerOf(ctx).Role == Admin
		return c.Pause(f.PausedFor(callerOf(ctx).person()))
	})
}

// resume also lets a rollout pass the damage that its status shows it to wait for.
func (s *server) resume(ctx context.Context, c Change[None]) (Receipt, error) {
	asked := s.now()
	status, err := s.Controller.Status(ctx, c.Fleet, 0)
	if err != nil {
		return Receipt{}, err
	}
	waits := slices.ContainsFunc(status.Conditions, func(c fleet.Condition) bool { return c.Name == fleet.NoNewDamage && !c.Met })
	return amend(ctx, s, c, func(f fleet.Fleet, c Change[None]) (fleet.Fleet, error) {
		if f.PausedByAdmin && callerOf(ctx).Role != Admin {
			return f, errAdminsPause
		}
		if waits {
			f.DamageKnown = asked
		}
		return c.Resume(f)
	})
}
