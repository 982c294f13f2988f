package purging

import (
	"context"
	"errors"
	"math"
	"net/http"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/celldb/purgedb"
	"sluice.dev/sluice/internal/node/celldb/timerdb"
	"sluice.dev/sluice/internal/node/command"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/overwrite"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/node/timers"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/purge"
)

const (
	purgeReminder = 30 * time.Second
	// parallelPurges is how many cells of one order are looked at at once.
	parallelPurges = 32
)

var (
	errBeingPurged     = command.Refuse(http.StatusConflict, errors.New("the cell is being purged"))
	ErrErasedMeanwhile = command.Refuse(http.StatusMisdirectedRequest, errors.New("a purge has ended while the past was read"))
)

// Purger is the node's part in its fleet's purges.
type Purger struct {
	// Store has the fleet's intents. It is set before the node holds any cell.
	Store record.Store
	// EraseFiles is set likewise. It returns once the temporary files that the app has now are gone.
	EraseFiles func(context.Context) error

	kernel     *kernel.Live
	overwriter *overwrite.Writer
	// forget takes the names of purged cells out of all that the node reports.
	forget func(purged func(cell string) bool)
	filed  atomic.Uint64
	// filing has the cells whose intents are on their way to the store.
	filing sync.Map
	// erasures counts those of the cells that share a stripe. A past that was read before one must not be committed after it.
	erasures [256]atomic.Uint64
	// lateSlots repeats the flushes of the node's log, and latePacks the sweeps of the cells' ranges.
	lateSlots, latePacks lateSweeper
	keys                 *keyShelf
}

// NewPurger calls forget to have the names of purged cells dropped from all that the node reports.
func NewPurger(k *kernel.Live, overwriter *overwrite.Writer, forget func(purged func(cell string) bool)) *Purger {
	p := &Purger{
		kernel: k, overwriter: overwriter, forget: forget,
		lateSlots: lateSweeper{kernel: k, sweep: func(ctx context.Context, _ []keyspace.Hash) error { return k.Engine.Flush(ctx) }},
		latePacks: lateSweeper{kernel: k, sweep: func(ctx context.Context, erased []keyspace.Hash) error { return sweepHeld(ctx, k.Engine, erased) }},
	}
	p.keys = newKeyShelf(k, &p.Store)
	k.FindPurged = p.keys.find
	return p
}

// Mount serves the orders about purges.
func (p *Purger) Mount(mux *http.ServeMux) {
	rpc.HandleCommand(mux, cellops.PurgePath, p.BeginPurge)
	rpc.Handle(mux, cellops.ErasePath, p.ErasePurged)
	rpc.HandleCommand(mux, cellops.SweepPath, p.SweepErased)
	rpc.HandleCommand(mux, cellops.FlushPath, p.FlushErased)
}

// Filed counts the times that the controller has been told to look for intents.
func (p *Purger) Filed() uint64 { return p.filed.Load() }

// Erasures returns a number that rises when a cell's past is erased, and now and then when another's is.
func (p *Purger) Erasures(cell string) uint64 { return p.erasuresOf(cell).Load() }

func (p *Purger) erasuresOf(cell string) *atomic.Uint64 {
	return &p.erasures[keyspace.HashOf(cell)%keyspace.Hash(len(p.erasures))]
}

// BeginPurge deletes a cell for an operator, and returns once the intent is stored.
func (p *Purger) BeginPurge(ctx context.Context, in purge.Intent) error {
	if !in.ID.Valid() {
		return command.Refuse(http.StatusBadRequest, errors.New("a purge needs an ID that is the same in each attempt"))
	}
	run := func(c *kernel.Call) (struct{}, error) {
		if slices.Contains(overwrite.PurgesOf(c), string(in.ID)) {
			return struct{}{}, nil
		}
		// A mark is removed only after its intent is filed, and in the cell's turn.
		if filed, _, err := purge.Progress(c.Context(), p.Store, in.ID); filed || err != nil {
			return struct{}{}, err
		}
		return struct{}{}, p.overwriter.Apply(c, overwrite.Content{File: overwrite.NoFile(), Purge: in.ID}, nil)
	}
	_, refusal, err := command.Operate(ctx, p.kernel, sched.Request, in.Cell, false, run)
	if kernel.IsDamage(err) {
		_, refusal, err = command.Operate(ctx, p.kernel, sched.Request, in.Cell, true, run)
	}
	if refusal == nil && err == nil {
		err = p.filePurges(ctx, in.Cell)
	}
	return command.ForOperator(refusal, err, false)
}

