package controller

import (
	"cmp"
	"context"
	"errors"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// handedDown is a record that each leader takes over from the last, and of which it then is the only writer. One goroutine may use it.
type handedDown[T any] struct {
	term   *term
	store  record.Store
	key    string
	stored record.Record[T]
}

// takeOver returns the last leader's value, or zero if that is damaged. It writes the record again, so that no swap
// which that leader has prepared can land. It fails only if ctx ends.
func (h *handedDown[T]) takeOver(ctx context.Context) (value T, ok bool) {
	for failures := 1; ; failures++ {
		found, err := record.Read[T](ctx, h.store, h.key)
		if errors.Is(err, bucket.ErrNotFound) || errors.Is(err, record.ErrDamaged) {
			found, err = record.Record[T]{}, nil
		}
		if h.stored = found; err == nil && h.save(ctx, found.Value) == nil {
			return found.Value, true
		}
		if !h.term.sleep(ctx, timing.Retry.After(failures), nil) {
			return value, false
		}
	}
}

// save may be called again after it has failed.
func (h *handedDown[T]) save(ctx context.Context, value T) (err error) {
	if !h.term.Valid() {
		return fleet.ErrNotLeader
	}
	if h.stored, err = record.Swap(ctx, h.store, h.key, h.stored, value); errors.Is(err, record.ErrDamaged) {
		h.stored, err = replaceRecord(ctx, h.term, h.store, h.key, h.stored, value)
	}
	return err
}

// replaceRecord writes over a record that is damaged or gone. Deleting it would be unconditional, and could land late.
func replaceRecord[T any](ctx context.Context, t *term, store record.Store, key string, old record.Record[T], value T) (record.Record[T], error) {
	listed, err := store.List(ctx, key, "")
	if err != nil || !t.Valid() {
		return old, cmp.Or(err, fleet.ErrNotLeader)
	}
	found := record.Record[T]{Value: old.Value}
	if len(listed) > 0 && listed[0].Key == key {
		found.Revision, found.ETag = old.Revision+1, listed[0].ETag
	}
	return record.Swap(ctx, store, key, found, value)
}
