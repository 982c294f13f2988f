package controller

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// drainsKey holds the names of the drained hosts, in order.
const drainsKey = "meta/drains"

// drained reports whether an operator, or the host itself, wants it empty.
func (h *hostTable) drained(m *machine) bool {
	_, found := slices.BinarySearch(h.drains.Value, m.Name)
	return found || m.state.Leaving
}

func (h *hostTable) readDrains() error {
	t := h.term
	h.mu.Lock()
	known := h.drains.Revision
	h.mu.Unlock()
	found, err := record.Read[[]string](t.ctx, t.store, drainsKey)
	switch {
	case errors.Is(err, record.ErrDamaged): // Repairs matter more than where they put nodes.
		if !h.drainsDamaged.Swap(true) {
			t.events.add(fleet.Event{Kind: "damage", Message: explainDrains(err).Error()})
		}
		t.config.Log.Error("going on without the stored list of drained hosts", "error", explainDrains(err))
	case errors.Is(err, bucket.ErrNotFound):
		h.mu.Lock()
		defer h.mu.Unlock()
		if h.drains.Revision == known { // The next swap creates it, with the hosts that this leader knows of.
			h.drains.Revision, h.drains.ETag = 0, ""
		}
	default:
		h.adoptDrains(found)
		return err
	}
	return nil
}

// explainDrains adds to damage what to do about it.
func explainDrains(err error) error {
	if errors.Is(err, record.ErrDamaged) {
		return fleet.ConflictError(fmt.Sprintf("%v. Put it back; or delete it, and drain each host again that should stay empty", err))
	}
	return err
}

func (h *hostTable) adoptDrains(next record.Record[[]string]) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if next.Revision > h.drains.Revision {
		h.drains = next
	}
}

func (h *hostTable) setDrained(ctx context.Context, name string, drained bool) error {
	for {
		h.mu.Lock()
		old, known := h.drains, h.byName[name] != nil
		h.mu.Unlock()
		if !known {
			return fmt.Errorf("host %s: %w", name, fleet.ErrUnknown)
		}
		next := slices.DeleteFunc(slices.Clone(old.Value), func(other string) bool { return other == name })
		if drained {
			next = append(next, name)
			slices.Sort(next)
		}
		current, err := record.Swap(ctx, h.term.store, drainsKey, old, next)
		if h.adoptDrains(current); !errors.Is(err, record.ErrConflict) {
			return explainDrains(err)
		}
	}
}
