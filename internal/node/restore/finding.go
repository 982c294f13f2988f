package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/command"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/node/snapshot"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/undo"
)

// parallelComparisons is how many cells a node compares at once. Only commits that have no origin call for that.
const parallelComparisons = 8

// FindInRange decides each cell of a range that has commits since the question's start, and that only wants, unless that is nil.
// It changes nothing, and fails as VisitSteps does. A cell whose own past cannot be read is Unreadable.
func (rs *Restorer) FindInRange(ctx context.Context, span keyspace.Range, q cellops.Question, only func(cell string) bool) ([]cellops.Finding, error) {
	var found []*cellops.Finding
	group, working := errgroup.WithContext(ctx)
	group.SetLimit(parallelComparisons)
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
	count, err := rs.misdated(ctx, c.Steps, q.Start())
	if err != nil {
		return cellops.Finding{}, err
	}
	c.Steps = c.Steps[count:]
	steps, err := rs.infer(ctx, c.Cell, c.Steps, q)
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
	decision := undo.Decide(steps, q)
	for _, earlier := range q.Earlier {
		if decision.Verdict != cellops.Take && earlier.ID != q.Undo {
			continue
		}
		if err := rs.refuseIfForgotten(ctx, c, earlier, q); err != nil {
			return cellops.Finding{}, err
		}
	}
	return cellops.Finding{Cell: c.Cell, Decision: decision}, nil
}

// misdated is Point.Misdated by the later of two clocks. The node's own may be the one that is wrong, so the store's has to agree.
func (rs *Restorer) misdated(ctx context.Context, steps cellops.Steps, since cellops.Point) (int, error) {
	by := func(now time.Time) int { return since.Misdated(steps, now.Add(engine.MaxLead)) }
	count := by(time.Now())
	if count == 0 {
		return 0, nil
	}
	stored, err := rs.purger.StoreTime(ctx)
	if stored.IsZero() {
		return count, err
	}
	return min(count, by(stored)), err
}

// refuseIfForgotten fails if a cell has had an earlier restore that its steps do not show. A program of protocol 3 drops the origins
// of what it packs. A repeat would then take the cell again, and an undo would miss it.
func (rs *Restorer) refuseIfForgotten(ctx context.Context, c cellops.CellSteps, earlier cellops.EarlierRestore, q cellops.Question) error {
	forgotten, err := rs.hasHad(ctx, c.Cell, undo.MayHide(c.Steps, earlier), earlier.ID)
	if !forgotten {
		return err
	}
	advice := "to take its cells back once more, and lose what was written since, add --again"
	if earlier.ID == q.Undo {
		advice = "to undo it, use --at " + earlier.Began.UTC().Format(time.RFC3339) + ", with --cells-from for its cells"
	}
	return command.Refuse(http.StatusBadRequest, fmt.Errorf("an app that was built with an earlier version of Sluice has dropped the record of restore %d from the history: %s", earlier.ID, advice))
}

// hasHad reports whether a restore is the last that a cell has had in any of some states.
func (rs *Restorer) hasHad(ctx context.Context, cell string, states []cellops.Position, restore int) (bool, error) {
	for _, state := range states {
		last, err := lastRestoreAt(ctx, rs.kernel, cell, state)
		if err := UnlessUnreadable(err); err != nil || last == int64(restore) {
			return err == nil, err
		}
	}
	return false, nil
}

// PointShown returns the point at which a cell is read for an operator. Before a release means before it changed the cell's data.
func (rs *Restorer) PointShown(ctx context.Context, t cellops.Target) (cellops.Point, error) {
	cell, asked := t.Cell, t.Past
	if asked.IsZero() || asked.IsExact() {
		return asked, nil
	}
	steps, err := rs.kernel.Engine.Steps(ctx, cell, asked)
	if err != nil {
		return asked, err
	}
	count, err := rs.misdated(ctx, steps, asked)
	if count > 0 {
		asked = cellops.Point{Position: steps[count-1].After()}
	}
	if asked.BeforeRelease == 0 || err != nil {
		return asked, err
	}
	q := cellops.Question{Point: asked, Through: t.Through, EarlierMigrations: t.EarlierMigrations, Repairs: t.Repairs}
	if steps, err = rs.infer(ctx, cell, steps, q); err != nil {
		return asked, err
	}
	return undo.Shown(steps, q), nil
}

// infer is undo.Infer with states that are read from the cell's history.
func (rs *Restorer) infer(ctx context.Context, cell string, steps cellops.Steps, q cellops.Question) (cellops.Steps, error) {
	compare := func(before, after cellops.Position) (cellops.Origin, error) {
		// If one of the two is no sound database, nothing shows that the data was left alone.
		return rs.readPair(ctx, cell, before, after, cellops.Origin{Impact: cellops.DataChanged}, func(older, newer *io.SectionReader, until time.Time) (cellops.Origin, error) {
			return rs.kernel.Pool.Compare(ctx, older, newer, until, rs.kernel.App.Migrations)
		})
	}
	attribute := func(before, after cellops.Position, mayHaveTask bool) (cellops.Origin, error) {
		return rs.readPair(ctx, cell, before, after, cellops.Origin{}, func(older, newer *io.SectionReader, until time.Time) (cellops.Origin, error) {
			return rs.kernel.Pool.Attribute(ctx, older, newer, celldb.Circumstances{
				Until: until, Commit: before.Commit, Migrations: rs.kernel.App.Migrations, EarlierMigrations: q.EarlierMigrations, MayHaveTask: mayHaveTask,
				KindOf: reply.KindOfRecord, Overwritten: reply.Overwritten, HeirOf: heirOf,
			})
		})
	}
	steps, err := rs.withLongTails(ctx, cell, steps, q)
	if err != nil {
		return nil, err
	}
	return undo.Infer(steps, q, compare, attribute)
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

// heirOf returns the name under which an overwrite keeps a request from being retried, given its record.
func heirOf(record []byte) []byte {
	answer, _ := reply.Decode(record) // Any other record keeps its name.
	return reply.AttemptName(answer.RequestID)
}

// pairReader finds an origin from two states of a cell, the later of which it had by the given time.
type pairReader func(older, newer *io.SectionReader, until time.Time) (cellops.Origin, error)

// readPair opens two states of a cell for read. It returns unsound if read fails on what they have.
func (rs *Restorer) readPair(ctx context.Context, cell string, before, after cellops.Position, unsound cellops.Origin, read pairReader) (none cellops.Origin, _ error) {
	if err := rs.room.Acquire(ctx, restoreRoom/parallelComparisons); err != nil {
		return none, err
	}
	defer rs.room.Release(restoreRoom / parallelComparisons)
	older, err := rs.kernel.Engine.Past(ctx, cell, cellops.Point{Position: before})
	if err != nil {
		return none, err
	}
	newer, err := rs.kernel.Engine.Past(ctx, cell, cellops.Point{Position: after})
	if err != nil {
		return none, err
	}
	first, second := &snapshot.WatchedFile{ReaderAt: older}, &snapshot.WatchedFile{ReaderAt: newer}
	did, failure := read(io.NewSectionReader(first, 0, older.Info().Bytes), io.NewSectionReader(second, 0, newer.Info().Bytes), time.Unix(after.At+1, 0))
	if err := errors.Join(context.Cause(ctx), first.Err, second.Err); err != nil {
		return none, err
	}
	if failure != nil {
		return unsound, nil
	}
	return did, nil
}
