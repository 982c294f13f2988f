package owner

import (
	"sync"

	"sluice.dev/sluice/internal/base/sparse"
	"sluice.dev/sluice/internal/protocol/lease"
)

const (
	// A pack is being scanned once scanMisses reads from the store have each begun where the last ended. That is more than a cell of 1 MB takes.
	scanMisses = 5
	// mostScanned is the most that one request then fetches.
	mostScanned = 4 << 20
	// mostScans bounds how many packs' last reads are remembered.
	mostScans = 1024
)

// scans notices who goes through a cold pack in order, as the export of a large cell does. A round trip for each block would give that 12 MB a second.
// The zero value is ready.
type scans struct {
	mu   sync.Mutex
	last map[lease.Pack]scan
}

type scan struct {
	sparse.Span
	misses int
}

// extend is given some pages that must be fetched. It returns them with more that follow, up to so many bytes, if the pack is being scanned.
func (s *scans) extend(p lease.Pack, pages sparse.Span, most int64) sparse.Span {
	s.mu.Lock()
	defer s.mu.Unlock()
	last, next := s.last[p], scan{Span: pages}
	if pages.From <= last.To && last.To < pages.To {
		next.misses = last.misses + 1
	}
	if next.misses > scanMisses {
		next.To = max(pages.To, min(pages.From+min(2*last.Len(), most), p.Size))
		next.Span = next.Widened(p.Size)
	}
	if s.last == nil || len(s.last) >= mostScans {
		s.last = map[lease.Pack]scan{}
	}
	s.last[p] = next
	return next.Span
}

// forget is for when the disk has not taken what was fetched ahead.
func (s *scans) forget(p lease.Pack) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.last, p)
}
