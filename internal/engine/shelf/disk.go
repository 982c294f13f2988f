package shelf

import (
	"os"
	"path/filepath"
	"syscall"

	"sluice.dev/sluice/internal/base/sparse"
)

// Disk is one node's directory.
type Disk interface {
	Open(name string) (sparse.File, error)
	// Create is Open that makes the file if it is missing.
	Create(name string) (sparse.File, error)
	Rename(from, to string) error
	// Link shares a file of the node whose directory is dir.
	Link(dir, name string) error
	Remove(name string) error
	// StartFlush is a hint to write out part of a file. It neither waits for the writes nor minds if they fail.
	StartFlush(name string, offset, length int64)
	Room() Room
}

// Room is a disk's size and free space in bytes. It is zero if they are unknown.
type Room struct{ Capacity, Free int64 }

// Dir is a Disk in a node's directory. Nothing in it is synced: it is a cache, and every read is verified.
type Dir string

func (d Dir) path(name string) string { return filepath.Join(string(d), name) }

// Open implements Disk.
func (d Dir) Open(name string) (sparse.File, error) { return sparse.Open(d.path(name)) }

// Create implements Disk.
func (d Dir) Create(name string) (sparse.File, error) { return sparse.Create(d.path(name)) }

// Room implements Disk.
func (d Dir) Room() Room {
	var fs syscall.Statfs_t
	if syscall.Statfs(string(d), &fs) != nil {
		return Room{}
	}
	return Room{Capacity: int64(fs.Blocks * uint64(fs.Bsize)), Free: int64(fs.Bavail * uint64(fs.Bsize))}
}

// Rename implements Disk.
func (d Dir) Rename(from, to string) error { return os.Rename(d.path(from), d.path(to)) }

// Link implements Disk.
func (d Dir) Link(dir, name string) error { return os.Link(Dir(dir).path(name), d.path(name)) }

// Remove implements Disk.
func (d Dir) Remove(name string) error { return os.Remove(d.path(name)) }
