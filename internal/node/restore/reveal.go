package restore

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/protocol/cellops"
)

// Reveal marks the step in which the restore that is under way has taken a cell, if a program of protocol 3 has since dropped its origin.
// From that step on, the cell's own record names the restore.
func Reveal(ctx context.Context, k *kernel.Live, cell string, steps cellops.Steps, id int) (_ cellops.Steps, err error) {
	if !mayHide(steps, id) {
		return steps, nil
	}
	hasHad := func(state cellops.Position) bool {
		last, failure := lastRestoreAt(ctx, k, cell, state)
		err = cmp.Or(err, UnlessUnreadable(failure))
		return last == int64(id)
	}
	// The present stands for the end of the last step, which a new commit may move.
	if !hasHad(cellops.Position{}) {
		return steps, err
	}
	steps = slices.Clone(steps)
	steps[sort.Search(len(steps)-1, func(i int) bool { return hasHad(steps[i].After()) })].Restore = id
	return steps, err
}

// mayHide reports whether steps lack a restore, and some of them their origins.
func mayHide(steps cellops.Steps, id int) bool {
	return !slices.ContainsFunc(steps, func(s cellops.Step) bool { return s.Restore == id }) &&
		slices.ContainsFunc(steps, func(s cellops.Step) bool { return s.Maker == cellops.ByUnknown })
}

// markRestored sets Restored for those of the doubtful cells whose own record names the restore as their last.
func (rs *Restorer) markRestored(ctx context.Context, named []cellops.NamedCell, doubtful map[string]bool, id int) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelComparisons)
	for i, cell := range named {
		if doubtful[cell.Name] {
			group.Go(func() (err error) {
				named[i].Restored, err = rs.hasHad(ctx, cell.Name, []cellops.Position{{}}, id)
				return err
			})
		}
	}
	return group.Wait()
}

// lastRestoreAt returns the number that a state of a cell keeps of its last restore, or zero. The zero position is the present.
func lastRestoreAt(ctx context.Context, k *kernel.Live, cell string, state cellops.Position) (int64, error) {
	return InState(ctx, k, cell, cellops.Point{Position: state}, func(db *celldb.Session, _ time.Duration) (int64, error) { return db.LastRestore() })
}
