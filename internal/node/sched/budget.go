package sched

import (
	"errors"
	"sync"
	"sync/atomic"

	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/link"
)

// RequestBytes is what a waiting request costs besides its body, and ConnectionBytes a running one.
const (
	RequestBytes    = 8 << 10
	ConnectionBytes = 512 << 10
)

// Budget bounds the memory of the requests in progress.
type Budget struct {
	// largeLimit is for requests that hold over link.LargeBytes. It leaves a part for small ones.
	limit, largeLimit int64
	used              atomic.Int64
	// large is the part of used that large requests hold, and other the part that work other than requests came with.
	large, other atomic.Int64
	// hasExempt says that a request is in progress which takes no room, and would have taken over half of largeLimit.
	// There may be one, so that any request within limits.body can run on a node of any size.
	hasExempt atomic.Bool
}

// NewBudget returns an empty budget for a node with these limits.
func NewBudget(limits launch.Limits) *Budget {
	return &Budget{limit: limits.MemoryBytes / 4, largeLimit: limits.MemoryBytes / 8}
}

// Limit is the most that may be reserved.
func (b *Budget) Limit() int64 { return b.limit }

// Used is what is reserved now, apart from the request that is exempt.
func (b *Budget) Used() int64 { return b.used.Load() }

// Reserve returns an empty reservation. The caller releases it.
func (b *Budget) Reserve() *Reservation { return &Reservation{budget: b} }

// charge is what one request holds.
type charge struct {
	bytes  int64
	exempt bool
}

// resize has a request hold so many bytes, if there is room. There always is for fewer.
func (b *Budget) resize(c *charge, bytes int64) bool {
	oversize := bytes > b.largeLimit/2
	more, moreLarge := bytes-c.bytes, largePart(bytes)-largePart(c.bytes)
	switch {
	case c.exempt:
		c.exempt = oversize || !b.take(bytes, largePart(bytes))
		b.hasExempt.Store(c.exempt)
	case more <= 0:
		b.giveBack(-more, -moreLarge)
	case oversize && b.hasExempt.CompareAndSwap(false, true):
		b.giveBack(c.bytes, largePart(c.bytes))
		c.exempt = true
	case !b.take(more, moreLarge):
		return false
	}
	c.bytes = bytes
	return true
}

// take adds bytes to what is used, and large to what large requests hold, if there is room for both.
func (b *Budget) take(bytes, large int64) bool {
	fits := bytes == 0 || b.used.Add(bytes) <= b.limit
	if large != 0 {
		fits = b.large.Add(large) <= b.largeLimit && fits
	}
	if !fits {
		b.giveBack(bytes, large)
	}
	return fits
}

func (b *Budget) giveBack(bytes, large int64) {
	b.used.Add(-bytes)
	if large != 0 {
		b.large.Add(-large)
	}
}

// largePart is how much of a request's bytes count as a large request's.
func largePart(bytes int64) int64 {
	if bytes > link.LargeBytes+RequestBytes {
		return bytes
	}
	return 0
}

// Reservation is one request's part of a budget. An abandoned handler may try to grow it after its release.
type Reservation struct {
	budget   *Budget
	mu       sync.Mutex
	charge   charge
	released bool
	// other is its part of the budget's.
	other int64
}

var errReleased = errors.New("the handler has returned")

// Grow reserves n more bytes, or fails with [ErrNoMemory].
func (r *Reservation) Grow(n int64) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.released {
		return errReleased
	}
	fits := r.budget.resize(&r.charge, r.charge.bytes+n)
	if !fits {
		return ErrNoMemory
	}
	return nil
}

// countAsOther is for work that is no request, and so may wait for long. All such work shares a quarter of the budget. One piece alone may have more.
func (r *Reservation) countAsOther() error {
	r.other = r.charge.bytes
	all := r.budget.other.Add(r.other)
	if all > r.budget.limit/4 && all > r.other {
		return ErrNoMemory
	}
	return nil
}

// Shrink gives back up to n bytes.
func (r *Reservation) Shrink(n int64) {
	if n == 0 {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.budget.resize(&r.charge, max(r.charge.bytes-n, 0))
}

// Release gives back all. It is safe to repeat.
func (r *Reservation) Release() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.budget.resize(&r.charge, 0)
	if r.other != 0 {
		r.budget.other.Add(-r.other)
	}
	r.other, r.released = 0, true
}
