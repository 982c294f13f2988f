package controller

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/samples"
)

const parallelRekeys = 32

// Rekey seals all that fleets keep under the cluster's earlier secrets anew, under its present one.
func (c *Controller) Rekey(ctx context.Context) error {
	t, err := c.leading()
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(parallelRekeys)
	for _, r := range t.runners() {
		group.Go(func() error {
			if err := r.rekey(ctx); err != nil {
				return fmt.Errorf("seal the secrets of %s anew: %w", r.name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (r *runner) rekey(ctx context.Context) error {
	vault := fleet.NewVault(r.term.config.Cluster)
	f, err := r.term.update(ctx, r.name, func(current fleetRecord) (fleet.Fleet, error) { return current.Value.Rekeyed(vault), nil })
	if err != nil || f.ID != r.id || f.Deleted {
		return err
	}
	index, err := record.Read[sampleIndex](ctx, r.data, samples.IndexKey)
	for err == nil || errors.Is(err, record.ErrConflict) {
		next := sampleIndex{index.Value.Epoch, vault.Rekey(r.id, samples.IndexKey, index.Value.Samples)}
		if slices.Equal(next.Samples, index.Value.Samples) {
			return nil
		}
		index, err = record.Swap(ctx, r.data, samples.IndexKey, index, next)
	}
	if errors.Is(err, bucket.ErrNotFound) || errors.Is(err, record.ErrDamaged) { // The sampleKeeper replaces a damaged one.
		return nil
	}
	return err
}
