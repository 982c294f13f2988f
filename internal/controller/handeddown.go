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
	stored record.Record[stamped[T]]
}

type stamped[T any] struct {
	// Epoch is that of the leader that wrote it.
	Epoch uint64 `json:"epoch"`
	Value T      `json:"value"`
}

// takeOver returns the last leader's value, once no swap of that leader can land any more. The value of a damaged record is zero.
// It fails only if ctx ends, or a later leader has the record.
func (h *handedDown[T]) takeOver(ctx context.Context) (value T, ok bool) {
	for failures := 1; ; failures++ {
		found, err := record.Read[stamped[T]](ctx, h.store, h.key)
		if errors.Is(err, bucket.ErrNotFound) || errors.Is(err, record.ErrDamaged) {
			found, err = record.Record[stamped[T]]{}, nil
		}
		if h.stored = found; found.Value.Epoch > h.term.Epoch {
			return value, false
		}
		if err == nil && h.save(ctx, found.Value.Value) == nil {
			return found.Value.Value, true
		}
		if !h.term.sleep(ctx, timing.Retry.After(failures), nil) {
			return value, false
		}
	}
}

// save may be called again after it has failed.
func (h *handedDown[T]) save(ctx context.Context, value T) error {
	if !h.term.Valid() || h.stored.Value.Epoch > h.term.Epoch {
		return fleet.ErrNotLeader
	}
	next := stamped[T]{h.term.Epoch, value}
	current, err := record.Swap(ctx, h.store, h.key, h.stored, next)
	if errors.Is(err, record.ErrDamaged) {
		current, err = replaceRecord(ctx, h.term, h.store, h.key, current, next)
	}
	h.stored = current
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
