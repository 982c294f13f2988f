package sched

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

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

// Slots bounds the large transactions that run at once.
type Slots chan struct{}

// NewSlots returns those of a node with these limits.
func NewSlots(limits launch.Limits) Slots {
	return make(Slots, max(limits.MemoryBytes/slotShare/max(limits.BodyBytes, largeBytes), 1))
}

// Meter is one transaction's use of the slots. The zero Meter takes none.
type Meter struct {
	slots Slots
	bytes int64
	taken bool
}

// Meter begins to count a transaction's bytes. The caller releases it.
func (s Slots) Meter() Meter { return Meter{slots: s} }

// Add counts bytes, and waits for a slot if they make the transaction large.
func (m *Meter) Add(ctx context.Context, bytes int64) error {
	m.bytes += bytes
	if m.taken || m.slots == nil || m.bytes < largeBytes {
		return nil
	}
	patience := time.NewTimer(MaxCellWait)
	defer patience.Stop()
	select {
	case m.slots <- struct{}{}:
		m.taken = true
		return nil
	case <-ctx.Done():
	case <-patience.C:
	}
	return errNoSlot
}

// Release gives back the slot, if one was taken.
func (m *Meter) Release() {
	if m.taken {
		<-m.slots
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
	return sync.OnceFunc(func() { u.room.Release(bytes) }), nil
}

// Bytes is the sum of what Add has counted.
func (m *Meter) Bytes() int64 { return m.bytes }
