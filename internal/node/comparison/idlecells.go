package comparison

import (
	"cmp"
	"context"
	"slices"

	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// A round takes up to idleCells cells that no event has brought, up to timedCells more that have timers, and a large one of each size.
const idleCells, timedCells = 32, 8

// sampleCells offers some, so that even a quiet fleet's migrations and timers are tried.
func (r *round) sampleCells(ctx context.Context) {
	e := r.service.kernel.Engine
	cells, ranges, err := e.Cells(ctx)
	r.hasHugeCell = slices.ContainsFunc(cells, func(c cellops.Info) bool { return c.Bytes > r.service.largestCell() })
	chosen := chooseCells(cells, r.service.largestCell())
	if err != nil || len(chosen) > 0 {
		r.owe(duty{route: migrationsRoute})
	}
	for _, name := range chosen {
		hash := keyspace.HashOf(name)
		i := slices.IndexFunc(ranges, func(of keyspace.Range) bool { return of.Contains(hash) })
		if i < 0 {
			continue
		}
		images, proof, _ := e.UnsavedImages(ctx, ranges[i], func(cell cellops.Info) bool { return cell.Name == name }) // A range that has moved has none.
		for _, image := range images {
			r.service.samples.offer(migrationOf(sample{image: image, proof: proof}))
		}
	}
}

// chooseCells names cells of every size up to maxBytes. If all are larger it names one, whose trial will say so. It reorders cells.
func chooseCells(cells []cellops.Info, maxBytes int64) []string {
	cells = slices.DeleteFunc(cells, kernel.IsEmpty)
	slices.SortFunc(cells, func(a, b cellops.Info) int {
		return cmp.Or(cmp.Compare(a.Bytes, b.Bytes), cmp.Compare(a.Commit, b.Commit))
	})
	if i := slices.IndexFunc(cells, func(c cellops.Info) bool { return c.Bytes > maxBytes }); i >= 0 {
		cells = cells[:max(i, 1)]
	}
	names := spread(cells, idleCells)
	// The largest of each size stands for it, however few are so large.
	for i, c := range cells {
		if size := largeSizeOf(c.Bytes); size > 0 && (i == len(cells)-1 || largeSizeOf(cells[i+1].Bytes) > size) {
			names = append(names, c.Name)
		}
	}
	names = append(names, spread(slices.DeleteFunc(cells, func(c cellops.Info) bool { return c.Wake == 0 }), timedCells)...)
	slices.Sort(names)
	return slices.Compact(names)
}

// spread names up to so many cells at even distances, the last among them.
func spread(cells []cellops.Info, most int) (names []string) {
	count := min(len(cells), most)
	for i := range count {
		names = append(names, cells[(i+1)*len(cells)/count-1].Name)
	}
	return names
}
