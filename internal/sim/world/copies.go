package world

import (
	"maps"
	"path"
	"slices"
	"strings"

	"sluice.dev/sluice/internal/base/sparse"
	"sluice.dev/sluice/internal/supervisor/warm"
)

const copiesDir = "copies/"

// Copies returns the part of the disk that has warm copies.
func (d *Disk) Copies() warm.Disk { return copies{d} }

type copies struct{ disk *Disk }

func (copies) Path(fleetID string) string { return copiesDir + fleetID }

// under returns the sizes of the files whose paths have a prefix, by the rest of their paths.
func (c copies) under(prefix string) map[string]warm.File {
	c.disk.mu.Lock()
	defer c.disk.mu.Unlock()
	sizes := map[string]warm.File{}
	for name, f := range c.disk.files {
		if rest, found := strings.CutPrefix(name, prefix); found {
			sizes[rest] = warm.File{Size: int64(len(f.data)), Bytes: f.bytes()}
		}
	}
	return sizes
}

func (c copies) Fleets() ([]string, error) {
	ids := map[string]bool{}
	for name := range c.under(copiesDir) {
		ids[path.Dir(name)] = true
	}
	return slices.Sorted(maps.Keys(ids)), nil
}

func (c copies) List(fleetID string) (map[string]warm.File, error) {
	return c.under(c.Path(fleetID) + "/"), nil
}

func (c copies) Open(fleetID, name string) (sparse.File, error) {
	return c.disk.Dir(c.Path(fleetID)).Open(name)
}

func (c copies) Create(fleetID, name string) (sparse.File, error) {
	return c.disk.Dir(c.Path(fleetID)).Create(name)
}

func (c copies) Remove(fleetID string, names []string) error {
	for _, name := range names {
		_ = c.disk.Dir(c.Path(fleetID)).Remove(name) // It never fails.
	}
	return nil
}

func (c copies) Free() int64 { return c.disk.Dir("").Room().Free }
