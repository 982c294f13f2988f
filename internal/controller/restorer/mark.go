package restorer

import (
	"context"
	"errors"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// Mark reads the record from the store, since another leader may have begun a restore. While the record
// is damaged no restore can go on, and a backup must.
func (s *Restorer) Mark(ctx context.Context) (fleet.RestoreMark, error) {
	stored, err := s.readMended(ctx)
	if err != nil && !errors.Is(err, bucket.ErrNotFound) && !errors.Is(err, record.ErrDamaged) {
		return fleet.RestoreMark{}, err
	}
	f, _ := s.Fleet.Record()
	mark := stored.Value.Mark(f)
	mark.Damaged = errors.Is(err, record.ErrDamaged)
	return mark, nil
}
