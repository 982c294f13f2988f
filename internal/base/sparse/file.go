package sparse

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"

	"sluice.dev/sluice/internal/base/direct"
)

// File is an open file that may have holes. They read as zeros, and take no room.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Punch makes a hole of some whole pages. Not every file system can.
	Punch(Span) error
	// Pages returns those that are no holes, up to a size. A file system that cannot tell names them all.
	Pages(size int64) (Pages, error)
}

// Open opens a file that exists, for reading and writing.
func Open(path string) (File, error) { return open(path, 0) }

// Create is Open that makes the file and its directory if they are missing. Only their owner may read them.
func Create(path string) (File, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	return open(path, os.O_CREATE)
}

func open(path string, flags int) (File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|flags, 0o600)
	if err != nil {
		return nil, err
	}
	direct.NoReadAhead(file)
	return &osFile{File: file}, nil
}

type osFile struct {
	*os.File
	mu    sync.Mutex
	reads run
}

// ReadAt reads ahead in the kernel's place.
func (f *osFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	f.mu.Lock()
	f.reads = f.reads.after(Span{offset, offset + int64(n)})
	ahead := f.reads.ahead()
	f.mu.Unlock()
	if err == nil && ahead.Len() > 0 {
		direct.ReadAhead(f.File, ahead.From, ahead.Len())
	}
	return n, err
}

// ReadCached fills p if that takes no disk, and reports whether it has.
func ReadCached(file File, p []byte, offset int64) bool {
	f, ok := file.(*osFile)
	return ok && direct.ReadCached(f.File, p, offset)
}

func (f *osFile) Pages(size int64) (pages Pages, err error) {
	for s := (Span{}); s.To < size; {
		if s.From, err = f.Seek(s.To, unix.SEEK_DATA); err == nil {
			s.To, err = f.Seek(s.From, unix.SEEK_HOLE)
		}
		if errors.Is(err, unix.ENXIO) { // No data follows.
			break
		} else if err != nil {
			return pages, err
		}
		if s.To < size {
			pages.Add(Span{s.From, s.To / PageSize * PageSize}) // The file may have been cut short within a page.
		} else {
			pages.Add(Span{s.From, size})
		}
	}
	return pages, nil
}
