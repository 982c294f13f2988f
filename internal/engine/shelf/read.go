package shelf

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/base/sparse"
	"sluice.dev/sluice/internal/protocol/lease"
)

// Opening a file costs more than reading a small cell from it, so some packs stay open while they are in use.
const (
	maxDescriptors = 2048
	closeAfter     = 30 * time.Second
)

// ErrUnsound means that pages did not have what the shelf thought: they are damaged, or a node that shares the file has evicted them.
var ErrUnsound = errors.New("the local copy is unsound")

// sharedFile stays open until the shelf and every user have closed it.
type sharedFile struct {
	sparse.File
	users atomic.Int32
}

func (f *sharedFile) Close() error {
	if f.users.Add(-1) == 0 {
		return f.File.Close()
	}
	return nil
}

// keptFile returns a copy's file if the shelf has kept it open, or nil. The caller closes it.
func (s *Shelf) keptFile(c *local) *sharedFile {
	s.mu.Lock()
	defer s.mu.Unlock()
	c.opened = s.clock.Now()
	if c.file != nil {
		c.file.users.Add(1)
	}
	return c.file
}

// withFile calls use with a copy's file. If the shelf has not kept that open, it calls open.
func (s *Shelf) withFile(c *local, open func(name string) (sparse.File, error), use func(sparse.File) error) error {
	file := s.keptFile(c)
	if file == nil {
		opened, err := open(c.pack.FileName())
		if err != nil {
			return err
		}
		file = &sharedFile{File: opened}
		file.users.Add(1)
		s.locked(func() {
			if s.copies[c.pack] == c && c.file == nil && s.descriptors < maxDescriptors {
				file.users.Add(1)
				c.file, s.descriptors = file, s.descriptors+1
			}
		})
	}
	defer file.Close()
	return use(file)
}

// Read returns some bytes of p that verify has accepted. It fails with fs.ErrNotExist if the shelf lacks them, and with ErrHung
// while the disk does not answer. After ErrUnsound the shelf lacks them. A read does not count as a use.
func (s *Shelf) Read(p lease.Pack, span sparse.Span, verify func([]byte) error) ([]byte, error) {
	var c *local
	var listed, shared bool
	var inMemory []byte
	s.locked(func() {
		if c = s.copies[p]; c != nil && 0 <= span.From && span.From <= span.To && span.To <= p.Size {
			listed, shared, inMemory = c.pages.Covers(span), c.shared, c.data
		}
	})
	if !listed && !shared { // Otherwise the other node may have added them.
		return nil, fs.ErrNotExist
	}
	data, err := s.readBytes(c, inMemory, span)
	switch {
	case errors.Is(err, ErrHung):
		return nil, err
	// Safeguard: verifying local files.
	case err == nil && verify(data) == nil:
		if !listed {
			s.locked(func() { s.change(c, func() { c.pages.Add(span) }) })
		}
		return data, nil
	case !listed:
		return nil, fs.ErrNotExist
	case err != nil || inMemory != nil:
		s.Drop(p)
	default:
		s.locked(func() { s.change(c, func() { c.pages.Remove(span) }) })
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return nil, fmt.Errorf("%w at offset %d", ErrUnsound, span.From)
}

func (s *Shelf) readBytes(c *local, inMemory []byte, span sparse.Span) ([]byte, error) {
	if inMemory != nil {
		return slices.Clone(inMemory[span.From:span.To]), nil
	}
	if s.hungReads.Load() > 0 {
		return nil, ErrHung
	}
	data := make([]byte, span.Len())
	if s.readCached(c, data, span.From) {
		return data, nil
	}
	return data, s.start(&s.hungReads, func() {}, func(func()) error {
		return s.withFile(c, s.disk.Open, func(file sparse.File) error {
			_, err := io.ReadFull(io.NewSectionReader(file, span.From, span.Len()), data)
			return err
		})
	}).await()
}

// readCached reads what the kernel has in memory. That cannot hang, so it needs no errand.
func (s *Shelf) readCached(c *local, data []byte, offset int64) bool {
	file := s.keptFile(c)
	if file == nil {
		return false
	}
	defer file.Close()
	return sparse.ReadCached(file.File, data, offset)
}

// Use says that some bytes of p are in use, so that their pages outlast those which are not.
func (s *Shelf) Use(p lease.Pack, span sparse.Span) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c := s.copies[p]; c != nil {
		c.spare(span, turnsIfUsed)
	}
}

func (s *Shelf) closeIdle() {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.clock.Now()
	for c := range s.each() {
		if now-c.opened > closeAfter {
			s.freeDescriptor(c)
		}
	}
}

// freeDescriptor needs mu. A file is unlinked only afterwards, so closing it here frees no blocks and is quick.
func (s *Shelf) freeDescriptor(c *local) {
	if c.file != nil {
		_ = c.file.Close() // A write that is lost is found by its reader.
		c.file = nil
		s.descriptors--
	}
}
