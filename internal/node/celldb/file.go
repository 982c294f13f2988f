package celldb

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"sluice.dev/sluice/internal/engine/patch"
)

// overlay is a database file whose writes stay in memory, on top of a base that never changes.
type overlay struct {
	base     io.ReaderAt
	keep     int64 // how much of base still shows
	size     int64
	pageSize int64
	pages    map[int64][]byte // by offset
	maxBytes int64            // of pages
	spare    *sparePages      // may be nil
	memory   memoryWatch
	written  bool
	moved    int64 // bytes read and written
	err      error // the first failure to read base
	// While watched is set, altered notes whether any write changes a byte.
	watched, altered bool
}

// ReadAt may span pages: a connection first reads a file in the page size of the one before.
func (o *overlay) ReadAt(p []byte, offset int64) (int, error) {
	o.moved += int64(len(p))
	read := 0
	for read < len(p) {
		at := offset + int64(read)
		if at >= o.size {
			return read, io.EOF
		}
		within := at % o.pageSize
		part := p[read : int64(read)+min(int64(len(p)-read), o.pageSize-within, o.size-at)]
		if page, ok := o.pages[at-within]; ok {
			copy(part, page[within:])
		} else if err := o.readBase(part, at); err != nil {
			return read, err
		}
		read += len(part)
	}
	return read, nil
}

// readBase fills p with what shows of base, and zeros after it.
func (o *overlay) readBase(p []byte, offset int64) error {
	shown := max(min(int64(len(p)), o.keep-offset), 0)
	clear(p[shown:])
	if shown > 0 && o.err == nil {
		o.err = o.memory.note(shown)
	}
	if shown > 0 && o.err == nil {
		if n, err := o.base.ReadAt(p[:shown], offset); int64(n) < shown {
			o.err = errors.Join(errors.New("the cell could not be read"), err)
		}
	}
	return o.err
}

func (o *overlay) WriteAt(p []byte, offset int64) (int, error) {
	if int64(len(p)) != o.pageSize || offset%o.pageSize != 0 {
		return 0, sqlite3.IOERR_WRITE
	}
	page, ok := o.pages[offset]
	if !ok && int64(len(o.pages))*o.pageSize >= o.maxBytes {
		return 0, sqlite3.FULL
	}
	if !ok {
		page = o.spare.take()
	}
	if o.watched && !o.altered {
		if !ok {
			page = slices.Grow(page, len(p))[:len(p)]
			_ = o.readBase(page, offset) // A failure stays in err, and ends the session.
		}
		o.altered = !bytes.Equal(page, p)
	}
	if o.pages == nil {
		o.pages = map[int64][]byte{}
	}
	o.pages[offset] = append(page[:0], p...)
	o.size = max(o.size, offset+o.pageSize)
	o.moved += o.pageSize
	o.written = true
	return len(p), nil
}

func (o *overlay) Truncate(size int64) error {
	maps.DeleteFunc(o.pages, func(offset int64, _ []byte) bool { return offset >= size })
	o.size, o.keep, o.written = size, min(o.keep, size), true
	return nil
}

func (o *overlay) Size() (int64, error) { return o.size, nil }

func (o *overlay) reader() *io.SectionReader { return io.NewSectionReader(o, 0, o.size) }

// patch returns the bytes in which the file differs from its base, with zeros in the pages at the offsets in freed.
func (o *overlay) patch(freed []int64) (patch.Patch, error) {
	p := patch.Patch{Keep: o.keep, Size: o.size}
	before := slices.Grow(o.spare.take(), int(o.pageSize))[:o.pageSize]
	defer o.spare.put(before)
	offsets := slices.AppendSeq(slices.Grow(freed, len(o.pages)), maps.Keys(o.pages))
	slices.Sort(offsets)
	for _, offset := range offsets {
		page, written := o.pages[offset]
		if !written {
			p.Extents = patch.Clear(p.Extents, offset, o.pageSize)
			continue
		}
		if err := o.readBase(before, offset); err != nil {
			return p, err
		}
		p.Extents = patch.Diff(p.Extents, offset, before, page)
	}
	return p, nil
}

// sparePages are buffers that one connection's transactions pass on to each other. Whoever takes one overwrites all of it.
type sparePages [][]byte

// take returns an empty buffer, or nil.
func (s *sparePages) take() (page []byte) {
	if s != nil && len(*s) > 0 {
		last := len(*s) - 1
		page, *s = (*s)[last], (*s)[:last]
	}
	return page[:0]
}

func (s *sparePages) put(page []byte) {
	const most = 16
	if s != nil && len(*s) < most && cap(page) == pageSize {
		*s = append(*s, page)
	}
}

// recycle gives up all pages but the first, which has the header. The file must not be read again.
func (o *overlay) recycle() {
	for offset, page := range o.pages {
		if offset != 0 {
			o.spare.put(page)
			delete(o.pages, offset)
		}
	}
}

// preload returns an overlay that has a copy of image over an empty base.
func preload(image []byte, maxBytes int64) *overlay {
	o := &overlay{size: int64(len(image)), pageSize: pageSize, pages: map[int64][]byte{}, maxBytes: maxBytes}
	for at := 0; at < len(image); at += pageSize {
		o.pages[int64(at)] = bytes.Clone(image[at : at+pageSize])
	}
	return o
}
