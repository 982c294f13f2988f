package custody

import (
	"context"
	"errors"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// withLoss tells a fleet that its cells may have gone back.
func withLoss(f fleet.Fleet) fleet.Fleet {
	f.Losses++
	return f
}

// amendFleets changes the record of each fleet, while no controller leads. It passes over one that is damaged, whose fleet does not run.
func (s *store) amendFleets(ctx context.Context, progress Progress, change func(fleet.Fleet) fleet.Fleet) error {
	listed, err := s.list(ctx, cluster.FleetsPrefix)
	if err != nil {
		return err
	}
	for _, info := range listed {
		found, err := record.Read[fleet.Fleet](ctx, s.Store, info.Key)
		for again := err == nil; again && found.Value.Exists(); again = errors.Is(err, record.ErrConflict) {
			found, err = record.Swap(ctx, s.Store, info.Key, found, change(found.Value))
		}
		if errors.Is(err, record.ErrDamaged) {
			progress("%s is damaged, so its fleet does not know of this command: %v", info.Key, err)
		} else if err != nil {
			return err
		}
	}
	return nil
}
