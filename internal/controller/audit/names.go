package audit

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
)

const (
	allNamesPrefix = "audit/cells/"
	day            = 24 * time.Hour
)

// namesPrefix, followed by the hash of a cell's name, holds that name, or nothing once the cell has been purged or its entries have expired.
func namesPrefix(fleetID string) string { return allNamesPrefix + fleetID + "/" }

// named is such a record. Its field is the one in which an event names a command's cell.
type named struct {
	Cell string `json:"cell"`
	// Used is the start of the last day on which a command has named the cell. 0.4.0 left it out, and reviewNames adds it.
	Used time.Time `json:"used,omitzero"`
}

// HashOf returns the CellHash of a cell.
func HashOf(cell string) string {
	sum := sha256.Sum256([]byte(cell))
	return hex.EncodeToString(sum[:16])
}

func (t Trail) saveNames(ctx context.Context, entries []Entry) error {
	used := map[string]time.Time{}
	for _, e := range slices.SortedFunc(slices.Values(entries), byTime) {
		if e.Cell != "" {
			used[e.Cell] = e.Time.Truncate(day)
		}
	}
	return eachName(entries[0].FleetID, slices.Collect(maps.Keys(used)), func(key, cell string) error {
		next := named{cell, used[cell]}
		return t.setName(ctx, key, record.Record[named]{}, next, func(n named) bool { return n.Cell != cell || n.Used.Before(next.Used) })
	})
}

// ForgetCells takes the names of purged cells out of the store. Their entries stay.
func (t Trail) ForgetCells(ctx context.Context, fleetID string, cells []string) error {
	return eachName(fleetID, cells, func(key, _ string) error { return t.forgetIf(ctx, key, func(named) bool { return true }) })
}

// noteUses gives last, for the key of each name in some batches, the time of its last entry.
func (t Trail) noteUses(ctx context.Context, keys []string, last map[string]time.Time) error {
	batches, _, err := readAll[[]Entry](ctx, t.Store, keys)
	for _, entries := range batches {
		for _, e := range entries {
			if key := namesPrefix(e.FleetID) + e.CellHash; e.CellHash != "" && e.FleetID != "" && e.Time.After(last[key]) {
				last[key] = e.Time
			}
		}
	}
	return err
}

// expireNames forgets the names in some batches that no command of a later day has used.
func (t Trail) expireNames(ctx context.Context, keys []string) error {
	last := map[string]time.Time{}
	err := t.noteUses(ctx, keys, last)
	var group errgroup.Group
	group.SetLimit(parallelCalls)
	for key, expired := range last {
		group.Go(func() error {
			return t.forgetIf(ctx, key, func(n named) bool { return !n.Used.IsZero() && !n.Used.After(expired) })
		})
	}
	return errors.Join(err, group.Wait())
}

// forgetIf empties a record, since a deleted one could be made again by a repeat of its first write that lands late.
func (t Trail) forgetIf(ctx context.Context, key string, due func(named) bool) error {
	return t.replaceIf(ctx, key, named{}, func(n named) bool { return n.Cell != "" && due(n) })
}

func (t Trail) replaceIf(ctx context.Context, key string, next named, due func(named) bool) error {
	switch current, err := record.Read[named](ctx, t.Store, key); {
	case errors.Is(err, bucket.ErrNotFound):
		return nil
	case err == nil:
		return t.setName(ctx, key, current, next, due)
	default:
		return t.unlessDamaged(ctx, key, err)
	}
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

func (t Trail) setName(ctx context.Context, key string, current record.Record[named], next named, due func(named) bool) (err error) {
	for due(current.Value) {
		if current, err = record.Swap(ctx, t.Store, key, current, next); !errors.Is(err, record.ErrConflict) {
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
