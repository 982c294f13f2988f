package audit

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
)

const (
	// reviewedKey holds the time of the last review of all names.
	reviewedKey = "audit/reviewed"
	reviewEvery = 30 * day
)

// reviewNames finds those that no batch's expiry would take along: 0.4.0 saved them without a day, or their last batch was lost.
func (t Trail) reviewNames(ctx context.Context, now time.Time) error {
	last, err := record.Read[time.Time](ctx, t.Store, reviewedKey)
	if err != nil && !errors.Is(err, bucket.ErrNotFound) {
		return t.unlessDamaged(ctx, reviewedKey, err)
	}
	if now.Sub(last.Value).Abs() < reviewEvery {
		return nil
	}
	// used is read once a name without a day needs it.
	var used map[string]time.Time
	err = t.eachPage(ctx, allNamesPrefix, func(keys []string) error {
		names, _, err := readAll[named](ctx, t.Store, keys)
		if err == nil && used == nil && slices.ContainsFunc(slices.Collect(maps.Values(names)), named.isUndated) {
			used, err = t.lastUsesOfAll(ctx)
		}
		if err != nil {
			return err
		}
		var group errgroup.Group
		group.SetLimit(parallelCalls)
		for key, found := range names {
			if next := found.reviewed(used[key], now); next != found {
				// A purge or a command that has changed it meanwhile knows better.
				group.Go(func() error { return t.replaceIf(ctx, key, next, found.equals) })
			}
		}
		return group.Wait()
	})
	if err == nil {
		_, err = record.Swap(ctx, t.Store, reviewedKey, last, now)
	}
	return err
}

func (n named) isUndated() bool { return n.Cell != "" && n.Used.IsZero() }

func (n named) equals(other named) bool { return n.Cell == other.Cell && n.Used.Equal(other.Used) }

// reviewed returns what a name becomes, given the time of its last entry, which is zero if it has none.
func (n named) reviewed(lastEntry, now time.Time) named {
	if n.isUndated() {
		n.Used = lastEntry.Truncate(day)
	}
	if n.Used.Add(day + Retention).Before(now) {
		return named{}
	}
	return n
}

func (t Trail) lastUsesOfAll(ctx context.Context) (map[string]time.Time, error) {
	used := map[string]time.Time{}
	return used, t.eachPage(ctx, batchesPrefix, func(keys []string) error { return t.noteUses(ctx, keys, used) })
}

func (t Trail) eachPage(ctx context.Context, prefix string, do func(keys []string) error) error {
	for after := ""; ; {
		keys, err := t.list(ctx, prefix, after)
		if err == nil {
			err = do(keys)
		}
		if err != nil || len(keys) < batchesInPage {
			return err
		}
		after = keys[len(keys)-1]
	}
}
