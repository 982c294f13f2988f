package nodelog

import (
	"context"
	"slices"

	"sluice.dev/sluice/internal/base/record"
)

// Span bounds the slots with batches that a lane has in the store: the first is First, and the last is below End.
type Span struct{ First, End uint64 }

// BusyLanes returns the span of each lane that has batches. Its cost does not grow with the lanes that have come and gone.
func BusyLanes(ctx context.Context, s record.Store) (map[string]Span, error) {
	lanes, err := listBusyLanes(ctx, s)
	return lanes.spans(), err
}

// SpansOf is BusyLanes for some lanes only.
func SpansOf(ctx context.Context, s record.Store, ids []string) (map[string]Span, error) {
	lanes, err := listNamedLanes(ctx, s, ids)
	return lanes.spans(), err
}

func (l laneListing) spans() map[string]Span {
	spans := map[string]Span{}
	for id, slots := range l {
		if first := slices.IndexFunc(slots, func(slot listedSlot) bool { return !slot.isSeal }); first >= 0 {
			spans[id] = Span{First: slots[first].number, End: head(slots, 0)}
		}
	}
	return spans
}

// Ended reports whether a node's record is known to need none of its log.
func Ended(ctx context.Context, s record.Store, node string) bool {
	state, err := record.Read[State](ctx, s, StateKey(node))
	return err == nil && state.Value.emptied()
}
