package restorer

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/controller/restore"
	"sluice.dev/sluice/internal/controller/restore/mail"
	"sluice.dev/sluice/internal/controller/sweep"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

var (
	errPhaseOver     = errors.New("the restore has left this phase")
	errOvertaken     = errors.New("another restore has gone first")
	errBudgetChanged = errors.New("the byte budget has changed")
)

// job takes one restore through its phases.
type job struct {
	*Restorer
	id int
	// Only run uses these. moves is the saved plan's, once hasMoves is set.
	moves    []cellops.Move
	hasMoves bool

	// The Restorer's lock guards these. interrupt ends the phase that shown is in.
	shown     fleet.RestoreStatus
	interrupt context.CancelCauseFunc
}

// follow ends the present phase if the record has left it, as it does when the restore is cancelled. It needs the lock.
func (j *job) follow(r fleet.Restore) {
	if j.interrupt != nil && !samePhase(r, j.shown.Restore) {
		j.interrupt(errPhaseOver)
	}
}

func samePhase(a, b fleet.Restore) bool { return a.Phase == b.Phase && a.Cancelled == b.Cancelled }

func (j *job) run() {
	for failures := 0; j.ctx.Err() == nil; {
		ctx, r, running := j.enterPhase()
		if !running {
			return
		}
		err := j.step(ctx, r)
		if err == nil || errors.Is(err, errBudgetChanged) || errors.Is(err, errOvertaken) || ctx.Err() != nil {
			failures = 0
			continue
		}
		failures++
		j.explain(fmt.Sprintf("%.300v", err))
		j.sleep(ctx, timing.Retry.After(failures))
	}
}

// enterPhase returns the restore as the record has it, and a context that lasts while it stays in that phase. It ends the job if the restore has ended.
func (j *job) enterPhase() (_ context.Context, _ fleet.Restore, running bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.interrupt != nil {
		j.interrupt(nil)
	}
	r, _ := j.stored.Value.Get(j.id)
	if !r.Running() {
		delete(j.jobs, j.id)
		return nil, r, false
	}
	if !samePhase(r, j.shown.Restore) {
		j.shown = r.Status()
	}
	ctx, interrupt := context.WithCancelCause(j.ctx)
	j.interrupt = interrupt
	return ctx, r, true
}

func (j *job) explain(reason string) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.shown.Reason = reason
}

// step sees one phase through, and saves what follows it.
func (j *job) step(ctx context.Context, r fleet.Restore) error {
	next, err := j.pass(ctx, r)
	if ctx.Err() == nil && j.mustAbandon(r, err) {
		next, err = restore.Abandoned(next, fmt.Sprintf("%.300v", err)), nil
	}
	if err == nil {
		err = j.save(ctx, r, next)
	}
	if err == nil && !next.Running() {
		j.Fleet.Event(next.Status().String())
	}
	return err
}

// mustAbandon reports whether a phase has failed for good. A restore that has begun to take cells back would lose mail
// if it gave up, so it waits for what an operator can mend, until it is cancelled: a damaged object.
func (j *job) mustAbandon(r fleet.Restore, err error) bool {
	if errors.As(err, new(strandedRange)) {
		return !r.Planned() || r.Cancelled
	}
	return isLasting(err) || errors.Is(err, record.ErrDamaged) || errors.Is(err, bucket.ErrNotFound)
}

// save replaces the restore in the record, unless that has left the phase that it was in, or must go on waiting.
func (j *job) save(ctx context.Context, was, next fleet.Restore) error {
	_, err := j.update(ctx, func(all fleet.Restores) (fleet.Restores, error) {
		if current, _ := all.Get(j.id); !samePhase(current, was) {
			return all, errPhaseOver
		}
		if _, behind := all.Ahead(j.id); behind && was.Phase == fleet.RestoreWaiting {
			return all, errOvertaken
		}
		return all.With(next), nil
	})
	return err
}

