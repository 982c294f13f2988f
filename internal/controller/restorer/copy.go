package restorer

import (
	"context"
	"errors"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// The record of restores has a copy, from which it is put back if it is lost or damaged. No leader acts on a revision before the copy has it.

const copyKey = "copy"

// maxMends ends a reading whose writes do not take, or are overtaken by a leader that keeps the copy itself.
const maxMends = 4

type revision = record.Record[fleet.Restores]

func isLost(err error) bool {
	return errors.Is(err, bucket.ErrNotFound) || errors.Is(err, record.ErrDamaged)
}

// readMended returns the record once its copy has the same revision. It mends whichever of the two is lost from the other.
func (s *Restorer) readMended(ctx context.Context) (revision, error) {
	f, _ := s.Fleet.Record()
	if all, _, _, _ := s.look(); max(all.Last, f.LastRestore) == 0 { // Most fleets have neither.
		if found, err := record.Read[fleet.Restores](ctx, s.Store, recordKey); errors.Is(err, bucket.ErrNotFound) {
			return found, err
		}
	}
	for attempt := 1; ; attempt++ {
		// The copy is read first, so that it is never given an earlier revision than it has.
		copied, copyErr := readWithETag[revision](ctx, s.Store, copyKey)
		if copyErr != nil && !isLost(copyErr) {
			return revision{}, copyErr
		}
		found, err := readWithETag[fleet.Restores](ctx, s.Store, recordKey)
		switch {
		case err == nil && found.ETag == copied.Value.ETag:
			s.copied.Store(&copied)
			return found, nil
		case attempt > maxMends:
			return found, err
		case err == nil:
			err = replace(ctx, s.Store, copyKey, copied.ETag, copied.Revision+1, found)
		// A controller of 0.4.0 keeps no copy, and may have begun restores since.
		case isLost(err) && copyErr == nil && copied.Value.Value.Last >= f.LastRestore:
			s.Log.Error("putting the record of restores back from its copy", "error", err)
			err = replace(ctx, s.Store, recordKey, found.ETag, copied.Value.Revision, copied.Value.Value)
		}
		if err != nil {
			return revision{}, err
		}
	}
}

// swapBoth is record.Swap of the record, and then of its copy.
func (s *Restorer) swapBoth(old revision, next fleet.Restores) (revision, error) {
	copied := s.copied.Load() // Before the swap, as in readMended.
	current, err := record.Swap(s.ctx, s.Store, recordKey, old, next)
	if isLost(err) {
		switch mended, reading := s.readMended(s.ctx); {
		case reading != nil, mended.Revision < old.Revision:
			return current, err
		case mended.Revision > old.Revision:
			return mended, record.ErrConflict
		default:
			current, err = record.Swap(s.ctx, s.Store, recordKey, mended, next)
		}
	}
	if err == nil && copied != nil {
		if swapped, err := record.Swap(s.ctx, s.Store, copyKey, *copied, current); err == nil {
			s.copied.Store(&swapped)
			return current, nil
		}
	}
	if mended, reading := s.readMended(s.ctx); reading == nil && mended.Revision >= current.Revision {
		current = mended
	}
	return current, err
}

// readWithETag is record.Read that also returns the ETag of a damaged object.
func readWithETag[T any](ctx context.Context, store record.Store, key string) (record.Record[T], error) {
	found, err := record.Read[T](ctx, store, key)
	if !errors.Is(err, record.ErrDamaged) {
		return found, err
	}
	listed, err := store.List(ctx, key, "")
	if err != nil {
		return found, err
	}
	// It may have been mended before that listing.
	if found, err = record.Read[T](ctx, store, key); errors.Is(err, record.ErrDamaged) && len(listed) > 0 {
		found.ETag = listed[0].ETag
	}
	return found, err
}

// replace stores a revision in the place of the object with that ETag, or of none. It does nothing if the key has another by then.
func replace[T any](ctx context.Context, store record.Store, key, etag string, number uint64, value T) error {
	data, err := record.Encode(number, value)
	if err != nil {
		return err
	}
	_, err = bucket.Retry(ctx, store.Clock, func(ctx context.Context) (string, error) {
		return store.Bucket.Put(ctx, key, data, bucket.Condition{IfAbsent: etag == "", IfMatch: etag})
	})
	if errors.Is(err, bucket.ErrPrecondition) || errors.Is(err, bucket.ErrNotFound) {
		return nil
	}
	return err
}
