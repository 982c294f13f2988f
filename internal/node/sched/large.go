package sched

import (
	"cmp"
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"sluice.dev/sluice/internal/base/headroom"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/link"
)

const (
	// A transaction is large once it has been given, or has read, this much.
	largeBytes = 24 << 20
	// A large value is held several times over before any budget hears of it: by SQLite, its
	// driver, the app and the answer. So there is one slot for each slotShare bodies' worth of memory.
	slotShare = 16
)

// tier says how much memory a transaction takes. Zero is that of most, which need no slot.
type tier int

const largest tier = 3

// heldFrom has, for each tier, the least by which SQLite's memory has grown.
var heldFrom = [largest + 1]int64{0, 2 << 20, 4 << 20, 12 << 20}

// Slots bounds the transactions of each tier that run at once. One that grows keeps its slot until it has one of the
// higher tier. Those of the largest wait for no other, so they cannot wait for each other in a circle.
type Slots struct{ tiers *[largest + 1]*slotPool }

// NewSlots returns those of a node with these limits.
func NewSlots(limits launch.Limits) Slots {
	oneFor := func(bytes int64) *slotPool { return newSlotPool(int(max(limits.MemoryBytes/bytes, 1))) }
	return Slots{&[largest + 1]*slotPool{
		1: oneFor(slotShare * heldFrom[1]), 2: oneFor(slotShare * (heldFrom[2] + heldFrom[3]) / 2), largest: oneFor(slotShare * max(limits.BodyBytes, largeBytes)),
	}}
}

// Meter is one transaction's use of the slots. The zero Meter takes none.
type Meter struct {
	slots Slots
	cell  string
	bytes int64
	body  int64
	tier  tier
}

// Meter begins to count the bytes of a transaction in a cell. The caller releases it.
func (s Slots) Meter(cell string) Meter { return Meter{slots: s, cell: cell} }

// Add counts bytes, and waits for a slot if they make the transaction large. The first are those of its body, if it has one.
func (m *Meter) Add(ctx context.Context, bytes int64) error {
	m.body = cmp.Or(m.body, bytes)
	if m.bytes += bytes; m.bytes < largeBytes {
		return nil
	}
	return m.rise(ctx, largest)
}

// Bytes is the sum of what Add has counted.
func (m *Meter) Bytes() int64 { return m.bytes }

// Hold waits for a slot in which SQLite's memory may grow by so many bytes. Its copies of the body do not count, since [Uploads] bounds those.
func (m *Meter) Hold(ctx context.Context, bytes int64) error {
	const copiesOfBody = 4
	needed := largest
	for max(bytes-copiesOfBody*m.body, 0) < heldFrom[needed] {
		needed--
	}
	return m.rise(ctx, needed)
}

func (m *Meter) rise(ctx context.Context, to tier) error {
	if to <= m.tier || m.slots.tiers == nil {
		return nil
	}
	if err := m.slots.tiers[to].take(ctx, m.cell); err != nil {
		return err
	}
	m.Release()
	m.tier = to
	return nil
}

// Release gives back the slot, if one was taken.
func (m *Meter) Release() {
	if m.tier > 0 {
		m.slots.tiers[m.tier].giveBack(m.cell)
	}
}

// Uploads bounds the bodies of the transactions that run at once, of those that are large but need no slot. Until its commit, a transaction
// holds its body about eight times: as it came, in the app, in SQLite, as pages and as a patch. So bodies get an eighth of a quarter of the memory.
type Uploads struct {
	room *semaphore.Weighted
	size int64
}

// NewUploads returns that of a node with these limits.
func NewUploads(limits launch.Limits) Uploads {
	size := max(limits.MemoryBytes/32, 1)
	return Uploads{room: semaphore.NewWeighted(size), size: size}
}

// Enter waits until a transaction with a body of so many bytes may run. The caller leaves once only the patch is left, and may do so again.
func (u Uploads) Enter(ctx context.Context, bytes int64) (leave func(), _ error) {
	if bytes <= link.LargeBytes || bytes >= largeBytes {
		return func() {}, nil
	}
	bytes = min(bytes, u.size)
	ctx, cancel := context.WithTimeout(ctx, MaxCellWait)
	defer cancel()
	if err := u.room.Acquire(ctx, bytes); err != nil {
		return nil, errNoSlot
	}
	headroom.Await(ctx)
	return sync.OnceFunc(func() { u.room.Release(bytes) }), nil
}
