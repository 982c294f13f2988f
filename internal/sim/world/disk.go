package world

import (
	"bytes"
	"io"
	"io/fs"
	"path"
	"sync"
	"syscall"

	"sluice.dev/sluice/internal/engine/shelf"
)

// Disk is one host's files.
type Disk struct {
	mu    sync.Mutex
	files map[string][]byte
	full  bool
	// flushed is how many bytes it has been asked to write out.
	flushed int64
}

// NewDisk returns an empty disk.
func NewDisk() *Disk { return &Disk{files: map[string][]byte{}} }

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

// Bytes is the size of all files.
func (d *Disk) Bytes() (sum int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, data := range d.files {
		sum += int64(len(data))
	}
	return sum
}

// Mentions reports whether any file has some text in it.
func (d *Disk) Mentions(text string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, data := range d.files {
		if bytes.Contains(data, []byte(text)) {
			return true
		}
	}
	return false
}

// Corrupt changes a byte of every file, or cuts it short there.
func (d *Disk) Corrupt(position int, cut bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for name, data := range d.files {
		if len(data) == 0 {
			continue
		}
		data = bytes.Clone(data)
		data[position%len(data)]++
		if cut {
			data = data[:position%len(data)]
		}
		d.files[name] = data
	}
}

// Dir returns one node's directory.
func (d *Disk) Dir(name string) shelf.Disk { return dir{d, name} }

type dir struct {
	*Disk
	name string
}

type file struct{ *bytes.Reader }

func (file) Close() error { return nil }

func (d dir) Open(name string) (shelf.File, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	data, ok := d.files[path.Join(d.name, name)]
	if !ok {
		return nil, fs.ErrNotExist
	}
	return file{bytes.NewReader(data)}, nil
}

func (d dir) Write(name string, fill func(io.Writer) error) error {
	var data bytes.Buffer
	err := fill(&data)
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.full {
		return syscall.ENOSPC
	}
	d.files[path.Join(d.name, name)] = data.Bytes()
	return err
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