// reminded is the state of a call in which a purge's timer is due.
type reminded struct{}

// Remind is what a purge's timer does.
func Remind(c *kernel.Call, _ timerdb.Timer) error {
	kernel.State[reminded](c)
	return nil
}

// Committed files the intents of a cell whose purge's timer was due.
func (p *Purger) Committed(c *kernel.Call) {
	if kernel.StateIfAny[reminded](c) != nil {
		p.fileSoon(c.Cell)
	}
}

// fileSoon has a cell's intents filed, unless they are being.
func (p *Purger) fileSoon(cell string) {
	_, taken := p.filing.LoadOrStore(cell, nil)
	if taken {
		return
	}
	go func() {
		defer p.filing.Delete(cell)
		if err := p.filePurges(p.kernel.Context(), cell); err != nil && !kernel.IsMoved(err) && p.kernel.Context().Err() == nil {
			p.kernel.Complain("a purge has to wait", cell, err)
			_ = clock.Sleep(p.kernel.Context(), p.kernel.Clock, timers.Retry.First) // The node has stopped.
		}
	}()
}

// filePurges stores an intent for each of a cell's marks, once those are saved.
func (p *Purger) filePurges(ctx context.Context, cell string) error {
	ids, err := kernel.Transact(ctx, p.kernel, sched.Due, cell, kernel.Job[[]string]{Run: func(c *kernel.Call) ([]string, error) { return purgedb.Of(c.DB).IDs() }})
	if err == nil && len(ids) > 0 {
		err = p.outdateLastPurge(ctx, cell)
	}
	for i := 0; i < len(ids) && err == nil; i++ {
		err = purge.File(ctx, p.Store, purge.Intent{ID: purge.ID(ids[i]), Cell: cell})
	}
	if err != nil || len(ids) == 0 {
		return err
	}
	p.filed.Add(1)
	_, _, err = kernel.Commit(ctx, p.kernel, sched.Due, cell, kernel.Job[struct{}]{Run: func(c *kernel.Call) (_ struct{}, err error) {
		c.StaysEmpty = kernel.IsEmpty(c.View.Info())
		for _, id := range overwrite.PurgesOf(c) {
			if slices.Contains(ids, id) {
				err = errors.Join(err, purgedb.Of(c.DB).Set(id, c.Calendar.ForTimers().Add(purgeReminder).UnixMilli()))
			}
		}
		return struct{}{}, err
	}})
	return err
}

// outdateLastPurge keeps the time of an earlier purge from passing for that of one which is about to be filed, should the mark be lost.
// It writes in the turn of a cell that is marked, so the purge's own time comes later.
func (p *Purger) outdateLastPurge(ctx context.Context, cell string) error {
	last, err := purge.Last(ctx, p.Store, cellops.IDOf(cell).Check)
	if err != nil || !purge.IsErased(last) {
		return err
	}
	_, err = kernel.Transact(ctx, p.kernel, sched.Due, cell, kernel.Job[struct{}]{Run: func(c *kernel.Call) (none struct{}, _ error) {
		if len(overwrite.PurgesOf(c)) == 0 {
			return none, nil
		}
		return none, c.View.AwaitStore(func(ctx context.Context) error { return p.noteLastPurge(ctx, cell, purge.UnderWay) })
	}})
	return err
}

// standing is how a purge finds its cell.
type standing uint8

const (
	// marked cells still have their past.
	marked standing = iota
	// lingering ones are remnants that cannot expire yet.
	lingering
	emptied
	// reborn ones have been written since their deletion, even if they have been deleted again. A fence counts as that.
	reborn
	// ended says that the purge has its receipt. Whatever has the name now is another cell.
	ended
)

