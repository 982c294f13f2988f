package shelf

import (
	"cmp"
	"maps"
	"slices"

	"sluice.dev/sluice/internal/protocol/lease"
)

const (
	flushPerCall = 32 << 20
	// Smaller packs are left to the kernel.
	flushFrom = 1 << 20
)

// Trickle has the disk write out a little of the large copies that are whole. Left alone, the kernel keeps
// gigabytes and then writes them at once, while every fsync on the host waits, a store's included.
func (s *Shelf) Trickle() {
	s.mu.Lock()
	flushed := map[lease.Pack]int64{}
	for p, c := range s.copies {
		if p.Size >= flushFrom && c.flushed < p.Size && c.bytes() == p.Size {
			flushed[p] = c.flushed
		}
	}
	s.mu.Unlock()
	// The largest live longest.
	largestFirst := func(a, b lease.Pack) int { return cmp.Or(cmp.Compare(b.Size, a.Size), cmp.Compare(a.Sum, b.Sum)) }
	left := int64(flushPerCall)
	for _, p := range slices.SortedFunc(maps.Keys(flushed), largestFirst) {
		n := min(p.Size-flushed[p], left)
		if n == 0 {
			return
		}
		left -= n
		s.disk.StartFlush(p.FileName(), flushed[p], n)
		s.mu.Lock()
		if c := s.copies[p]; c != nil {
			c.flushed = flushed[p] + n
		}
		s.mu.Unlock()
	}
}
