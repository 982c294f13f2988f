package shelf

import "sluice.dev/sluice/internal/protocol/lease"

// The shelf leaves a twentieth of its disk to others, up to mostReserve.
const mostReserve = 256 << 20

// limits are the budget, or less on a disk that is nearly full. The gap between
// them keeps nodes that share a disk from filling it and emptying it in turn.
type limits struct {
	fillTo, evictAbove int64
}

func limitsOf(budget, held int64, disk Room) limits {
	if disk.Capacity == 0 {
		return limits{budget, budget}
	}
	reserve := min(disk.Capacity/20, mostReserve)
	return limits{fillTo: min(budget, held+disk.Free-2*reserve), evictAbove: min(budget, held+disk.Free-reserve)}
}

func (s *Shelf) measureRoom() {
	room := s.disk.Room()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.limits = limitsOf(s.budget, s.bytes, room)
}

// Fits reports whether p could be added without evicting anything.
func (s *Shelf) Fits(p lease.Pack) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.hasRoom(s.bytes + p.Size)
}

// Reserve keeps room for p until release is called. It reports false if p does not fit beside the other copies that are on their way.
func (s *Shelf) Reserve(p lease.Pack) (release func(), ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.hasRoom(s.bytes + s.reserved + p.Size) {
		return nil, false
	}
	s.reserved += p.Size
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.reserved -= p.Size
	}, true
}

// CouldHold reports whether so many bytes would fit if all else were evicted.
func (s *Shelf) CouldHold(bytes int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.hasRoom(bytes)
}

// hasRoom reports whether the copies may grow to so many bytes. A disk that hangs has room for none. The caller has mu.
func (s *Shelf) hasRoom(bytes int64) bool { return bytes <= s.limits.fillTo && !s.isHung() }
