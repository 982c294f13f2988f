package restore

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"sluice.dev/sluice/internal/base/bytebudget"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/command"
	"sluice.dev/sluice/internal/node/hold"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/overwrite"
	"sluice.dev/sluice/internal/node/purging"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/node/snapshot"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/undo"
)

// Restorer carries out a node's part in its fleet's restores.
type Restorer struct {
	// Pace is for all work on a restore's behalf.
	Pace *Pace

	kernel     *kernel.Live
	copier     *snapshot.Copier
	overwriter *overwrite.Writer
	holds      *hold.Holds
	purger     *purging.Purger
	// pacedRoom is for the cells that wait for the budget. Other work has room, so that it does not wait behind them.
	room, pacedRoom *semaphore.Weighted
	budget          *bytebudget.Budget
}

// NewRestorer returns one that has no order.
func NewRestorer(k *kernel.Live, copier *snapshot.Copier, overwriter *overwrite.Writer, holds *hold.Holds, purger *purging.Purger) *Restorer {
	return &Restorer{
		Pace:   &Pace{isBusy: sched.NewPressure(k.Scheduler.Gate).IsBusy},
		kernel: k, copier: copier, overwriter: overwriter, holds: holds, purger: purger,
		room: semaphore.NewWeighted(restoreRoom), pacedRoom: semaphore.NewWeighted(restoreRoom),
		budget: bytebudget.New(clock.System(), pastStretch, pastStretch),
	}
}

// Mount serves the orders that a restore gives to the holder of each range.
func (rs *Restorer) Mount(mux *http.ServeMux) {
	rpc.HandleCommand(mux, cellops.NoticePath, rs.holds.Acknowledge)
	rpc.HandleCommand(mux, cellops.NarrowHoldPath, rs.holds.Restores.Narrow)
	rpc.Handle(mux, cellops.FindPath, rs.Find)
	rpc.Handle(mux, cellops.TakeBackPath, rs.TakeBack)
	rpc.Handle(mux, cellops.NameCellsPath, rs.nameCells)
}

// lastingFailure says why a restore need not try again, if that is so. A damaged history's own words may name a cell.
func lastingFailure(err error) string {
	switch {
	case errors.Is(err, cellops.ErrLostInRepair):
		return "a repair has given up some of the history from before then"
	case errors.Is(err, cellops.ErrOutsideHistory):
		return "the history no longer reaches back that far"
	case errors.Is(err, record.ErrDamaged):
		return "the history is damaged"
	case errors.Is(err, engine.ErrFull):
		return engine.ErrFull.Error()
	case errors.As(err, new(kernel.FencedError)), errors.Is(err, overwrite.ErrMayBeFenced):
		return "the cell is moving between fleets, or has moved"
	case errors.Is(err, errBeforeArrival):
		return errBeforeArrival.Error()
	}
	return ""
}

// Find says which cells a restore would take. It changes nothing.
func (rs *Restorer) Find(ctx context.Context, o cellops.Find) (found cellops.Found, _ error) {
	rs.kernel.Stats.Visit()
	findings, err := rs.findings(ctx, o)
	if err == nil {
		err = rs.confirmUnreadable(ctx, findings, o.Question)
	}
	if err != nil {
		return found, command.AboutPast(err)
	}
	written := map[string]bool{}
	for _, f := range findings {
		written[f.Cell] = true
		if f.Verdict == cellops.Untouched {
			found.Spared++
		} else {
			found.Findings = append(found.Findings, f)
		}
	}
	for _, name := range o.Names {
		if written[name] {
			continue
		}
		// It has no commit since the point, so it is as it was then.
		was, err := rs.kernel.Engine.Past(ctx, name, o.Question.Point)
		if err != nil {
			return found, command.AboutPast(err)
		}
		if kernel.IsEmpty(was.Info()) {
			found.Unknown = append(found.Unknown, name)
		}
	}
	if found.KnowsWithdrawn = true; o.Where != "" {
		return rs.narrow(ctx, found, o)
	}
	return found, nil
}

