package warm

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"sluice.dev/sluice/internal/base/atomicfile"
	"sluice.dev/sluice/internal/base/sparse"
)

// Disk has a directory for each fleet.
type Disk interface {
	// Path is where a node finds a fleet's directory.
	Path(fleetID string) string
	// Fleets returns the IDs of those that have a directory.
	Fleets() ([]string, error)
	// List describes each file, by its name.
	List(fleetID string) (map[string]File, error)
	Open(fleetID, name string) (sparse.File, error)
	// Create is Open that makes the file if it is missing.
	Create(fleetID, name string) (sparse.File, error)
	// Remove deletes files so that a power cut does not bring them back, and then the directory if it is empty.
	Remove(fleetID string, names []string) error
	// Free is the free space in bytes.
	Free() int64
}

// File has the length of a file, and how much of that is no hole.
type File struct{ Size, Bytes int64 }

// Dir is a Disk in a directory, which need not exist yet.
type Dir string

// Path implements Disk.
func (d Dir) Path(fleetID string) string { return filepath.Join(string(d), fleetID) }

func unlessMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// Fleets implements Disk.
func (d Dir) Fleets() (ids []string, _ error) {
	entries, err := os.ReadDir(string(d))
	for _, entry := range entries {
		if entry.IsDir() {
			ids = append(ids, entry.Name())
		}
	}
	return ids, unlessMissing(err)
}

// List implements Disk.
func (d Dir) List(fleetID string) (map[string]File, error) {
	entries, err := os.ReadDir(d.Path(fleetID))
	listed := make(map[string]File, len(entries))
	for _, entry := range entries {
		var stat syscall.Stat_t
		_ = syscall.Lstat(filepath.Join(d.Path(fleetID), entry.Name()), &stat) // It is listed even if its size is unknown, so that it can be erased.
		listed[entry.Name()] = File{stat.Size, min(stat.Size, stat.Blocks*512)}
	}
	return listed, unlessMissing(err)
}

// Open implements Disk.
func (d Dir) Open(fleetID, name string) (sparse.File, error) {
	return sparse.Open(filepath.Join(d.Path(fleetID), name))
}

// Create implements Disk.
func (d Dir) Create(fleetID, name string) (sparse.File, error) {
	return sparse.Create(filepath.Join(d.Path(fleetID), name))
}

// Remove implements Disk.
func (d Dir) Remove(fleetID string, names []string) (err error) {
	for _, name := range names {
		err = errors.Join(err, os.RemoveAll(filepath.Join(d.Path(fleetID), name)))
	}
	err = errors.Join(err, unlessMissing(atomicfile.SyncDir(d.Path(fleetID))))
	_ = os.Remove(d.Path(fleetID)) // It fails unless the directory is empty.
	return err
}

// Free implements Disk.
func (d Dir) Free() int64 {
	var disk syscall.Statfs_t
	for dir := string(d); ; dir = filepath.Dir(dir) {
		err := syscall.Statfs(dir, &disk)
		if !errors.Is(err, fs.ErrNotExist) || dir == filepath.Dir(dir) {
			return int64(disk.Bavail * uint64(disk.Bsize))
		}
	}
}
