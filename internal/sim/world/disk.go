package world

import (
	"bytes"
	"io/fs"
	"path"
	"sync"
	"syscall"

	"sluice.dev/sluice/internal/base/sparse"
	"sluice.dev/sluice/internal/engine/shelf"
)

// Disk is one host's files.
type Disk struct {
	mu    sync.Mutex
	files map[string]*inode
	full  bool
	// flushed is how many bytes it has been asked to write out.
	flushed int64
}

// NewDisk returns an empty disk.
func NewDisk() *Disk { return &Disk{files: map[string]*inode{}} }

// SetFull makes writes fail, or succeed again.
func (d *Disk) SetFull(full bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.full = full
}

// Flushed returns how many bytes the disk has been asked to write out.
func (d *Disk) Flushed() int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.flushed
}

// Wipe deletes every file.
func (d *Disk) Wipe() {
	d.mu.Lock()
	defer d.mu.Unlock()
	clear(d.files)
}

// Bytes is the size of all files, without their holes.
func (d *Disk) Bytes() (sum int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, f := range d.files {
		sum += f.bytes()
	}
	return sum
}

// Mentions reports whether any file has some text in it.
func (d *Disk) Mentions(text string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, f := range d.files {
		if bytes.Contains(f.data, []byte(text)) {
			return true
		}
	}
	return false
}

// Corrupt changes a byte of every file, or cuts it short there.
func (d *Disk) Corrupt(position int, cut bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	done := map[*inode]bool{}
	for _, f := range d.files {
		if len(f.data) == 0 || done[f] {
			continue
		}
		at, size := int64(position%len(f.data)), int64(len(f.data))
		f.data[at]++
		if done[f] = true; cut {
			f.data = f.data[:at]
			f.pages.Remove(sparse.Span{From: sparse.Span{To: at}.Widened(size).To, To: size})
		}
	}
}

// Dir returns one node's directory.
func (d *Disk) Dir(name string) shelf.Disk { return dir{d, name} }

type dir struct {
	*Disk
	name string
}

// inode is a file, which may have several names. Its disk's mu guards it.
type inode struct {
	disk  *Disk
	data  []byte
	pages sparse.Pages
}

func (f *inode) bytes() int64 { return f.pages.Bytes(int64(len(f.data))) }

func (*inode) Close() error { return nil }

func (f *inode) ReadAt(p []byte, offset int64) (int, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	return bytes.NewReader(f.data).ReadAt(p, offset)
}

func (f *inode) WriteAt(p []byte, offset int64) (int, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	if f.disk.full {
		return 0, syscall.ENOSPC
	}
	f.data = append(f.data, make([]byte, max(int(offset)+len(p)-len(f.data), 0))...)
	f.pages.Add(sparse.Span{From: offset, To: offset + int64(len(p))})
	return copy(f.data[offset:], p), nil
}

func (f *inode) Punch(hole sparse.Span) error {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	clear(f.data[min(int(hole.From), len(f.data)):min(int(hole.To), len(f.data))])
	f.pages.Remove(hole)
	return nil
}

func (f *inode) Pages(size int64) (pages sparse.Pages, _ error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	for span := range f.pages.Spans(size) {
		pages.Add(span)
	}
	return pages, nil
}

func (d dir) Open(name string) (sparse.File, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if f := d.files[path.Join(d.name, name)]; f != nil {
		return f, nil
	}
	return nil, fs.ErrNotExist
}

func (d dir) Create(name string) (sparse.File, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if name = path.Join(d.name, name); d.files[name] == nil {
		if d.full {
			return nil, syscall.ENOSPC
		}
		d.files[name] = &inode{disk: d.Disk}
	}
	return d.files[name], nil
}

func (d dir) copy(from, to string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	data, ok := d.files[from]
	if !ok {
		return fs.ErrNotExist
	}
	d.files[path.Join(d.name, to)] = data
	return nil
}

func (d dir) Rename(from, to string) error {
	if err := d.copy(path.Join(d.name, from), to); err != nil {
		return err
	}
	return d.Remove(from)
}

func (d dir) Link(other, name string) error { return d.copy(path.Join(other, name), name) }

func (d dir) Room() shelf.Room {
	const capacity = 1 << 40
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.full {
		return shelf.Room{Capacity: capacity}
	}
	return shelf.Room{Capacity: capacity, Free: capacity}
}

func (d dir) StartFlush(_ string, _, length int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.flushed += length
}

func (d dir) Remove(name string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.files, path.Join(d.name, name))
	return nil
}
