// Package shelf is a node's cache of packs on its disk.
//
// The copy of a pack is a file with the pack's bytes at their offsets, and holes where it lacks them. A pack never changes,
// and a file's name says which it has. So a copy cannot be stale or ahead of the store. It can only lack bytes or have damaged ones,
// which its reader's checksums show. For the same reason nodes on one host can share a file, and each may fill it or make holes in it.
//
//	shelf.go   which copies there are, and for how long
//	read.go    reading them
//	add.go     adding pages that came from the store or a peer, and links
//	draft.go   keeping a pack that this node makes
//	room.go    the budget, and which pages give way
//	errand.go  calls to a disk that may hang
package shelf

import (
	"container/list"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/sparse"
	"sluice.dev/sluice/internal/protocol/lease"
)

// A copy that no lease names stays this long, for readers and for the node that took its range.
const linger = 10 * time.Second

// Shelf knows which pages of which packs are on a Disk.
type Shelf struct {
	disk   Disk
	clock  clock.Clock
	budget int64
	drafts atomic.Uint64
	// overdue counts the writes that Put has stopped waiting for, and hung the errands that have outlasted diskPatience.
	overdue, hung atomic.Int64
	// hungReads is the same for reads. A disk that is behind with its writes may still answer those.
	hungReads atomic.Int64

	mu     sync.Mutex
	copies map[lease.Pack]*local
	// queue has the copies in the order in which they give up pages.
	queue list.List
	// bytes is the size of all copies, and borrowedBytes that of those which are borrowed.
	bytes, borrowedBytes int64
	limits               limits
	// pinnedBytes is the size of all pinned pages.
	pinnedBytes int64
	// reserved is the size of the pages that are being written, or are in drafts.
	reserved int64
	ticket   Ticket
	// writes has a channel for each that is under way, which is closed at its end.
	writes []chan struct{}
	// unwritten is the size of what waits in memory to be written, and descriptors counts the files that are kept open.
	unwritten   int64
	descriptors int
}

// local is the copy of one pack. The shelf's mu guards it.
type local struct {
	pack  lease.Pack
	pages sparse.Pages
	// spared has, for each of the copy's next turns at the front of the queue, the pages that outlast it.
	spared [turnsIfUsed]sparse.Pages
	// pinned has the pages that are never evicted, besides the index. Pin has been called if pinsKnown.
	pinned    sparse.Pages
	pinsKnown bool
	standing  standing
	keepUntil time.Duration
	place     *list.Element
	// shared says that another process may have the file too, and unsure that it may have changed the file since pages was read from it.
	shared, unsure bool
	// data, unless nil, is the whole copy, which is to be written at writeAt.
	data    []byte
	writeAt time.Duration
	// file, unless nil, is kept open. It was last wanted at opened.
	file   *sharedFile
	opened time.Duration
	// flushed is how much of the file the disk has been asked to write out.
	flushed int64
}

// A page outlasts so many turns: if it has only been written, if it was fetched for a read, and if it has been used since.
const turnsIfNew, turnsIfRead, turnsIfUsed = 1, 2, 3

func (c *local) spare(span sparse.Span, turns int) {
	for turn := range turns {
		c.spared[turn].Add(span)
	}
}

// standing says what the node's leases make of a copy.
type standing int

const (
	// expected is a copy that no lease of the node has named yet.
	expected standing = iota
	// borrowed is an expected copy that is a link. It takes no room of its own, and gives up no pages, since the other node still serves from them.
	borrowed
	// needed is a copy that a lease names.
	needed
	// replaced is a copy that a lease has stopped naming. It is the first to go when room is short, and goes whole.
	replaced
)

// New returns an empty shelf.
func New(disk Disk, c clock.Clock, budget int64) *Shelf {
	s := &Shelf{disk: disk, clock: c, budget: budget, copies: map[lease.Pack]*local{}}
	s.measureRoom()
	return s
}

func (c *local) bytes() int64 { return c.pages.Bytes(c.pack.Size) }

func whole(p lease.Pack) sparse.Span { return sparse.Span{To: p.Size} }

// Has reports whether there is a copy of p, whole or not.
func (s *Shelf) Has(p lease.Pack) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.copies[p] != nil
}

// Lacks returns how many bytes of p are not on the shelf.
func (s *Shelf) Lacks(p lease.Pack) int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c := s.copies[p]; c != nil {
		return p.Size - c.bytes()
	}
	return p.Size
}

// Covers reports whether some bytes of p are on the shelf.
func (s *Shelf) Covers(p lease.Pack, span sparse.Span) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.copies[p] != nil && s.copies[p].pages.Covers(span)
}

