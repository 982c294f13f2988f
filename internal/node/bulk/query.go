package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/celldb/fencedb"
	"sluice.dev/sluice/internal/node/command"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/snapshot"
	"sluice.dev/sluice/internal/protocol/cellops"
)

// maxQueryTime is for each cell. It may be long, since no request waits behind a query.
const maxQueryTime = 20 * time.Second

var (
	errSlowQuery   = fmt.Errorf("the query took %v and was stopped: export the cell and query the file", maxQueryTime)
	errTooManyRows = fmt.Errorf("its rows are over %d MiB: export the cell and query the file", cellops.MaxCellRows>>20)
)

// Weigh refuses a query that no cell could answer. It reads no cell.
func (s *Server) Weigh(ctx context.Context, q cellops.Weighing) (w cellops.Weight, err error) {
	if w.Columns, err = s.columns(ctx, q.BatchQuery); err != nil && !celldb.LacksName(err) {
		return w, command.Refuse(http.StatusBadRequest, err)
	}
	if err != nil && q.Migrates() {
		w.Lacks = err.Error()
	}
	for _, span := range slices.Compact(slices.Sorted(slices.Values(append(q.Ranges, q.Range)))) {
		images, err := s.images(ctx, cellops.Batch{Range: span, Prefix: q.Prefix})
		switch {
		case kernel.IsMoved(err) && span != q.Range:
			continue
		case err != nil && !errors.Is(err, record.ErrDamaged): // The query itself tells of damage.
			return w, command.ForOperator(nil, err, false)
		}
		w.Ranges, w.Cells = append(w.Ranges, span), w.Cells+len(images)
		for _, image := range images {
			if w.Bytes += image.Info.Bytes; image.Cold {
				w.ColdBytes += image.Info.Bytes
			}
		}
	}
	return w, nil
}

// columns compiles a query in a new cell.
func (s *Server) columns(ctx context.Context, q cellops.BatchQuery) ([]string, error) {
	db, err := s.kernel.Pool.Open(ctx, nil, 0)
	if err != nil {
		return nil, err
	}
	defer db.Close()
	if q.Migrates() {
		if err := db.Migrate(s.kernel.App.Migrations); err != nil {
			return nil, err
		}
	}
	columns, err := db.QueryColumns(ctx, q.SQL)
	if err == nil && len(columns) == 0 {
		return nil, errors.New("a query must return columns")
	}
	return columns, err
}

// subject is a cell that a query reads. Without an image, its past is read.
type subject struct {
	cell  string
	image *engine.Image
}

// subjects returns a query's, in order of name.
func (s *Server) subjects(ctx context.Context, q cellops.BatchQuery) ([]subject, error) {
	images, err := s.images(ctx, q.Batch)
	all := make(map[string]subject, len(images))
	for i, image := range images {
		all[image.Info.Name] = subject{image.Info.Name, &images[i]}
	}
	// The steps come second, so a cell that has none was the same at that time as in its image. They have deleted cells too.
	if err == nil && !q.At.IsZero() {
		err = s.kernel.Engine.VisitSteps(ctx, q.Range, cellops.Point{At: q.At}, func(c cellops.CellSteps) {
			if q.Has(c.Cell) {
				all[c.Cell] = subject{cell: c.Cell}
			}
		})
	}
	return slices.SortedFunc(maps.Values(all), func(a, b subject) int { return strings.Compare(a.cell, b.cell) }), err
}

