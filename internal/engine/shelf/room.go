package shelf

import (
	"errors"
	"slices"

	"sluice.dev/sluice/internal/base/sparse"
	"sluice.dev/sluice/internal/protocol/lease"
)

const (
	// The shelf leaves a twentieth of its disk to others, up to mostReserve.
	mostReserve = 256 << 20
	// An eviction frees a slackParts'th of the budget more than it must, up to mostSlack, so that few writes need one.
	slackParts, mostSlack = 128, 4 << 20
	// Pinned pages take a pinnedParts'th of the room at most.
	pinnedParts = 4
)

// ErrNoRoom means that no eviction could make room.
var ErrNoRoom = errors.New("the local disk has no room")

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
	s.limits = limitsOf(s.budget, s.bytes+s.reserved, room)
}

// Fits reports whether so many bytes could be added without evicting anything.
func (s *Shelf) Fits(bytes int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.hasRoom(bytes)
}

// Capacity is how many bytes would fit if all else were evicted.
func (s *Shelf) Capacity() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.limits.fillTo
}

// taken is how much counts against the limits. It needs mu.
func (s *Shelf) taken() int64 { return s.bytes - s.borrowedBytes + s.reserved }

// hasRoom is Fits, and needs mu. A disk that hangs has no room.
func (s *Shelf) hasRoom(bytes int64) bool { return s.taken()+bytes <= s.limits.fillTo && !s.isHung() }

// reserve keeps room for so many bytes until they are released. It may wait for the disk.
func (s *Shelf) reserve(bytes int64) (err error) {
	var victims []victim
	s.locked(func() {
		most := s.limits.fillTo - bytes
		if s.reserved <= most && s.taken() > most {
			victims = s.chooseVictims(most - min(s.budget/slackParts, mostSlack))
		}
		if s.taken() > most {
			err = ErrNoRoom
		} else {
			s.reserved += bytes
		}
	})
	s.evict(victims)
	return err
}

func (s *Shelf) release(bytes int64) { s.locked(func() { s.reserved -= bytes }) }

// shrink gives way to others on a disk that is nearly full. If it must, it gives up indexes too.
func (s *Shelf) shrink() {
	var victims []victim
	s.locked(func() { victims = s.chooseVictims(s.limits.evictAbove) })
	s.evict(victims)
	s.dropWhere(func(c *local) bool { return s.taken() > s.limits.evictAbove && c.standing != borrowed })
}

// victim is what a copy has given up, and its file still has. Without spans it is the whole file.
type victim struct {
	of    *local
	spans []sparse.Span
}

// chooseVictims takes pages off the shelf until so many bytes are left, or nothing but indexes. The copy at the front of the queue gives up
// those that are not spared, and goes to the back. It needs mu.
func (s *Shelf) chooseVictims(left int64) (victims []victim) {
	for visits := 3 * s.queue.Len(); visits > 0 && s.queue.Len() > 0 && s.taken() > left; visits-- {
		c, _ := s.queue.Front().Value.(*local)
		if c.standing == replaced {
			s.forget(c)
			victims = append(victims, victim{of: c})
			continue
		}
		if spans := s.takeUnused(c, left); len(spans) > 0 {
			victims = append(victims, victim{c, spans})
		}
		if s.taken() > left {
			copy(c.spared[:], append(c.spared[1:], sparse.Pages{}))
			s.queue.MoveToBack(c.place)
		}
	}
	return victims
}

// takeUnused takes unused pages from a copy until so many bytes are left on the shelf. It needs mu.
func (s *Shelf) takeUnused(c *local, left int64) (spans []sparse.Span) {
	// Safeguard: no holes in a file that is only borrowed.
	if c.standing == borrowed || c.data != nil {
		return nil
	}
	// The index stays, since the range's next holder reads it first.
	beforeIndex := (c.pack.Size - c.pack.IndexSize) / sparse.PageSize * sparse.PageSize
	// Safeguard: a second chance for pages in use.
	for span := range c.pages.Without(c.spared[0]).Without(c.pinned).Spans(beforeIndex) {
		excess := s.taken() - left
		if excess <= 0 {
			break
		}
		span = sparse.Span{From: span.From, To: min(span.To, span.From+excess)}.Widened(beforeIndex)
		s.change(c, func() { c.pages.Remove(span) })
		spans = append(spans, span)
	}
	return spans
}

// evict frees the room of victims on the disk. A copy whose file can have no holes goes whole.
func (s *Shelf) evict(victims []victim) {
	for _, v := range victims {
		if v.spans == nil {
			_ = s.disk.Remove(v.of.pack.FileName()) // The directory goes with its node.
		} else if s.withFile(v.of, s.disk.Open, v.punch) != nil {
			s.dropWhere(func(c *local) bool { return c == v.of })
		}
	}
}

func (v victim) punch(file sparse.File) error {
	for _, span := range v.spans {
		if err := file.Punch(span); err != nil {
			return err
		}
	}
	return nil
}

// Pin keeps some pages of a needed copy from being evicted, as far as there is room for that. It calls choose once for each copy.
func (s *Shelf) Pin(p lease.Pack, choose func() sparse.Pages) {
	var c *local
	s.locked(func() {
		if found := s.copies[p]; found != nil && found.standing == needed && !found.pinsKnown {
			c, found.pinsKnown = found, true
		}
	})
	if c == nil {
		return
	}
	pages := choose()
	s.locked(func() {
		if bytes := pages.Bytes(p.Size); s.copies[p] == c && c.pinned.Empty() && s.pinnedBytes+bytes <= s.limits.fillTo/pinnedParts {
			c.pinned, s.pinnedBytes = pages, s.pinnedBytes+bytes
		}
	})
}

// unpin needs mu.
func (s *Shelf) unpin(c *local) {
	s.pinnedBytes -= c.pinned.Bytes(c.pack.Size)
	c.pinned, c.pinsKnown = sparse.Pages{}, false
}

// Trim evicts all but some pages of the copy of p.
func (s *Shelf) Trim(p lease.Pack, kept sparse.Pages) {
	var v victim
	s.locked(func() {
		if v.of = s.copies[p]; v.of != nil {
			surplus := v.of.pages.Without(kept)
			v.spans = slices.Collect(surplus.Spans(p.Size))
			s.change(v.of, func() { v.of.pages = v.of.pages.Without(surplus) })
		}
	})
	if len(v.spans) > 0 {
		s.startErrand(func(func()) error {
			s.evict([]victim{v})
			return nil
		})
	}
}
