package celldb

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"slices"
	"sync"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/vfs"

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
	written  bool
	moved    int64 // bytes read and written
	err      error // the first failure to read base
}

// ReadAt reads within one page, as SQLite does.
func (o *overlay) ReadAt(p []byte, offset int64) (int, error) {
	if offset >= o.size {
		return 0, io.EOF
	}
	o.moved += int64(len(p))
	within := offset % o.pageSize
	if page, ok := o.pages[offset-within]; ok && within+int64(len(p)) <= o.pageSize {
		return copy(p, page[within:]), nil
	}
	return len(p), o.readBase(p, offset)
}

// readBase fills p with what shows of base, and zeros after it.
func (o *overlay) readBase(p []byte, offset int64) error {
	shown := max(min(int64(len(p)), o.keep-offset), 0)
	clear(p[shown:])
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

// header returns the file's header, for changing in place.
func (o *overlay) header() (*header, error) {
	if _, ok := o.pages[0]; !ok {
		page := make([]byte, o.pageSize)
		if err := o.readBase(page, 0); err != nil {
			return nil, err
		}
		if _, err := o.WriteAt(page, 0); err != nil {
			return nil, err
		}
	}
	return (*header)(o.pages[0]), nil
}

// patch returns the bytes in which the file differs from its base.
func (o *overlay) patch() (patch.Patch, error) {
	p := patch.Patch{Keep: o.keep, Size: o.size}
	before := make([]byte, o.pageSize)
	for _, offset := range slices.Sorted(maps.Keys(o.pages)) {
		if err := o.readBase(before, offset); err != nil {
			return p, err
		}
		p.Extents = patch.Diff(p.Extents, offset, before, o.pages[offset])
	}
	return p, nil
}

// writeTo streams the whole file.
func (o *overlay) writeTo(w io.Writer) error {
	chunk := make([]byte, min(o.size, 1<<20))
	for offset := int64(0); offset < o.size; offset += int64(len(chunk)) {
		chunk = chunk[:min(int64(len(chunk)), o.size-offset)]
		if err := o.readBase(chunk, offset); err != nil {
			return err
		}
		for at := int64(0); at < int64(len(chunk)); at += o.pageSize {
			copy(chunk[at:], o.pages[offset+at])
		}
		if _, err := w.Write(chunk); err != nil {
			return err
		}
	}
	return nil
}

// preload returns an overlay that has a copy of image over an empty base.
func preload(image []byte, maxBytes int64) *overlay {
	o := &overlay{size: int64(len(image)), pageSize: pageSize, pages: map[int64][]byte{}, maxBytes: maxBytes}
	for at := 0; at < len(image); at += pageSize {
		o.pages[int64(at)] = bytes.Clone(image[at : at+pageSize])
	}
	return o
}

// file is the one file of a connection. Sessions swap what it shows.
type file struct{ *overlay }

func (*file) Close() error                     { return nil }
func (*file) Sync(vfs.SyncFlag) error          { return nil }
func (*file) Lock(vfs.LockLevel) error         { return nil }
func (*file) Unlock(vfs.LockLevel) error       { return nil }
func (*file) CheckReservedLock() (bool, error) { return false, nil }
func (*file) SectorSize() int                  { return 512 }

func (*file) DeviceCharacteristics() vfs.DeviceCharacteristic {
	return vfs.IOCAP_POWERSAFE_OVERWRITE | vfs.IOCAP_SAFE_APPEND | vfs.IOCAP_SEQUENTIAL
}

const vfsName = "sluice"

// fileSystem lets SQLite open each offered file once, and nothing else.
type fileSystem struct{ offered sync.Map }

var files = sync.OnceValue(func() *fileSystem {
	fs := new(fileSystem)
	vfs.Register(vfsName, fs)
	return fs
})

func (fs *fileSystem) Open(name string, flags vfs.OpenFlag) (vfs.File, vfs.OpenFlag, error) {
	offered, _ := fs.offered.LoadAndDelete(name)
	if f, ok := offered.(*file); ok {
		return f, flags, nil
	}
	return nil, flags, errors.New("a cell has no other files")
}

func (*fileSystem) Delete(string, bool) error                   { return nil }
func (*fileSystem) Access(string, vfs.AccessFlag) (bool, error) { return false, nil }
func (*fileSystem) FullPathname(name string) (string, error)    { return name, nil }
