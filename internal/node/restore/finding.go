package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/undo"
)

// parallelFindings is how many cells a node decides at once.
const parallelFindings = 8

// FindInRange decides each cell of a range that has commits since the question's start, and that only wants, unless that is nil.
// It changes nothing, and fails as VisitSteps does. A cell whose own past cannot be read is Unreadable.
func (rs *Restorer) FindInRange(ctx context.Context, span keyspace.Range, q cellops.Question, only func(cell string) bool) ([]cellops.Finding, error) {
	var found []*cellops.Finding
	group, working := errgroup.WithContext(ctx)
	group.SetLimit(parallelFindings)
	err := rs.visitGently(ctx, span, q.Start(), func(c cellops.CellSteps) {
		if only != nil && !only(c.Cell) {
			return
		}
		finding := new(cellops.Finding)
		found = append(found, finding)
		group.Go(func() (err error) {
			*finding, err = rs.decide(working, c, q)
			return err
		})
	})
	if err := cmp.Or(err, group.Wait()); err != nil {
		return nil, err
	}
	findings := make([]cellops.Finding, len(found))
	for i, finding := range found {
		findings[i] = *finding
	}
	return findings, nil
}

// FindCell is FindInRange for one cell. It is Untouched if it has no such commits.
func (rs *Restorer) FindCell(ctx context.Context, cell string, q cellops.Question) (cellops.Finding, error) {
	steps, err := rs.kernel.Engine.Steps(ctx, cell, q.Start())
	if err != nil {
		return cellops.Finding{}, err
	}
	return rs.decide(ctx, cellops.CellSteps{Cell: cell, Steps: steps}, q)
}

func (rs *Restorer) decide(ctx context.Context, c cellops.CellSteps, q cellops.Question) (cellops.Finding, error) {
	steps, err := c.Steps, c.Steps.CheckGap(q.Start())
	if err == nil {
		steps, err = rs.withStates(ctx, c.Cell, steps, q)
	}
	if errors.Is(err, cellops.ErrNoSuchPosition) { // The cell has been purged meanwhile, or its history has expired.
		return cellops.Finding{}, fmt.Errorf("%w: a cell's history has changed during the survey", engine.ErrAgain)
	}
	if failure := lastingFailure(err); failure != "" {
		rs.kernel.Complain("a cell's past cannot be read", c.Cell, err)
		return cellops.Finding{Cell: c.Cell, Decision: cellops.Decision{Verdict: cellops.Unreadable}, Failure: failure}, nil
	}
	if err != nil {
		return cellops.Finding{}, err
	}
	return undo.Find(c.Cell, steps, q), nil
}

// PointShown returns the point at which a cell is read for an operator. Before a release means before it changed the cell's data.
func (rs *Restorer) PointShown(ctx context.Context, t cellops.Target) (cellops.Point, error) {
	cell, asked := t.Cell, t.Past
	if asked.BeforeRelease == 0 {
		return asked, nil
	}
	steps, err := rs.kernel.Engine.Steps(ctx, cell, asked)
	if err != nil {
		return asked, err
	}
	q := cellops.Question{Point: asked, Through: t.Through, EarlierMigrations: t.EarlierMigrations, Repairs: t.Repairs, Withdrawn: t.Withdrawn}
	if steps, err = rs.withStates(ctx, cell, steps, q); err != nil {
		return asked, err
	}
	return undo.Shown(steps, q)
}

// withStates corrects the steps' origins by what only the cell's states show.
func (rs *Restorer) withStates(ctx context.Context, cell string, steps cellops.Steps, q cellops.Question) (cellops.Steps, error) {
	steps, err := rs.withLongTails(ctx, cell, steps, q)
	if err != nil || q.Unopened {
		return steps, err
	}
	return rs.withoutIdleWrites(ctx, cell, steps, q)
}

// withLongTails reads from the cell what the origins of the releases' migrations had no room for.
func (rs *Restorer) withLongTails(ctx context.Context, cell string, steps cellops.Steps, q cellops.Question) (cellops.Steps, error) {
	for i, s := range steps {
		if !undo.NeedsLongTails(s, q) {
			continue
		}
		origin, err := InState(ctx, rs.kernel, cell, cellops.Point{Position: s.After()}, func(db *celldb.Session, _ time.Duration) (cellops.Origin, error) {
			return db.WithLongTails(s.Origin)
		})
		if errors.Is(err, ErrUnreadable) {
			return nil, fmt.Errorf("%w: %w", record.ErrDamaged, err)
		} else if err != nil {
			return nil, err
		}
		steps = slices.Clone(steps)
		steps[i].Origin = origin
	}
	return steps, nil
}
