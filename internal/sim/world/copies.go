package world

import (
	"io"
	"maps"
	"path"
	"slices"
	"strings"

	"sluice.dev/sluice/internal/supervisor/warm"
)

const copiesDir = "copies/"

// Copies returns the part of the disk that has warm copies.
func (d *Disk) Copies() warm.Disk { return copies{d} }

type copies struct{ disk *Disk }

func (copies) Path(fleetID string) string { return copiesDir + fleetID }

// under returns the sizes of the files whose paths have a prefix, by the rest of their paths.
func (c copies) under(prefix string) map[string]int64 {
	c.disk.mu.Lock()
	defer c.disk.mu.Unlock()
	sizes := map[string]int64{}
	for name, data := range c.disk.files {
		if rest, found := strings.CutPrefix(name, prefix); found {
			sizes[rest] = int64(len(data))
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

func (c copies) List(fleetID string) (map[string]int64, error) {
	return c.under(c.Path(fleetID) + "/"), nil
}

func (c copies) Write(fleetID, name string, fill func(io.Writer) error) error {
	dir, draft := c.disk.Dir(c.Path(fleetID)), name+".draft"
	if err := dir.Write(draft, fill); err != nil {
		_ = dir.Remove(draft) // It never fails.
		return err
	}
	return dir.Rename(draft, name)
}

func (c copies) Remove(fleetID string, names []string) error {
	for _, name := range names {
		_ = c.disk.Dir(c.Path(fleetID)).Remove(name) // It never fails.
	}
	return nil
}

func (c copies) Free() int64 { return c.disk.Dir("").Room().Free }
