package shelf

import (
	"bytes"
	"io"
	"io/fs"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/protocol/lease"
)

// Opening a file costs more than reading a small cell from it, so some packs stay open while they are in use.
const (
	maxDescriptors = 2048
	closeAfter     = 30 * time.Second
)

// sharedFile stays open until the shelf and every reader have closed it.
type sharedFile struct {
	File
	users atomic.Int32
}

func (f *sharedFile) Close() error {
	if f.users.Add(-1) == 0 {
		return f.File.Close()
	}
	return nil
}

type memoryFile struct{ *bytes.Reader }

func (memoryFile) Close() error { return nil }

// Open opens the copy of p, which must be closed exactly once. One that cannot be opened is dropped.
func (s *Shelf) Open(p lease.Pack) (File, error) {
	if file, err := s.reuse(p); file != nil || err != nil {
		return file, err
	}
	file, err := s.disk.Open(p.FileName())
	if err != nil {
		s.Drop(p)
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	use := s.copies[p]
	if use == nil || use.file != nil || s.descriptors == maxDescriptors {
		return file, nil
	}
	use.file = &sharedFile{File: file}
	use.file.users.Store(2)
	s.descriptors++
	return use.file, nil
}

// Read returns some bytes of the copy of p. It fails with fs.ErrNotExist if there is none, and with ErrHung while the disk does not answer.
func (s *Shelf) Read(p lease.Pack, offset, length int64) ([]byte, error) {
	switch {
	case !s.Has(p):
		return nil, fs.ErrNotExist
	case s.hungReads.Load() > 0:
		return nil, ErrHung
	}
	data := make([]byte, length)
	err := s.read(func() error {
		file, err := s.Open(p)
		if err != nil {
			return fs.ErrNotExist
		}
		defer file.Close()
		_, err = io.ReadFull(io.NewSectionReader(file, offset, length), data)
		return err
	})
	if err != nil {
		return nil, err
	}
	return data, nil
}

// reuse returns the copy of p if that takes no call to the disk, and otherwise nil.
func (s *Shelf) reuse(p lease.Pack) (File, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	use := s.copies[p]
	if use == nil {
		return nil, fs.ErrNotExist
	}
	use.read = s.clock.Now()
	switch {
	case use.data != nil:
		return memoryFile{bytes.NewReader(use.data)}, nil
	case use.file != nil:
		use.file.users.Add(1)
		return use.file, nil
	}
	return nil, nil
}

func (s *Shelf) closeIdle() {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.clock.Now()
	for _, use := range s.copies {
		if now-use.read > closeAfter {
			s.freeDescriptor(use)
		}
	}
}

// freeDescriptor needs mu. A file is unlinked only afterwards, so closing it here frees no blocks and is quick.
func (s *Shelf) freeDescriptor(use *usage) {
	if use.file != nil {
		_ = use.file.Close() // Nothing was written.
		use.file = nil
		s.descriptors--
	}
}
