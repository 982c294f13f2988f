// Package spool has the scratch files in which a node works on whole cells: for exports, imports, backups, restores and shrinking.
//
// A spool is a nameless file on the node's disk. The pieces of it that a full disk does not take stay in memory, and beyond
// a few of them go to the store. So a full disk makes such work slower, and does not stop it.
// Each page on the disk has a checksum in memory, so damage there fails the work and reaches no cell or copy.
package spool

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"sync"
	"syscall"

	"sluice.dev/sluice/internal/base/record"
)

// pieceBytes is the unit in which a spool leaves the disk.
const pieceBytes = 1 << 20

// Local is a file on the node's disk.
type Local interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Truncate(size int64) error
}

// Overflow says where a spool keeps what its disk does not take.
type Overflow struct {
	// Store is the fleet's, and Node has an open log in it.
	Store record.Store
	Node  string
	// MemoryBytes is how much each spool may keep in memory. Two pieces always may be.
	MemoryBytes int64
}

// File is a spool. It is safe for concurrent use.
type File struct {
	mu sync.Mutex
	// local has every piece that spilled lacks.
	local   checked
	spilled *spill
	size    int64
}

// CreateIn makes a nameless file in a directory.
func CreateIn(dir string) (Local, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil { // It is only a cache, and may have been removed.
		return nil, err
	}
	file, err := os.CreateTemp(dir, "spool")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// New returns an empty spool over the file that create makes. It lasts until ctx ends.
func New(ctx context.Context, create func() (Local, error), overflow Overflow) (*File, error) {
	local, err := create()
	if isFull(err) {
		local = noRoom{}
	} else if err != nil {
		return nil, err
	}
	f := &File{local: checked{local: local}, spilled: &spill{ctx: ctx, Overflow: overflow}}
	context.AfterFunc(ctx, func() {
		_ = local.Close() // Nothing in it is needed any more.
		f.mu.Lock()
		defer f.mu.Unlock()
		f.spilled.discard()
	})
	return f, nil
}

func isFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// noRoom stands in for a file that the disk had no room to make.
type noRoom struct{}

func (noRoom) ReadAt([]byte, int64) (int, error)  { return 0, io.EOF }
func (noRoom) WriteAt([]byte, int64) (int, error) { return 0, syscall.ENOSPC }
func (noRoom) Truncate(int64) error               { return nil }
func (noRoom) Close() error                       { return nil }

// eachPiece calls do with each part of data that lies in one piece, and returns how many bytes it has succeeded for.
func (f *File) eachPiece(data []byte, offset int64, do func(part []byte, at int64) error) (done int, _ error) {
	for done < len(data) {
		if err := context.Cause(f.spilled.ctx); err != nil {
			return done, err
		}
		at := offset + int64(done)
		part := data[done:min(len(data), done+int(pieceBytes-at%pieceBytes))]
		if err := do(part, at); err != nil {
			return done, err
		}
		done += len(part)
	}
	return done, nil
}

// ReadAt implements io.ReaderAt.
func (f *File) ReadAt(p []byte, offset int64) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	n, err := f.eachPiece(p[:min(int64(len(p)), max(f.size-offset, 0))], offset, f.readPart)
	if err == nil && n < len(p) {
		err = io.EOF
	}
	return n, err
}

func (f *File) readPart(part []byte, at int64) error {
	if f.spilled.has(at / pieceBytes) {
		return f.spilled.read(part, at)
	}
	from, to := pagesAround(at, len(part))
	if to-from == int64(len(part)) {
		return f.local.read(part, at)
	}
	pages := make([]byte, to-from)
	err := f.local.read(pages, from)
	copy(part, pages[at-from:])
	return err
}

// WriteAt implements io.WriterAt.
func (f *File) WriteAt(p []byte, offset int64) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.eachPiece(p, offset, f.writePart)
}

// Write appends to the spool.
func (f *File) Write(p []byte) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.eachPiece(p, f.size, f.writePart)
}

func (f *File) writePart(part []byte, at int64) error {
	f.size = max(f.size, at+int64(len(part)))
	if f.spilled.has(at / pieceBytes) {
		return f.spilled.write(part, at)
	}
	pages, from, err := f.local.widen(part, at)
	if err != nil {
		return err
	}
	// Safeguard: a spool that outgrows its disk.
	if err := f.local.write(pages, from); !isFull(err) {
		return err
	}
	return f.spillWith(pages, from)
}

// spillWith takes a piece off the disk, with the pages of it that the disk had no room for.
func (f *File) spillWith(pages []byte, at int64) error {
	piece, start := make([]byte, pieceBytes), at%pieceBytes
	end := start + int64(copy(piece[start:], pages))
	if err := cmp.Or(f.local.read(piece[:start], at-start), f.local.read(piece[end:], at-start+end)); err != nil {
		return err
	}
	return f.spilled.add(at/pieceBytes, piece)
}

// Truncate sets the spool's size. What it adds is zeros.
func (f *File) Truncate(size int64) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if size >= f.size {
		f.size = size
		return nil
	}
	_, end := pagesAround(size, 0)
	if size < end {
		if err := f.writePart(make([]byte, end-size), size); err != nil {
			return err
		}
	}
	f.size = size
	return errors.Join(f.local.cut(end), f.spilled.cut(size))
}
