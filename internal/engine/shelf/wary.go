package shelf

import (
	"errors"

	"sluice.dev/sluice/internal/protocol/lease"
)

// OpenWarily is Open for a reader that must not wait long. It and each read fail with ErrHung if the disk does not answer.
func (s *Shelf) OpenWarily(p lease.Pack) (File, error) {
	opened := make(chan File, 1)
	err := s.read(func() error {
		file, err := s.Open(p)
		opened <- file
		return err
	})
	if err != nil {
		go func() {
			if file := <-opened; file != nil {
				_ = file.Close() // Nothing was written.
			}
		}()
		return nil, err
	}
	return waryFile{s, <-opened}, nil
}

// read runs a call that reads the disk, and leaves it behind if it hangs.
func (s *Shelf) read(call func() error) error {
	return s.start(&s.hungReads, func() {}, func(func()) error { return call() }).await()
}

type waryFile struct {
	shelf *Shelf
	file  File
}

func (f waryFile) ReadAt(p []byte, offset int64) (int, error) {
	data, count := make([]byte, len(p)), make(chan int, 1) // A read that is left behind must not write to p.
	err := f.shelf.read(func() error {
		n, err := f.file.ReadAt(data, offset)
		count <- n
		return err
	})
	if errors.Is(err, ErrHung) {
		return 0, err
	}
	return copy(p, data[:<-count]), err
}

func (f waryFile) Close() error { return f.shelf.read(f.file.Close) }
