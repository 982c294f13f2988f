package admin

import (
	"context"

	"sluice.dev/sluice/internal/protocol/fleet"
)

func (s *server) checkDomains(file fleet.File) error {
	fleets, err := s.Controller.Fleets()
	if err != nil {
		return err
	}
	return file.CheckDomains(s.Cluster.Domain, fleets)
}

// inTurn runs apply. Files with domains take turns, so that two fleets cannot both get one.
func (s *server) inTurn(ctx context.Context, file fleet.File, apply func(context.Context) (Receipt, error)) (Receipt, error) {
	if len(file.Domains) == 0 {
		return apply(ctx)
	}
	select {
	case s.domainsTurn <- struct{}{}:
		defer func() { <-s.domainsTurn }()
	case <-ctx.Done():
		return Receipt{}, context.Cause(ctx)
	}
	// A swap goes on after its caller has left, and the turn must last as long.
	return apply(context.WithoutCancel(ctx))
}
