package audit

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
)

// namesPrefix, followed by the hash of a cell's name, holds that name, or nothing once the cell has been purged.
func namesPrefix(fleetID string) string { return "audit/cells/" + fleetID + "/" }

// named is such a record. Its field is the one in which an event names a command's cell.
type named struct {
	Cell string `json:"cell"`
}

// HashOf returns the CellHash of a cell.
func HashOf(cell string) string {
	sum := sha256.Sum256([]byte(cell))
	return hex.EncodeToString(sum[:16])
}

func (t Trail) saveNames(ctx context.Context, entries []Entry) error {
	var cells []string
	for _, e := range entries {
		if e.Cell != "" {
			cells = append(cells, e.Cell)
		}
	}
	slices.Sort(cells)
	return eachName(entries[0].FleetID, slices.Compact(cells), func(key, cell string) error { return t.setName(ctx, key, record.Record[named]{}, cell) })
}

// ForgetCells takes the names of purged cells out of the store. Their entries stay.
// Each record is emptied, since a deleted one could be made again by a repeat of its first write that lands late.
func (t Trail) ForgetCells(ctx context.Context, fleetID string, cells []string) error {
	return eachName(fleetID, cells, func(key, _ string) error {
		switch current, err := record.Read[named](ctx, t.Store, key); {
		case errors.Is(err, bucket.ErrNotFound):
			return nil
		case err == nil:
			return t.setName(ctx, key, current, "")
		default:
			return t.unlessDamaged(ctx, key, err)
		}
	})
}

// ForgetFleet takes the names of a deleted fleet's cells out of the store, since nobody could purge them afterwards.
func (t Trail) ForgetFleet(ctx context.Context, fleetID string) error {
	return t.Store.DeleteAll(ctx, namesPrefix(fleetID))
}

func eachName(fleetID string, cells []string, do func(key, cell string) error) error {
	var group errgroup.Group
	group.SetLimit(parallelCalls)
	for _, cell := range cells {
		group.Go(func() error { return do(namesPrefix(fleetID)+HashOf(cell), cell) })
	}
	return group.Wait()
}

func (t Trail) setName(ctx context.Context, key string, current record.Record[named], name string) (err error) {
	for current.Value.Cell != name {
		if current, err = record.Swap(ctx, t.Store, key, current, named{name}); !errors.Is(err, record.ErrConflict) {
			return t.unlessDamaged(ctx, key, err)
		}
	}
	return nil
}

// unlessDamaged deletes a damaged name in place of failing, so that it holds up no command and no purge.
func (t Trail) unlessDamaged(ctx context.Context, key string, err error) error {
	if errors.Is(err, record.ErrDamaged) {
		return t.Store.Delete(ctx, []string{key})
	}
	return err
}

// addNames gives entries the names that are still stored.
func (t Trail) addNames(ctx context.Context, entries []Entry) error {
	var keys []string
	for _, e := range entries {
		if e.CellHash != "" && e.FleetID != "" {
			keys = append(keys, namesPrefix(e.FleetID)+e.CellHash)
		}
	}
	slices.Sort(keys)
	names, _, err := readAll[named](ctx, t.Store, slices.Compact(keys))
	for i, e := range entries {
		entries[i].Cell = names[namesPrefix(e.FleetID)+e.CellHash].Cell
	}
	return err
}