// findings decides the cells that an order asks about, and that have commits since its point.
func (rs *Restorer) findings(ctx context.Context, o cellops.Find) ([]cellops.Finding, error) {
	if len(o.Names) == 1 && len(o.Only) == 0 { // Damage to the rest of the range's history is then no obstacle.
		steps, err := rs.kernel.Engine.Steps(ctx, o.Names[0], o.Question.Start())
		if err != nil || len(steps) == 0 {
			return nil, err
		}
		finding, err := rs.decide(ctx, cellops.CellSteps{Cell: o.Names[0], Steps: steps}, o.Question)
		return []cellops.Finding{finding}, err
	}
	wanted := idSet(o.Only)
	for _, name := range o.Names {
		wanted[cellops.IDOf(name)] = true
	}
	return rs.FindInRange(ctx, o.Range, o.Question, func(cell string) bool { return len(wanted) == 0 || wanted[cellops.IDOf(cell)] })
}

// confirmUnreadable fails if a cell may seem unreadable only because a purge is erasing its history. The order is then given again.
func (rs *Restorer) confirmUnreadable(ctx context.Context, findings []cellops.Finding, q cellops.Question) error {
	damaged := map[string]uint64{}
	for _, f := range findings {
		if f.Verdict != cellops.Unreadable {
			continue
		}
		damaged[f.Cell] = rs.purger.Erasures(f.Cell)
		if again, err := rs.FindCell(ctx, f.Cell, q); err == nil && again.Verdict != cellops.Unreadable {
			return purging.ErrErasedMeanwhile
		}
	}
	return rs.purger.DuringErasure(ctx, damaged)
}

func idSet(ids []cellops.CellID) map[cellops.CellID]bool {
	set := make(map[cellops.CellID]bool, len(ids))
	for _, id := range ids {
		set[id] = true
	}
	return set
}

// TakeBack restores the planned cells of a range, and returns once they are saved.
func (rs *Restorer) TakeBack(ctx context.Context, o cellops.TakeBack) (cellops.Tally, error) {
	ctx, end, err := rs.holds.Restores.BeginOrder(ctx, o.ID)
	if err != nil {
		return cellops.Tally{}, err
	}
	defer end()
	rs.kernel.Stats.Visit()
	orders, err := rs.ordersFor(ctx, o)
	if failure := lastingFailure(err); failure != "" {
		return cellops.Tally{Skipped: 1, Failure: failure}, nil
	} else if err != nil {
		return cellops.Tally{}, command.AboutPast(err)
	}
	tally, err := rs.restoreEach(ctx, orders)
	tally.LeftAlone += len(o.Moves) - len(orders) // They have been purged.
	return tally, command.AboutPast(err)
}

// ordersFor finds the names of an order's cells, in the order in which their pasts are read fastest.
func (rs *Restorer) ordersFor(ctx context.Context, o cellops.TakeBack) (orders []CellOrder, _ error) {
	names := o.Names
	if len(names) == 0 {
		if err := rs.visitGently(ctx, o.Range, o.Since, func(c cellops.CellSteps) { names = append(names, c.Cell) }); err != nil {
			return nil, err
		}
	}
	each := CellOrder{Spend: Unmetered, Room: rs.room, Allowed: rs.holds.Restores.MayRestore, OpensSecond: o.OpensSecond}
	if o.BytesPerSecond > 0 {
		rs.budget.Set(o.BytesPerSecond)
		each.Spend, each.Room, each.BytesPerSecond = rs.budget.Spend, rs.pacedRoom, o.BytesPerSecond
	}
	for _, name := range names {
		i, planned := slices.BinarySearchFunc(o.Moves, cellops.IDOf(name), func(m cellops.Move, id cellops.CellID) int { return m.Cell.Compare(id) })
		if planned {
			each.Cell, each.Order = name, undo.Order{ID: o.ID, From: o.Moves[i].From, To: o.Moves[i].To, SkipLaterWrites: o.SkipLaterWrites}
			orders = append(orders, each)
		}
	}
	return orders, nil
}

