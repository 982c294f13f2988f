// Package shelf keeps a node's local copies of packs, within a budget.
//
// A copy is never changed, and its name says what it must contain. So it cannot
// be stale or ahead of the store, only damaged, which its reader's checksums show.
package shelf

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/protocol/lease"
)

// Shelf knows which packs are on a Disk.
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
	copies map[lease.Pack]*usage
	bytes  int64
	limits limits
	// reserved is the size of the copies that are on their way.
	reserved int64
	// writes has a channel for each that is under way, which is closed at its end.
	writes []chan struct{}
	// unwritten is the size of the copies that are only in memory, and descriptors counts those that are kept open.
	unwritten   int64
	descriptors int
}

type usage struct {
	read      time.Duration
	keepUntil time.Duration
	// data, unless nil, is the copy, which is to be written at writeAt.
	data    []byte
	writeAt time.Duration
	file    *sharedFile
	// flushed is how much of the file the disk has been asked to write out.
	flushed int64
}

const (
	// A copy that no lease names stays this long, for readers and for the node that took its range.
	linger = 10 * time.Second
	// PutLater keeps up to maxUnwritten bytes in memory for writeDelay. Then each Tidy writes a few packs.
	maxUnwritten  = 8 << 20
	writeDelay    = time.Second
	writesPerTidy = 16
	putPatience   = 2 * time.Second
)

// New returns an empty shelf.
func New(disk Disk, c clock.Clock, budget int64) *Shelf {
	s := &Shelf{disk: disk, clock: c, budget: budget, copies: map[lease.Pack]*usage{}}
	s.measureRoom()
	return s
}

// Has reports whether there is a copy of p.
func (s *Shelf) Has(p lease.Pack) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, ok := s.copies[p]
	return ok
}

// Bytes is the size of all copies.
func (s *Shelf) Bytes() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.bytes
}

// Put adds a pack that is in memory. A full or broken disk is no error: the store has the pack.
// Nor is one that hangs waited for, and it is given no more until it has caught up.
func (s *Shelf) Put(p lease.Pack, data []byte) {
	if s.overdue.Load() > 0 {
		return
	}
	written, end := make(chan struct{}), s.beginWrite()
	go func() {
		defer close(written)
		defer end()
		_ = s.Write(func(w io.Writer) (lease.Pack, error) {
			_, err := w.Write(data)
			return p, err
		})
	}()
	_ = clock.Wait(context.Background(), s.clock, putPatience, written) // That context never ends.
	select {
	case <-written:
	default:
		s.overdue.Add(1)
		go func() {
			<-written
			s.overdue.Add(-1)
		}()
	}
}

// PutLater is Put for when requests are waiting: creating a file takes longer than all else in taking a range.
// The copy can be read at once, but not linked until Tidy has written it.
func (s *Shelf) PutLater(p lease.Pack, data []byte) {
	s.mu.Lock()
	room := s.unwritten+p.Size <= maxUnwritten
	if room && s.copies[p] == nil {
		use := s.addLocked(p)
		use.data, use.writeAt = data, use.read+writeDelay
		s.unwritten += p.Size
	}
	s.mu.Unlock()
	if !room {
		s.Put(p, data)
	}
}

func (s *Shelf) writeDue() {
	var due []lease.Pack
	s.mu.Lock()
	now := s.clock.Now()
	for p, use := range s.copies {
		if use.data != nil && use.writeAt <= now {
			due = append(due, p)
		}
	}
	s.mu.Unlock()
	slices.SortFunc(due, func(a, b lease.Pack) int { return cmp.Compare(a.Sum, b.Sum) })
	for _, p := range due[:min(len(due), writesPerTidy)] {
		err := s.Write(func(w io.Writer) (lease.Pack, error) {
			file, err := s.Open(p)
			if err != nil {
				return p, err
			}
			defer file.Close()
			_, err = io.Copy(w, io.NewSectionReader(file, 0, p.Size))
			return p, err
		})
		if err != nil {
			s.Drop(p)
		}
	}
}

// Link adds p by sharing the copy in another node's directory, and reports whether there is a copy now.
func (s *Shelf) Link(dir string, p lease.Pack) bool {
	if dir != "" && !s.Has(p) && !s.isHung() {
		_ = s.startErrand(func(func()) error { // Has shows the outcome.
			if err := s.disk.Link(dir, p.FileName()); err == nil || errors.Is(err, fs.ErrExist) {
				s.add(p)
			}
			return nil
		}).await()
	}
	return s.Has(p)
}

