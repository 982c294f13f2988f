package warm

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"sluice.dev/sluice/internal/base/atomicfile"
)

// Disk has a directory for each fleet.
type Disk interface {
	// Path is where a node finds a fleet's directory.
	Path(fleetID string) string
	// Fleets returns the IDs of those that have a directory.
	Fleets() ([]string, error)
	// List returns the size of each file, by its name. One that is being written has a further extension.
	List(fleetID string) (map[string]int64, error)
	// Write adds a file once fill has succeeded, and otherwise leaves nothing. It never changes the bytes of an old file, which a node may have linked.
	Write(fleetID, name string, fill func(io.Writer) error) error
	// Remove deletes files so that a power cut does not bring them back, and then the directory if it is empty.
	Remove(fleetID string, names []string) error
	// Free is the free space in bytes.
	Free() int64
}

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
func (d Dir) List(fleetID string) (map[string]int64, error) {
	entries, err := os.ReadDir(d.Path(fleetID))
	sizes := make(map[string]int64, len(entries))
	for _, entry := range entries {
		sizes[entry.Name()] = 0 // It is listed even if its size is unknown, so that it can be erased.
		if info, err := entry.Info(); err == nil {
			sizes[entry.Name()] = info.Size()
		}
	}
	return sizes, unlessMissing(err)
}

// Write implements Disk.
func (d Dir) Write(fleetID, name string, fill func(io.Writer) error) error {
	if err := os.MkdirAll(d.Path(fleetID), 0o700); err != nil {
		return err
	}
	draft, err := os.CreateTemp(d.Path(fleetID), name+".*")
	if err != nil {
		return err
	}
	err = errors.Join(fill(draft), draft.Close())
	if err == nil {
		err = os.Rename(draft.Name(), filepath.Join(d.Path(fleetID), name))
	}
	if err != nil {
		_ = os.Remove(draft.Name()) // If it stays, the next listing has it.
	}
	return err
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
