package admin

import (
	"context"
	"fmt"

	"sluice.dev/sluice/internal/protocol/address"
	"sluice.dev/sluice/internal/protocol/fleet"
)

func (s *server) checkDomains(file fleet.File) error {
	fleets, err := s.Controller.Fleets()
	if err != nil {
		return err
	}
	return file.CheckDomains(s.Cluster.Domains(), fleets)
}

// needPreviewDomain refuses a preview that no gateway would serve.
func (s *server) needPreviewDomain() error {
	domains := s.Cluster.Domains()
	if domains.Previews == "" {
		return fleet.ConflictError(`previews need a domain of their own: add "previewDomain" to the cluster file, and restart the roles one at a time`)
	}
	fleets, err := s.Controller.Fleets()
	for _, f := range fleets {
		for _, host := range f.HostNames(domains.Fleets) {
			if err := domains.CheckApart(host); err != nil && !address.IsPreview(f.Name) {
				return fleet.ConflictError(fmt.Sprintf("%v: choose another previewDomain in the cluster file, or take that name from its fleet", err))
			}
		}
	}
	return err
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