// add notes that p is on the disk.
func (s *Shelf) add(p lease.Pack) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.freeMemory(p, s.addLocked(p))
}

func (s *Shelf) addLocked(p lease.Pack) *usage {
	if s.copies[p] == nil {
		now := s.clock.Now()
		s.copies[p] = &usage{read: now, keepUntil: now + linger}
		s.bytes += p.Size
	}
	return s.copies[p]
}

func (s *Shelf) freeMemory(p lease.Pack, use *usage) {
	if use.data != nil {
		use.data, s.unwritten = nil, s.unwritten-p.Size
	}
}

// Drop deletes the copy of p. If the disk hangs, the file is sure to be gone only after AwaitWrites.
func (s *Shelf) Drop(p lease.Pack) {
	if !s.forget(p) {
		return
	}
	if removal := s.startErrand(func(func()) error { return s.disk.Remove(p.FileName()) }); !s.isHung() {
		_ = removal.await() // The directory goes with its node.
	}
}

// dropNow is Drop that waits for the disk however long that takes.
func (s *Shelf) dropNow(p lease.Pack) {
	if s.forget(p) {
		_ = s.disk.Remove(p.FileName()) // The directory goes with its node.
	}
}

// forget reports whether there was a copy of p.
func (s *Shelf) forget(p lease.Pack) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	use, ok := s.copies[p]
	if ok {
		s.freeMemory(p, use)
		s.freeDescriptor(use)
		delete(s.copies, p)
		s.bytes -= p.Size
	}
	return ok
}

// DropAllBut deletes at once every copy that is neither needed nor spared.
func (s *Shelf) DropAllBut(needed []lease.Pack, spared func(lease.Pack) bool) {
	s.mu.Lock()
	surplus := maps.Clone(s.copies)
	s.mu.Unlock()
	for _, p := range needed {
		delete(surplus, p)
	}
	for p := range surplus {
		if !spared(p) {
			s.dropNow(p)
		}
	}
}

// AwaitWrites returns once every Write and Drop that had begun has ended.
func (s *Shelf) AwaitWrites(ctx context.Context) error {
	s.mu.Lock()
	writes := slices.Clone(s.writes)
	s.mu.Unlock()
	for _, ended := range writes {
		select {
		case <-ended:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

func (s *Shelf) beginWrite() (end func()) {
	ended := make(chan struct{})
	s.mu.Lock()
	defer s.mu.Unlock()
	s.writes = append(s.writes, ended)
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.writes = slices.DeleteFunc(s.writes, func(other chan struct{}) bool { return other == ended })
		close(ended)
	}
}

// Keep spares the copies of packs for d, unless the budget needs their room.
func (s *Shelf) Keep(packs []lease.Pack, d time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	until := s.clock.Now() + d
	for _, p := range packs {
		if use, ok := s.copies[p]; ok {
			use.keepUntil = max(use.keepUntil, until)
		}
	}
}

// Tidy drops copies that have not been needed for a while, then whatever else
// the budget or the disk demands: unneeded ones first, then the least recently read. It also does what was put off.
func (s *Shelf) Tidy(needed []lease.Pack) {
	s.Keep(needed, linger)
	s.measureRoom()
	for _, p := range s.surplus(needed) {
		s.dropNow(p)
	}
	s.writeDue()
	s.closeIdle()
}

func (s *Shelf) surplus(needed []lease.Pack) []lease.Pack {
	s.mu.Lock()
	defer s.mu.Unlock()
	var surplus []lease.Pack
	now, excess := s.clock.Now(), s.bytes-s.limits.evictAbove
	for p, use := range s.copies {
		if use.keepUntil < now {
			surplus, excess = append(surplus, p), excess-p.Size
		}
	}
	if excess <= 0 {
		return surplus
	}
	rank := map[lease.Pack]int{}
	for _, p := range needed {
		rank[p] = 1
	}
	for _, p := range slices.SortedFunc(maps.Keys(s.copies), func(a, b lease.Pack) int {
		return cmp.Or(rank[a]-rank[b], cmp.Compare(s.copies[a].read, s.copies[b].read), cmp.Compare(a.Sum, b.Sum))
	}) {
		if excess > 0 && s.copies[p].keepUntil >= now {
			surplus, excess = append(surplus, p), excess-p.Size
		}
	}
	return surplus
}
