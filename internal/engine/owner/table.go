package owner

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/nodelog"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// table says which ranges the node serves, and where those that it served have gone.
type table struct {
	mu       sync.RWMutex
	held     map[keyspace.Range]*holding
	deepest  int
	version  uint64
	served   map[keyspace.Range]uint64 // the highest epoch ever held
	moved    map[keyspace.Range]lease.Route
	retiring bool
	// willBegun says that a handoff has set out to end with a will.
	willBegun bool
	// gains counts the ranges that have been installed.
	gains uint64
	// arrivals counts the calls of noteArrival.
	arrivals atomic.Uint64
	// leaving has the holdings that a mark has given away, until their leases have moved.
	leaving map[*holding]bool
	// passed has the revisions by which leases had left this node, or been split.
	passed nodelog.Revisions

	sorted atomic.Pointer[sortedHoldings]

	// snapshots has a lock of its own.
	snapshots snapshots
}

func newTable() *table {
	return &table{
		version: 1, held: map[keyspace.Range]*holding{}, served: map[keyspace.Range]uint64{},
		moved: map[keyspace.Range]lease.Route{}, leaving: map[*holding]bool{}, passed: nodelog.Revisions{},
	}
}

// find returns the holding that covers a hash, or nil.
func (t *table) find(hash keyspace.Hash) *holding {
	t.mu.RLock()
	defer t.mu.RUnlock()
	_, h, _ := keyspace.Lookup(t.held, hash, t.deepest)
	return h
}

func (t *table) count() int {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return len(t.held)
}

// all returns the holdings in order.
func (t *table) all() []*holding {
	all, _ := t.versioned()
	return all
}

// versioned is all, with a number that changes whenever they do.
func (t *table) versioned() ([]*holding, uint64) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	sorted := t.sorted.Load()
	if sorted == nil || sorted.version != t.version {
		sorted = &sortedHoldings{slices.SortedFunc(maps.Values(t.held), func(a, b *holding) int { return cmp.Compare(a.span, b.span) }), t.version}
		t.sorted.Store(sorted)
	}
	return slices.Clone(sorted.all), t.version
}

// sortedHoldings are those of one version of the table. An idle node goes through them dozens of times a second.
type sortedHoldings struct {
	all     []*holding
	version uint64
}

// of returns the holdings of those of the ranges that are held, in order and once each.
func (t *table) of(ranges []keyspace.Range) []*holding {
	t.mu.RLock()
	defer t.mu.RUnlock()
	var found []*holding
	for _, r := range slices.Compact(slices.Sorted(slices.Values(ranges))) {
		if h, ok := t.held[r]; ok {
			found = append(found, h)
		}
	}
	return found
}

// packs lists what the held leases name.
func (t *table) packs() []lease.Pack { return packsOf(t.all()) }

func packsOf(holdings []*holding) (packs []lease.Pack) {
	for _, h := range holdings {
		packs = append(packs, h.lease().Value.Packs...)
	}
	return packs
}

func (t *table) ages(now time.Duration) (ages []nodelog.Age) {
	for _, h := range t.all() {
		ages = append(ages, nodelog.Age{Range: h.span, Epoch: h.epoch, Age: max(now-h.origin, 0)})
	}
	return ages
}

// unpacked returns what the leases that name this node need of the log, if it is trimmed up to a saved slot.
func (t *table) unpacked(mark uint64) nodelog.Needed {
	// With the lock held, no split can take a tail to halves that this does not see.
	t.mu.RLock()
	tails := make(map[*holding][]logged, len(t.held))
	for _, h := range t.named() {
		h.mu.Lock()
		// Safeguard: a bequeathed tail that outlasts a trim.
		// Safeguard: trimming only what no lease needs.
		if tails[h] = h.unpacked(); h.closed() {
			// Safeguard: a mark that outlasts a trim.
			mark = min(mark, h.markFrom)
		}
		h.mu.Unlock()
	}
	t.mu.RUnlock()
	needed := neededOf(tails, mark)
	needed.Leases = t.revisions() // They are read last, so they have all that has left the tails.
	return needed
}

// revisions returns how far the leases have got that name this node, or once did.
func (t *table) revisions() nodelog.Revisions {
	t.mu.RLock()
	defer t.mu.RUnlock()
	reached := maps.Clone(t.passed)
	for _, h := range t.named() {
		reached[h.span] = max(reached[h.span], h.lease().Revision)
	}
	return reached
}

// pass notes that a lease has been changed since the revision that this node last held. It needs mu.
// A will changes no revision, but counts too: a fencer that missed the will would then refuse the range.
func (t *table) pass(last lease.Record) {
	t.passed[last.Value.Range] = max(t.passed[last.Value.Range], last.Revision+1)
}