// standingOf also empties a remnant that has nothing left but keys, which it files.
func (p *Purger) standingOf(c *kernel.Call, id purge.ID) (standing, error) {
	ids, err := purgedb.Of(c.DB).IDs()
	switch info := c.View.Info(); {
	case err != nil:
		return 0, err
	case slices.Contains(ids, string(id)):
		return marked, nil
	case !kernel.IsEmpty(info), c.DB.BeganFenced():
		return reborn, nil
	case info.Bytes == 0:
		return emptied, nil
	}
	keys, all := p.overwriter.BareKeys(c)
	if !all {
		return lingering, nil
	}
	c.Replace(new(engine.Change))
	return emptied, p.keys.file(c, keys)
}

// orReborn corrects the standing of a cell that has lost its mark, and is empty now. All that its history has came after the purge's deletion.
func (p *Purger) orReborn(ctx context.Context, cell string, found standing) (standing, error) {
	if found != emptied {
		return found, nil
	}
	history, err := p.kernel.Engine.History(ctx, cell)
	switch {
	case errors.Is(err, record.ErrDamaged): // An erasure that was cut short leaves gaps, and must be finished.
		steps, err := p.readableSteps(ctx, cell)
		if slices.ContainsFunc(steps, func(s cellops.Step) bool { return s.Exists }) {
			return reborn, nil
		}
		return emptied, err
	case slices.ContainsFunc(history.Writers, func(w cellops.Writer) bool { return w.Bytes > 0 }):
		return reborn, nil
	}
	return emptied, err
}

// readableSteps returns those of a cell that are later than any damage to its history.
func (p *Purger) readableSteps(ctx context.Context, cell string) (readable cellops.Steps, failure error) {
	now := p.kernel.Calendar.Now().Unix()
	sort.Search(int(now), func(second int) bool {
		steps, err := p.kernel.Engine.Steps(ctx, cell, cellops.Point{At: time.Unix(int64(second), 0)})
		switch {
		case err == nil:
			readable = steps
		case !errors.Is(err, record.ErrDamaged) && !errors.Is(err, cellops.ErrOutsideHistory):
			failure = err
		}
		return err == nil
	})
	return readable, failure
}

// approach finds a cell's standing before anything is erased, and keeps the record of its name's last purge.
func (p *Purger) approach(ctx context.Context, in purge.Intent) (standing, error) {
	found, err := kernel.Transact(ctx, p.kernel, sched.Due, in.Cell, kernel.Job[standing]{Run: func(c *kernel.Call) (standing, error) { return p.standingOf(c, in.ID) }})
	if err != nil || found == lingering {
		return found, err
	}
	if found == marked {
		return found, p.noteLastPurge(ctx, in.Cell, purge.UnderWay)
	}
	over, err := purge.HasReceipt(ctx, p.Store, in.ID)
	// Safeguard: a purge that has ended erases nothing more.
	if over || err != nil {
		return ended, err
	}
	if found, err = p.orReborn(ctx, in.Cell, found); err != nil {
		return found, err
	}
	return found, p.noteLastPurge(ctx, in.Cell, p.kernel.Calendar.Now().Unix())
}

func (p *Purger) noteLastPurge(ctx context.Context, cell string, second int64) error {
	return purge.NoteLast(ctx, p.Store, cellops.IDOf(cell).Check, second)
}

// unmark follows the erasure of a cell's past, and returns the standing that it then has.
func (p *Purger) unmark(ctx context.Context, in purge.Intent) (standing, error) {
	if err := purge.NoteErased(ctx, p.Store, in.ID); err != nil {
		return 0, err
	}
	found, err := kernel.Transact(ctx, p.kernel, sched.Due, in.Cell, kernel.Job[standing]{Run: func(c *kernel.Call) (standing, error) {
		p.erasuresOf(c.Cell).Add(1)
		if c.IsFrozen() { // Its mark stays until its move ends, and holds up no other purge.
			return lingering, nil
		}
		c.StaysEmpty = kernel.IsEmpty(c.View.Info())
		if err := purgedb.Of(c.DB).Remove(string(in.ID)); err != nil {
			return 0, err
		}
		return p.standingOf(c, in.ID)
	}})
	if err == nil {
		found, err = p.orReborn(ctx, in.Cell, found)
	}
	if err != nil || found == lingering {
		return found, err
	}
	return found, p.noteLastPurge(ctx, in.Cell, p.kernel.Calendar.Now().Unix())
}

