package damage

import (
	"context"
	"errors"
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/letters"
)

const unfinishedKey = "repair/unfinished"

// unfinishedLifetime keeps a repair that nobody has finished, as when its packs were put back, from bearing on a much later one.
const unfinishedLifetime = 24 * time.Hour

// unfinished is what a repair that is run again must know of the earlier runs. A damaged sender queues its lost letters only as its
// own range is repaired. By then its recipients' ranges may be sound, and no longer say how far they went back. It names no cell.
type unfinished struct {
	Saved    time.Time        `json:"saved,omitzero"`
	Setbacks letters.Setbacks `json:"setbacks,omitempty"`
	// Ranges are yet to be repaired.
	Ranges []keyspace.Range `json:"ranges,omitempty"`
}

func (u unfinished) at(now time.Time) unfinished {
	if len(u.Ranges) == 0 || now.Sub(u.Saved) > unfinishedLifetime {
		return unfinished{}
	}
	return u
}

func (u unfinished) awaits(span keyspace.Range) bool {
	return slices.ContainsFunc(u.Ranges, func(r keyspace.Range) bool { return r.Covers(span) })
}

// SaveSetbacks comes before the first of their ranges is repaired.
func SaveSetbacks(ctx context.Context, fleet record.Store, setbacks letters.Setbacks, now time.Time) error {
	return changeUnfinished(ctx, fleet, func(earlier unfinished) unfinished {
		earlier = earlier.at(now)
		next := unfinished{Saved: now, Setbacks: setbacks}
		for _, s := range setbacks {
			next.Ranges = append(next.Ranges, s.Range)
		}
		if slices.ContainsFunc(next.Ranges, earlier.awaits) {
			next.Setbacks = setbacks.With(earlier.Setbacks)
		}
		return next
	})
}

// WithSavedSetbacks adds those of earlier runs to the setbacks for the repair of a range.
func WithSavedSetbacks(ctx context.Context, fleet record.Store, span keyspace.Range, setbacks letters.Setbacks, now time.Time) (letters.Setbacks, error) {
	stored, err := readUnfinished(ctx, fleet)
	if u := stored.Value.at(now); u.awaits(span) {
		setbacks = setbacks.With(u.Setbacks)
	}
	return setbacks, err
}

// NoteRepaired follows the repair of a range. The setbacks go with the last.
func NoteRepaired(ctx context.Context, fleet record.Store, span keyspace.Range, now time.Time) error {
	return changeUnfinished(ctx, fleet, func(u unfinished) unfinished {
		u.Ranges = slices.DeleteFunc(slices.Clone(u.Ranges), span.Covers)
		return u.at(now)
	})
}

// readUnfinished deletes a record that is damaged too, which must not stand in a repair's way. The letters that this costs are named.
func readUnfinished(ctx context.Context, fleet record.Store) (none record.Record[unfinished], _ error) {
	stored, err := record.Read[unfinished](ctx, fleet, unfinishedKey)
	switch {
	case errors.Is(err, bucket.ErrNotFound):
		return none, nil
	case errors.Is(err, record.ErrDamaged):
		return none, fleet.Delete(ctx, []string{unfinishedKey})
	}
	return stored, err
}

func changeUnfinished(ctx context.Context, fleet record.Store, change func(unfinished) unfinished) error {
	stored, err := readUnfinished(ctx, fleet)
	for err == nil {
		if stored, err = record.Swap(ctx, fleet, unfinishedKey, stored, change(stored.Value)); !errors.Is(err, record.ErrConflict) {
			break
		}
		err = nil
	}
	return err
}
