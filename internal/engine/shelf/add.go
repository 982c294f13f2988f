package shelf

import (
	"errors"
	"io/fs"
	"time"

	"sluice.dev/sluice/internal/base/sparse"
	"sluice.dev/sluice/internal/protocol/lease"
)

const (
	// Up to maxUnwritten bytes wait in memory. A whole pack does so for writeDelay, and then each Tidy writes a few.
	maxUnwritten  = 8 << 20
	writeDelay    = time.Second
	writesPerTidy = 16
	scansPerTidy  = 64
)

var errErased = errors.New("a purge has come between the read of a pack and its copy")

// Ticket is taken before bytes of a pack are asked for, and is shown when they are added. A purge in between may have erased that pack.
type Ticket uint64

// Ticket returns one that is good until the next DropAllBut.
func (s *Shelf) Ticket() Ticket {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.ticket
}

// Add writes whole pages of p from an offset on, and evicts others if it must. It fails with ErrNoRoom if the disk is full, broken or hung.
func (s *Shelf) Add(t Ticket, p lease.Pack, offset int64, data []byte) error {
	err := ErrHung
	if !s.isHung() {
		err = s.startErrand(func(func()) error { return s.add(t, p, offset, data) }).await()
	}
	if err != nil && !errors.Is(err, errErased) {
		return errors.Join(ErrNoRoom, err)
	}
	return err
}

// AddLater is Add for pages that were fetched for a read. It returns at once, and does nothing if the disk is behind.
func (s *Shelf) AddLater(t Ticket, p lease.Pack, offset int64, data []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	size := int64(len(data))
	if t != s.ticket || s.hasRoom(size) && s.holdInMemory(p, data) || s.unwritten > 2*maxUnwritten {
		return
	}
	s.unwritten += size
	go func() {
		_ = s.Add(t, p, offset, data) // The store has the pages.
		s.locked(func() {
			s.unwritten -= size
			if c := s.copies[p]; c != nil {
				c.spare(sparse.Span{From: offset, To: offset + size}, turnsIfRead)
			}
		})
	}()
}

func (s *Shelf) add(t Ticket, p lease.Pack, offset int64, data []byte) error {
	span := sparse.Span{From: offset, To: offset + int64(len(data))}
	if err := s.reserve(span.Len()); err != nil {
		return err
	}
	defer s.release(span.Len())
	var c *local
	s.locked(func() {
		if s.copies[p] != nil || t == s.ticket {
			c = s.enter(p)
		}
	})
	if c == nil {
		return errErased
	}
	return s.write(c, span, data)
}

// write puts pages in a copy's file. The caller has begun a write, and has room for them.
func (s *Shelf) write(c *local, span sparse.Span, data []byte) error {
	err := s.withFile(c, s.disk.Create, func(file sparse.File) error {
		_, err := file.WriteAt(data, span.From)
		return err
	})
	var unwanted bool
	s.locked(func() {
		if err == nil {
			s.change(c, func() { c.pages.Add(span) })
			c.spare(span, turnsIfNew)
			c.keepUntil = max(c.keepUntil, s.clock.Now()+linger)
		} else if c.pages.Empty() || c.data != nil {
			s.forget(c)
		}
		unwanted = s.copies[c.pack] == nil
	})
	// Safeguard: a purge that overtakes the making of a file.
	if unwanted {
		_ = s.disk.Remove(c.pack.FileName()) // It may not exist.
	}
	return err
}

// PutLater is Put for when requests are waiting: creating a file takes longer than all else in taking a range.
// The copy can be read at once, but not linked until Tidy has written it.
func (s *Shelf) PutLater(p lease.Pack, data []byte) {
	var held bool
	if s.locked(func() { held = s.holdInMemory(p, data) }); !held && s.Lacks(p) > 0 {
		s.Put(p, data)
	}
}

// holdInMemory reports whether data is all of a new copy, and may wait to be written. It needs mu.
func (s *Shelf) holdInMemory(p lease.Pack, data []byte) bool {
	if int64(len(data)) != p.Size || s.copies[p] != nil || s.unwritten+p.Size > maxUnwritten {
		return false
	}
	c := s.enter(p)
	s.change(c, func() { c.pages.Add(whole(p)) })
	c.data, c.writeAt, s.unwritten = data, s.clock.Now()+writeDelay, s.unwritten+p.Size
	return true
}

func (s *Shelf) freeMemory(c *local) {
	if c.data != nil {
		c.data, s.unwritten = nil, s.unwritten-c.pack.Size
	}
}

func (s *Shelf) writeDue() {
	now := s.clock.Now()
	for _, c := range s.first(writesPerTidy, func(c *local) bool { return c.data != nil && c.writeAt <= now }) {
		var data []byte
		end := s.beginWrite()
		if s.locked(func() { data = c.data }); data != nil {
			_ = s.write(c, whole(c.pack), data) // After a failure the copy is gone.
		}
		s.locked(func() { s.freeMemory(c) })
		end()
	}
}

// first returns up to so many copies that are due for something. due is called with mu.
func (s *Shelf) first(most int, due func(*local) bool) (found []*local) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for c := range s.each() {
		if len(found) < most && due(c) {
			found = append(found, c)
		}
	}
	return found
}

// Link adds p by sharing the copy in another node's directory, and reports whether there is a copy now.
func (s *Shelf) Link(dir string, p lease.Pack) bool {
	var has bool
	s.locked(func() {
		if c := s.copies[p]; c != nil {
			has, c.unsure = true, c.shared
		}
	})
	if !has && dir != "" && !s.isHung() {
		_ = s.startErrand(func(func()) error { return s.link(dir, p) }).await() // Has shows the outcome.
	}
	return s.Has(p)
}

func (s *Shelf) link(dir string, p lease.Pack) error {
	if err := s.disk.Link(dir, p.FileName()); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	pages := s.scan(p)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.copies[p] == nil {
		c := s.enter(p)
		s.change(c, func() { c.pages, c.standing, c.shared = pages, borrowed, true })
	}
	return nil
}

// scan asks the file which pages it has. One that cannot be asked has none.
func (s *Shelf) scan(p lease.Pack) (pages sparse.Pages) {
	if file, err := s.disk.Open(p.FileName()); err == nil {
		defer file.Close()
		pages, _ = file.Pages(p.Size)
	}
	return pages
}

// rescan finds out what the other node did to some linked files before it handed their ranges over.
func (s *Shelf) rescan() {
	for _, c := range s.first(scansPerTidy, func(c *local) bool { return c.unsure && c.standing == needed }) {
		pages := s.scan(c.pack)
		s.locked(func() { s.change(c, func() { c.pages, c.unsure = pages, false }) })
	}
}