// install starts serving h, unless this node has already had its tenure: its lease may have moved on since.
func (t *table) install(h *holding) (bool, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.retiring {
		return false, engine.ErrRetired
	}
	if t.reached(h.span, h.epoch) {
		return false, nil
	}
	t.hold(h)
	t.gains++
	t.noteArrival(h)
	return true, nil
}

// noteArrival is called when h is installed, loaded or reopened, since any of those may be the last that Due waits for.
// The caller has t.mu or h.mu, so a Due that follows the new count sees the change.
func (t *table) noteArrival(h *holding) { h.arrival.Store(t.arrivals.Add(1)) }

func (t *table) gained() uint64 {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.gains
}

// hasServed reports whether this node has held a range under an epoch, or a later one.
func (t *table) hasServed(span keyspace.Range, epoch uint64) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.reached(span, epoch)
}

// reached is hasServed, and needs mu.
func (t *table) reached(span keyspace.Range, epoch uint64) bool {
	for r := span; r.Valid(); r = r.Parent() {
		// Safeguard: one tenure for each grant.
		if t.served[r] >= epoch {
			return true
		}
	}
	return false
}

// caughtUp passes on a lease that names this node, if its holding has been waiting for that.
func (t *table) caughtUp(granted lease.Record) {
	for _, h := range t.of([]keyspace.Range{granted.Value.Range}) {
		h.mu.Lock()
		if h.state == inheriting && h.epoch == granted.Value.Epoch {
			h.legacy.hear(granted)
		}
		h.mu.Unlock()
	}
}

// split closes h, and in the same instant starts serving the halves that divide makes of it. divide has h.mu.
func (t *table) split(h *holding, divide func() [2]*holding) {
	t.mu.Lock()
	defer t.mu.Unlock()
	h.mu.Lock()
	defer h.mu.Unlock()
	h.become(divided)
	halves := divide()
	h.halves = halves[:]
	t.hold(halves[0])
	t.hold(halves[1])
	t.pass(h.record)
	t.drop(h, halves[0].record.Value, halves[1].record.Value)
}

// release ends the tenure of a closed holding, whose cells are now under l.
func (t *table) release(h *holding, l lease.Lease) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.pass(h.lease())
	t.drop(h, l)
}

// bequeath ends the tenures of closed holdings, whose mark is saved.
func (t *table) bequeath(holdings []*holding, heir lease.Node) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, h := range holdings {
		t.leaving[h] = true
		t.drop(h, lease.Lease{Range: h.span, Epoch: h.epoch + 1, Holder: heir})
	}
}

// named lists the holdings whose leases may name this node. It needs mu.
func (t *table) named() []*holding {
	return slices.AppendSeq(slices.Collect(maps.Values(t.held)), maps.Keys(t.leaving))
}

// owes reports whether this node has closed a range, and has yet to move its lease.
func (t *table) owes(span keyspace.Range) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return slices.ContainsFunc(t.named(), func(h *holding) bool {
		h.mu.Lock()
		defer h.mu.Unlock()
		return h.span == span && h.closed()
	})
}

// settled notes that the lease of a bequeathed holding needs this node's log no more.
func (t *table) settled(h *holding) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.pass(h.lease())
	delete(t.leaving, h)
}

// hold needs mu.
func (t *table) hold(h *holding) {
	t.held[h.span], t.served[h.span] = h, h.epoch
	delete(t.moved, h.span)
	t.deepest = max(t.deepest, h.span.Depth())
	t.version++
}

// drop needs mu.
func (t *table) drop(h *holding, now ...lease.Lease) {
	// The range may have come back, under a later epoch, before its handoff was confirmed.
	if t.held[h.span] == h {
		delete(t.held, h.span)
	}
	for _, l := range now {
		t.moved[l.Range] = lease.Route{Range: l.Range, Epoch: l.Epoch, Node: l.Holder}
	}
	t.version++
	h.end()
}

func (t *table) movedError() error {
	t.mu.RLock()
	defer t.mu.RUnlock()
	moved := &engine.MovedError{}
	for _, r := range slices.Sorted(maps.Keys(t.moved)) {
		if route := t.moved[r]; route.Node.Name != "" {
			moved.Routes = append(moved.Routes, route)
		}
	}
	return moved
}

// awaitMove holds a request until it can be told where a closed range went.
func (t *table) awaitMove(ctx context.Context, h *holding) error {
	select {
	case <-h.tenure.Done():
		return t.movedError()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// retire makes the table take no more ranges, if it is empty. It returns how many it has.
func (t *table) retire() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.retiring = t.retiring || len(t.held) == 0
	return len(t.held)
}

func (t *table) retired() bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.retiring
}

// unsettled counts the ranges that this node has handed on, and whose leases it has yet to move.
func (t *table) unsettled() int {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return len(t.leaving)
}

// spent reports whether the node has retired, and no lease needs its log.
func (t *table) spent() bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	// Safeguard: a mark that outlasts a retirement.
	return t.retiring && len(t.leaving) == 0
}