// restoreEach returns only once all its commits are saved or never will be, even if ctx ends. A node's acknowledgement of a notice rests on that.
func (rs *Restorer) restoreEach(ctx context.Context, orders []CellOrder) (tally cellops.Tally, _ error) {
	var mu sync.Mutex
	var proofs []engine.Proof
	failures, damaged := map[string]error{}, map[string]uint64{}
	var cells errgroup.Group // One cell's failure cancels no other, or a large cell might never have the time to finish.
	cells.SetLimit(restoreRoom)
	for _, order := range orders {
		rs.Pace.GiveWay(ctx)
		cells.Go(func() error {
			if err := context.Cause(ctx); err != nil {
				return err
			}
			erasures := rs.purger.Erasures(order.Cell)
			outcome, proof, err := rs.RestoreTo(ctx, order)
			if err != nil && ctx.Err() != nil { // A large cell may have been committed, and its proof abandoned. A later turn's stands for it.
				_, _ = kernel.Transact(rs.kernel.Context(), rs.kernel, sched.Background, order.Cell, kernel.Job[struct{}]{Run: func(*kernel.Call) (struct{}, error) { return struct{}{}, nil }})
			}
			mu.Lock()
			defer mu.Unlock()
			if errors.Is(err, record.ErrDamaged) {
				damaged[order.Cell] = erasures
			}
			switch {
			case lastingFailure(err) != "":
				failures[order.Cell] = err
				return nil
			case err != nil:
				return err
			case outcome == undo.Restored || outcome == undo.HadIt:
				tally.Restored++
			default:
				tally.LeftAlone++
			}
			proofs = append(proofs, proof)
			return nil
		})
	}
	err := cells.Wait()
	for _, proof := range proofs {
		if unproved := kernel.Prove(rs.kernel.Context(), proof); err == nil {
			err = unproved
		}
	}
	if err == nil {
		err = rs.purger.DuringErasure(ctx, damaged)
	}
	if err != nil {
		return tally, err
	}
	for cell, failure := range failures {
		rs.kernel.Complain("a cell cannot be restored", cell, failure)
		tally = tally.Plus(cellops.Tally{Failed: 1, Failure: lastingFailure(failure)})
	}
	return tally, nil
}

func (rs *Restorer) nameCells(ctx context.Context, o cellops.NameCells) (named []cellops.NamedCell, _ error) {
	rs.kernel.Stats.Visit()
	nameless := idSet(o.Cells)
	note := func(name string, restored bool) {
		if id := cellops.IDOf(name); nameless[id] {
			delete(nameless, id)
			named = append(named, cellops.NamedCell{Name: name, Restored: restored})
		}
	}
	byRestore := func(s cellops.Step) bool { return s.Restore == o.Restore.BeforeRestore }
	for _, since := range []cellops.Point{o.Restore, o.Since} {
		err := rs.visitGently(ctx, o.Range, since, func(c cellops.CellSteps) { note(c.Cell, slices.ContainsFunc(c.Steps, byRestore)) })
		if err != nil && !errors.Is(err, cellops.ErrOutsideHistory) {
			return nil, command.AboutPast(err)
		}
		if len(nameless) == 0 {
			return named, nil
		}
	}
	present, _, err := rs.kernel.Engine.Cells(ctx)
	if err != nil && !errors.As(err, new(cellops.Damaged)) {
		return nil, command.AboutPast(err)
	}
	for _, c := range present {
		if o.Range.Contains(keyspace.HashOf(c.Name)) {
			note(c.Name, false)
		}
	}
	return named, nil
}

// restoreRoom is how many small cells a node restores at once, not counting those that only wait to be saved.
// A request waits behind no more than these. A large cell takes more of the room: see CellOrder.weight.
const restoreRoom = 32