// pass returns the restore as it is after its phase. With an error, it returns it as far as it has come.
func (j *job) pass(ctx context.Context, r fleet.Restore) (fleet.Restore, error) {
	switch r.Phase {
	case fleet.RestoreWaiting:
		err := j.awaitFloor(ctx, r)
		if err == nil {
			err = j.awaitTurn(ctx)
		}
		return restore.AfterWaiting(r, j.Now()), err
	case fleet.RestoreHolding:
		err := j.announce(ctx, sweep.Everywhere, j.explain)
		return restore.AfterHolding(r, j.Now()), err
	case fleet.RestorePlanning:
		return j.makePlan(ctx, r)
	case fleet.RestoreRestoring:
		return j.underHold(ctx, r, j.takeBack)
	case fleet.RestoreSettling:
		return j.underHold(ctx, r, j.settle)
	case fleet.RestoreReleasing:
		err := j.announce(ctx, j.ranges(r), j.explain)
		return restore.AfterReleasing(r, j.Now()), err
	}
	return r, fmt.Errorf("this controller does not know the phase %q", r.Phase)
}

// ranges picks those that must have a node for the restore to go on. One that never had a plan needs none.
func (j *job) ranges(r fleet.Restore) sweep.Wanted {
	if r.Planned() && !j.hasMoves {
		return sweep.Everywhere
	}
	return sweep.Around(j.moves, cellops.Move.Hash)
}

func (j *job) awaitFloor(ctx context.Context, r fleet.Restore) error {
	for floor := r.Awaited(); floor != 0; {
		f, _ := j.Fleet.Record()
		nodes := j.Fleet.Nodes()
		reason := restore.Unserved(nodes.holders(), nodes.Stranded, sweep.Everywhere, floor)
		if hold := f.HoldBelow(floor); reason != "" && hold != "" {
			reason = hold
		}
		if reason == "" && r.Floor > r.Scope.Through+1 && f.MayBeWithdrawing(r.Scope) {
			reason = fmt.Sprintf("release %d may withdraw a migration, and has yet to reach every cell", f.Newest().Number)
		}
		if reason == "" {
			break
		}
		j.explain(reason)
		if !j.sleep(ctx, timing.BusyTick) {
			return context.Cause(ctx)
		}
	}
	return nil
}

func (j *job) awaitTurn(ctx context.Context) error {
	_, err := j.await(ctx, func(all fleet.Restores) bool {
		ahead, behind := all.Ahead(j.id)
		if behind {
			j.explain(fmt.Sprintf("restore %d goes first", ahead.Number))
		}
		return !behind
	})
	return err
}

// awaitSecond returns once a second has begun that the restore has fixed. A leader whose clock lags the one that fixed it does not wait longer than that one would have.
func (j *job) awaitSecond(ctx context.Context, second time.Time) error {
	if wait := min(second.Sub(j.Now()), time.Second); wait > 0 && !j.sleep(ctx, wait) {
		return context.Cause(ctx)
	}
	return nil
}

func (j *job) makePlan(ctx context.Context, r fleet.Restore) (fleet.Restore, error) {
	cells, err := j.selection(ctx, r)
	if err == nil {
		err = j.awaitSecond(ctx, r.Scope.Until)
	}
	if err != nil {
		return r, err
	}
	plan, err := j.planFor(ctx, j.each(j.explain), r.RestoreRequest, cells)
	if err == nil && plan.Contested != 0 {
		err = r.ContestedBy(plan.Contested)
	}
	if err != nil {
		return r, err
	}
	saved, err := saveList(ctx, j.Store, j.id, plan.Entries)
	if err != nil {
		return r, err
	}
	return restore.AfterPlanning(r, plan, saved, j.Now()), nil
}

func (s *Restorer) question(r fleet.Restore) cellops.Question {
	all, _, _, _ := s.look()
	f, _ := s.Fleet.Record()
	return all.Question(f, r.RestoreRequest)
}

func (s *Restorer) selection(ctx context.Context, r fleet.Restore) (cells selection, _ error) {
	if r.Cell != nil {
		return selection{{*r.Cell, s.nameOf(*r.Cell)}}, nil
	}
	ids, err := loadList[cellops.CellID](ctx, s.Store, r.Number, r.Selected)
	for _, id := range ids {
		cells = append(cells, selected{id: id})
	}
	return cells, err
}

