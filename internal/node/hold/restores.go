package hold

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"

	"sluice.dev/sluice/internal/node/command"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// ErrRestoreOver refuses an order that no notice allows.
var ErrRestoreOver = command.Refuse(http.StatusConflict, errors.New("this restore has ended, or is yet to begin"))

// Restores is what the node has heard of its fleet's restores, and the orders of theirs that are running.
type Restores struct {
	// OnTimes, unless nil, is given the FixedTimes of each notice that has one. It is set before the first.
	OnTimes func(fixed bool)

	// over is an ID up to which every restore is known to have ended. Until then, a cell keeps the
	// ID of the last that it has had, also through a deletion, however long the restore takes.
	over atomic.Int64
	// holdChanging is called just before the set of held cells changes.
	holdChanging func()

	// mu orders the changes of heard, and guards orders.
	mu     sync.Mutex
	heard  atomic.Pointer[heardRestores]
	orders map[*runningOrder]bool
}

// heardRestores is never changed, only replaced.
type heardRestores struct {
	notice cellops.Notice
	// planned has, for a restore and a range, the sorted hashes of the plan's cells.
	planned map[int]map[keyspace.Range][]keyspace.Hash
}

// runningOrder is an order to take cells back that has not returned.
type runningOrder struct {
	id     int
	cancel context.CancelCauseFunc
	ended  chan struct{}
}

func newRestores(holdChanging func()) *Restores {
	r := &Restores{holdChanging: holdChanging, orders: map[*runningOrder]bool{}}
	r.heard.Store(&heardRestores{planned: map[int]map[keyspace.Range][]keyspace.Hash{}})
	return r
}

// HearOver takes in that every restore up to an ID has ended.
func (r *Restores) HearOver(over int) {
	for known := r.over.Load(); known < int64(over) && !r.over.CompareAndSwap(known, int64(over)); {
		known = r.over.Load()
	}
}

// IsOver reports whether a restore is known to have ended.
func (r *Restores) IsOver(id int64) bool { return id <= r.over.Load() }

// Hear takes in a notice, unless a later one is known. It cancels the orders that are no longer allowed, and returns them.
func (r *Restores) Hear(notice cellops.Notice) (cancelled []*runningOrder) {
	r.mu.Lock()
	defer r.mu.Unlock()
	// Safeguard: a late notice changes nothing.
	if old := r.heard.Load(); notice.Version > old.notice.Version {
		same := old.notice
		same.Version, same.FixedTimes = notice.Version, notice.FixedTimes
		if !reflect.DeepEqual(same, notice) {
			r.holdChanging()
		}
		planned := maps.Clone(old.planned)
		maps.DeleteFunc(planned, func(id int, _ map[keyspace.Range][]keyspace.Hash) bool { return id <= notice.Over })
		r.heard.Store(&heardRestores{notice, planned})
		r.HearOver(notice.Over)
		if notice.FixedTimes != nil && r.OnTimes != nil {
			r.OnTimes(*notice.FixedTimes)
		}
	}
	for o := range r.orders {
		if err := r.MayRestore(o.id); err != nil {
			o.cancel(err)
			cancelled = append(cancelled, o)
		}
	}
	return cancelled
}

// Narrow takes in which cells of some ranges are in a restore's plan.
func (r *Restores) Narrow(_ context.Context, o cellops.NarrowHold) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	old := r.heard.Load()
	if o.ID <= old.notice.Over {
		return nil
	}
	planned, ranges := maps.Clone(old.planned), map[keyspace.Range][]keyspace.Hash{}
	maps.Copy(ranges, old.planned[o.ID])
	maps.Copy(ranges, o.Cells)
	planned[o.ID] = ranges
	r.holdChanging()
	r.heard.Store(&heardRestores{old.notice, planned})
	return nil
}

// holds reports whether a cell's timers and mail must wait.
func (r *Restores) holds(cell string) bool {
	heard := r.heard.Load()
	return heard.notice.HoldsAll || slices.ContainsFunc(heard.notice.Holds, func(h cellops.Hold) bool {
		hash := keyspace.HashOf(cell)
		if h.Cell != nil {
			return h.Cell.Hash == hash
		}
		_, hashes, narrowed := keyspace.Lookup(heard.planned[h.ID], hash, keyspace.MaxDepth)
		_, planned := slices.BinarySearch(hashes, hash)
		// Safeguard: a range is held whole until its part of the plan is known.
		return planned || !narrowed
	})
}

// HoldsFor reports whether mail waits for a restore. Its orders to settle mail are refused otherwise, since the next restore may have begun.
func (r *Restores) HoldsFor(id int) bool {
	return slices.ContainsFunc(r.heard.Load().notice.Holds, func(h cellops.Hold) bool { return h.ID == id })
}

// Load returns the key of the backup's restore that is under way, or none.
func (r *Restores) Load() string { return r.heard.Load().notice.Load }

// MayRestore is called when an order arrives, and again in each cell's turn before its commit.
func (r *Restores) MayRestore(id int) error {
	// Safeguard: a restore's orders need its notice.
	if !r.heard.Load().notice.Restoring(id) {
		return ErrRestoreOver
	}
	return nil
}

// BeginOrder returns a context that ends when the restore may no longer take cells back. The caller
// calls end once all that the order has committed is saved or never will be.
func (r *Restores) BeginOrder(ctx context.Context, id int) (_ context.Context, end func(), _ error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err := r.MayRestore(id); err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	o := &runningOrder{id, cancel, make(chan struct{})}
	r.orders[o] = true
	return ctx, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.orders, o)
		cancel(nil)
		close(o.ended)
	}, nil
}

// Acknowledge returns once the node acts on a notice, and nothing that it forbids is still on its way to the store.
func (h *Holds) Acknowledge(ctx context.Context, notice cellops.Notice) error {
	for _, o := range h.Restores.Hear(notice) {
		select {
		case <-o.ended:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return h.awaitHeld(ctx)
}