// Pages returns those of p that are on the shelf.
func (s *Shelf) Pages(p lease.Pack) (pages sparse.Pages) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c := s.copies[p]; c != nil {
		pages = c.pages.Clone()
	}
	return pages
}

// Bytes is the size of all copies.
func (s *Shelf) Bytes() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.bytes
}

func (s *Shelf) locked(do func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	do()
}

// each yields the copies in the order of the queue, so that a simulation replays. The one that was yielded may be forgotten. It needs mu.
func (s *Shelf) each() iter.Seq[*local] {
	return func(yield func(*local) bool) {
		for place := s.queue.Front(); place != nil; {
			c, _ := place.Value.(*local)
			if place = place.Next(); !yield(c) {
				return
			}
		}
	}
}

// enter returns the copy of p, which is empty if there was none. It needs mu.
func (s *Shelf) enter(p lease.Pack) *local {
	if s.copies[p] == nil {
		c := &local{pack: p, keepUntil: s.clock.Now() + linger}
		s.copies[p], c.place = c, s.queue.PushBack(c)
	}
	return s.copies[p]
}

// change keeps the totals right through a change of a copy's pages or standing. It does nothing if the copy has been forgotten. It needs mu.
func (s *Shelf) change(c *local, do func()) {
	count := func(sign int64) {
		if s.bytes += sign * c.bytes(); c.standing == borrowed {
			s.borrowedBytes += sign * c.bytes()
		}
	}
	if s.copies[c.pack] == c {
		count(-1)
		do()
		count(1)
	}
}

// forget reports whether the copy was still known. Its file is for the caller to remove. It needs mu.
func (s *Shelf) forget(c *local) bool {
	if c == nil || s.copies[c.pack] != c {
		return false
	}
	s.change(c, func() { c.pages = sparse.Pages{} })
	s.unpin(c)
	s.freeMemory(c)
	s.freeDescriptor(c)
	s.queue.Remove(c.place)
	delete(s.copies, c.pack)
	return true
}

// Drop deletes the copy of p. If the disk hangs, the file is sure to be gone only after AwaitWrites.
func (s *Shelf) Drop(p lease.Pack) {
	var known bool
	if s.locked(func() { known = s.forget(s.copies[p]) }); !known {
		return
	}
	if removal := s.startErrand(func(func()) error { return s.disk.Remove(p.FileName()) }); !s.isHung() {
		_ = removal.await() // The directory goes with its node.
	}
}

// dropWhere deletes some copies, and waits for the disk however long that takes. surplus is called with mu.
func (s *Shelf) dropWhere(surplus func(*local) bool) {
	var gone []lease.Pack
	s.locked(func() {
		for c := range s.each() {
			if surplus(c) && s.forget(c) {
				gone = append(gone, c.pack)
			}
		}
	})
	for _, p := range gone {
		_ = s.disk.Remove(p.FileName()) // The directory goes with its node.
	}
}

// DropAllBut deletes at once every copy that is neither needed nor spared. No Ticket from before the call brings one back.
func (s *Shelf) DropAllBut(needed []lease.Pack, spared func(lease.Pack) bool) {
	named := setOf(needed)
	// Safeguard: a purge that overtakes a read from the store.
	s.locked(func() { s.ticket++ })
	s.dropWhere(func(c *local) bool { return !named[c.pack] && !spared(c.pack) })
}

func setOf(packs []lease.Pack) map[lease.Pack]bool {
	set := make(map[lease.Pack]bool, len(packs))
	for _, p := range packs {
		set[p] = true
	}
	return set
}

// Keep spares for d the copies of packs that a lease of the node is about to name. They may still have to give up pages.
func (s *Shelf) Keep(packs []lease.Pack, d time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range packs {
		if c := s.copies[p]; c != nil {
			if c.keepUntil = max(c.keepUntil, s.clock.Now()+d); c.standing == replaced {
				c.standing = expected
			}
		}
	}
}

// Tidy is told which packs the node's leases name. It drops the copies that none has named
// for a while, evicts whatever the budget or the disk demands, and does what was put off.
func (s *Shelf) Tidy(packs []lease.Pack) {
	named, now := setOf(packs), s.clock.Now()
	s.dropWhere(func(c *local) bool {
		if named[c.pack] {
			s.change(c, func() { c.standing, c.keepUntil = needed, now+linger })
		} else if c.standing == needed {
			c.standing = replaced
			s.unpin(c)
			s.queue.MoveToFront(c.place)
		}
		return c.keepUntil < now
	})
	s.rescan()
	s.measureRoom()
	s.shrink()
	s.writeDue()
	s.closeIdle()
}