// Query runs a statement in the first cells of a batch, one at a time. Each has every write that was acknowledged before the call.
func (s *Server) Query(ctx context.Context, q cellops.BatchQuery) (page cellops.Page, _ error) {
	subjects, err := s.subjects(ctx, q)
	if err != nil {
		return page, err
	}
	began, bytes := time.Now(), 0
	for i, next := range subjects {
		if i > 0 && (bytes >= pageBytes || time.Since(began) >= pageTime) {
			page.Next = subjects[i-1].cell
			break
		}
		s.reading.GiveWay(ctx)
		runtime.Gosched()
		outcome, err := s.queryCell(ctx, q, next)
		switch {
		case ctx.Err() != nil, command.IsPassing(err):
			return page, cmp.Or(err, ctx.Err())
		case errors.Is(err, command.ErrEmptyCell):
			continue
		case err != nil:
			outcome = failed(next.cell, err)
		default:
			page.Done, outcome.Cell = page.Done+1, next.cell
		}
		if size := len(outcome.Rows) + len(outcome.Failure); size > 0 {
			page.Cells, bytes = append(page.Cells, outcome), bytes+size+len(next.cell)
		}
	}
	return page, nil
}

func (s *Server) queryCell(ctx context.Context, q cellops.BatchQuery, of subject) (none cellops.CellOutcome, _ error) {
	if of.image == nil {
		return s.queryPast(ctx, q, of.cell)
	}
	image := s.kernel.Engine.Open(ctx, *of.image)
	if of.image.Cold && q.ColdBytesPerSecond > 0 {
		if err := clock.Sleep(ctx, clock.System(), s.cold.restAt(time.Now())); err != nil {
			return none, err
		}
		defer func() { s.cold.charge(image.Fetched(), q.ColdBytesPerSecond, time.Now()) }()
	}
	outcome, unread, err := s.queryCopy(ctx, q, image)
	if unread == nil {
		return outcome, err
	}
	// Compaction may have taken the image's packs. It leaves a snapshot's, and the past follows it.
	if !q.At.IsZero() {
		return s.queryPast(ctx, q, of.cell)
	}
	return scan(ctx, s.kernel, of.cell, func(db *celldb.Session) (cellops.CellOutcome, error) { return s.rowsOf(ctx, q, db) })
}

func (s *Server) queryPast(ctx context.Context, q cellops.BatchQuery, cell string) (none cellops.CellOutcome, _ error) {
	past, err := s.kernel.Engine.Past(ctx, cell, cellops.Point{At: q.At})
	if err != nil {
		return none, err
	}
	outcome, unread, err := s.queryCopy(ctx, q, past)
	return outcome, cmp.Or(unread, err)
}

// queryCopy tells the failure to read the copy from that of the statement.
func (s *Server) queryCopy(ctx context.Context, q cellops.BatchQuery, cell engine.Reading) (outcome cellops.CellOutcome, unread, err error) {
	if kernel.IsEmpty(cell.Info()) {
		return outcome, nil, command.ErrEmptyCell
	}
	file := &snapshot.WatchedFile{ReaderAt: cell}
	db, err := s.kernel.Pool.Open(ctx, file, cell.Info().Bytes)
	if err == nil {
		defer db.Close()
		outcome, err = s.rowsOf(ctx, q, db)
	}
	return outcome, file.Err, err
}

// rowsOf may write to the session, which is never committed.
func (s *Server) rowsOf(ctx context.Context, q cellops.BatchQuery, db *celldb.Session) (outcome cellops.CellOutcome, err error) {
	if fence, err := fencedb.Of(db).Fence(); err != nil || fence.IsAway() { // The other fleet counts it.
		return outcome, cmp.Or(err, command.ErrEmptyCell)
	}
	if migrations := s.kernel.App.Migrations; q.Migrates() && db.Migrations() < len(migrations) {
		if err := db.Migrate(migrations); err != nil {
			return outcome, fmt.Errorf("%w; --as-stored reads the cell without it", err)
		}
	}
	ctx, cancel := context.WithTimeoutCause(ctx, maxQueryTime, errSlowQuery)
	defer cancel()
	switch outcome.Columns, outcome.Rows, err = db.QueryRows(ctx, q.SQL, cellops.MaxCellRows); {
	case errors.Is(err, celldb.ErrTooManyRows):
		return outcome, errTooManyRows
	case err != nil:
		return outcome, cmp.Or(context.Cause(ctx), err)
	}
	return outcome, nil
}