// ErasePurged takes cells' pasts out of their packs and history, and then the names of those that are empty.
func (p *Purger) ErasePurged(ctx context.Context, intents []purge.Intent) ([]cellops.Erasure, error) {
	p.kernel.Stats.Visit()
	results, standings := make([]cellops.Erasure, len(intents)), make([]standing, len(intents))
	// pass visits each cell that is marked. Then it erases those that have a given standing.
	pass := func(doomed standing, visit func(context.Context, purge.Intent) (standing, error)) error {
		var jobs errgroup.Group
		jobs.SetLimit(parallelPurges)
		for i, in := range intents {
			jobs.Go(func() (err error) {
				if standings[i] == marked {
					standings[i], err = visit(ctx, in)
				}
				return err
			})
		}
		if err := jobs.Wait(); err != nil {
			return err
		}
		var cells []string
		for i, in := range intents {
			results[i].Lingers = standings[i] == lingering
			if standings[i] == doomed {
				cells = append(cells, in.Cell)
			}
		}
		return p.kernel.Engine.Erase(ctx, cells...)
	}
	err := pass(marked, p.approach)
	if err == nil {
		err = pass(emptied, p.unmark)
	}
	for i := 0; i < len(intents) && err == nil; i++ {
		if standings[i] == emptied {
			results[i].Lingers, err = p.confirmErased(ctx, intents[i].Cell)
		}
	}
	return results, command.AboutPast(err)
}

// confirmErased refuses the restores that read a cell's past before its name was erased. It reports whether one has left a remnant meanwhile.
func (p *Purger) confirmErased(ctx context.Context, cell string) (lingers bool, _ error) {
	return kernel.Transact(ctx, p.kernel, sched.Due, cell, kernel.Job[bool]{Run: func(c *kernel.Call) (bool, error) {
		p.erasuresOf(cell).Add(1)
		return celldb.IsRemnant(c.View.Info().Bytes), nil
	}})
}

// SweepErased deletes the packs that had the erased cells.
func (p *Purger) SweepErased(ctx context.Context, erased []keyspace.Hash) error {
	p.latePacks.watch(erased)
	return command.AboutPast(p.kernel.Engine.SweepPacks(ctx, erased...))
}

// FlushErased also takes the cells' names out of the node's reports, since a later leader knows nothing of the purge.
func (p *Purger) FlushErased(ctx context.Context, erased []keyspace.Hash) error {
	hashes := make(map[keyspace.Hash]bool, len(erased))
	for _, hash := range erased {
		hashes[hash] = true
	}
	purged := func(cell string) bool { return cell != "" && hashes[keyspace.HashOf(cell)] }
	p.forget(purged)
	p.lateSlots.watch(erased)
	if err := p.kernel.Engine.Flush(ctx, erased...); err != nil {
		return command.AboutPast(err)
	}
	return p.EraseFiles(ctx)
}

// DuringErasure fails if the damage in some cell's history may only be the gaps of an erasure that was under way. It is
// given what Erasures said before each was read. An intent is stored before an erasure begins, and until it has ended.
func (p *Purger) DuringErasure(ctx context.Context, damaged map[string]uint64) error {
	if len(damaged) == 0 {
		return nil
	}
	intents, _, err := purge.Pending(ctx, p.Store, func(purge.ID) bool { return false }, math.MaxInt)
	if err != nil {
		return err
	}
	for _, in := range intents {
		if _, is := damaged[in.Cell]; is {
			return errBeingPurged
		}
	}
	for cell, erasures := range damaged {
		if p.erasuresOf(cell).Load() != erasures {
			return ErrErasedMeanwhile
		}
	}
	return nil
}

// MayRestore fails if a purge is to erase the past that a restore has read, or has erased it since.
// It is given what Erasures said before that was read.
func (p *Purger) MayRestore(c *kernel.Call, erasures uint64) error {
	if len(overwrite.PurgesOf(c)) > 0 {
		return errBeingPurged
	}
	if p.Erasures(c.Cell) != erasures {
		return ErrErasedMeanwhile
	}
	return nil
}