// underHold runs a phase once every node has acknowledged it, and meanwhile keeps the hold to the plan's cells.
func (j *job) underHold(ctx context.Context, r fleet.Restore, phase func(context.Context, fleet.Restore) (fleet.Restore, error)) (fleet.Restore, error) {
	if !j.hasMoves {
		entries, err := loadList[restore.Entry](ctx, j.Store, j.id, r.Plan)
		if err != nil {
			return r, fmt.Errorf("its plan cannot be read: %w", err)
		}
		j.moves, j.hasMoves = restore.Plan{Entries: entries}.Moves(), true
	}
	var narrowing sync.WaitGroup
	defer narrowing.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if r.Cell == nil {
		narrowing.Go(func() { j.keepHoldNarrow(ctx, j.id, j.moves) })
	}
	if err := j.announce(ctx, j.ranges(r), j.explain); err != nil {
		return r, err
	}
	return phase(ctx, r)
}

// takeBack restores the plan's cells. It ends early if the byte budget changes, since the orders under way have their shares of the old one.
func (j *job) takeBack(ctx context.Context, r fleet.Restore) (fleet.Restore, error) {
	if err := j.awaitSecond(ctx, r.Began); err != nil {
		return r, err
	}
	budget, since := j.Fleet.Budget(), j.question(r).Start()
	var tallies restore.Tallies
	order := func(ctx context.Context, node cellops.Node, given sweep.Order) error {
		span := given.Range
		moves, refused := keyspace.Within(j.moves, span, cellops.Move.Hash), cellops.Tally{}
		o := cellops.TakeBack{ID: j.id, Range: span, Moves: moves, Since: since, SkipLaterWrites: r.SkipLaterWrites}
		o.OpensSecond = r.Cell != nil
		if r.Cell == nil {
			o.BytesPerSecond = max(budget/int64(given.Holders), 1)
		} else if name := j.nameOf(*r.Cell); name != "" {
			o.Names = []string{name}
		}
		tally, err := node.TakeBack(ctx, o)
		if err == nil {
			tally.Failure = fmt.Sprintf("%.300s", tally.Failure)
			tallies.Note(span, tally.Plus(refused))
		}
		return err
	}
	saved, savedAt := r.Next, j.Store.Clock.Now()
	progress, err := j.sweep(ctx, sweep.Plan{Wanted: j.ranges(r), From: r.Next}, order, func(swept sweep.Progress) error {
		p := tallies.At(swept)
		j.showProgress(r, p)
		if now := j.Store.Clock.Now(); p.Next != saved && now-savedAt >= timing.SaveCursor && j.save(ctx, r, restore.Advanced(r, p)) == nil {
			saved, savedAt = p.Next, now
		}
		if r.Cell == nil && j.Fleet.Budget() != budget {
			return errBudgetChanged
		}
		return nil
	})
	return restore.Advanced(r, tallies.At(progress)), err
}

func (j *job) showProgress(r fleet.Restore, p restore.Progress) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.shown.Tally, j.shown.Share, j.shown.Reason = r.Plus(p.Total), p.Share, p.Reason
}

// settle runs once no node will restore another cell.
func (j *job) settle(ctx context.Context, r fleet.Restore) (fleet.Restore, error) {
	each := j.each(j.explain)
	plan := mailPlan(r.RestoreRequest, j.moves)
	plan.Stranded = j.Fleet.Nodes().Stranded
	breaks, settled, err := mail.Settle(ctx, each, j.id, plan)
	if err != nil {
		return r, fmt.Errorf("its mail is not settled: %w", err)
	}
	// Orders that were cut short have not said how far they got.
	if r.Cancelled || settled < r.Restored {
		var purged int
		if r.Restored, purged, err = j.countRestored(ctx, each, r); err != nil {
			return r, err
		}
		if unread := r.Restored - purged - settled; unread > 0 {
			r.Failure = fmt.Sprintf("the mail of %d restored cells is not settled, since their past can no longer be read", unread)
		}
	}
	for i := range breaks {
		breaks[i].Sender, breaks[i].Recipient = "", ""
	}
	saved, err := saveList(ctx, j.Store, j.id, breaks)
	if err != nil {
		return r, err
	}
	return restore.AfterSettling(r, restore.CountLetters(breaks), saved), nil
}

func (j *job) countRestored(ctx context.Context, each mail.Each, r fleet.Restore) (count, purged int, _ error) {
	ids := make([]cellops.CellID, len(j.moves))
	for i, m := range j.moves {
		ids[i] = m.Cell
	}
	named, err := nameCells(ctx, each, r, j.question(r).Start(), ids)
	for _, cell := range named {
		if cell.Restored {
			count++
		}
	}
	return max(count, r.Restored), len(ids) - len(named), err
}
