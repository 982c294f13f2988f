package kernel

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/celldb"
	"sluice.dev/sluice/internal/node/memo"
	"sluice.dev/sluice/internal/protocol/cellmove"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/link"
)

// Call is one run of a job or of the app's code in one cell, and runs that code at most once.
type Call struct {
	*Program
	Cell string
	// Caller is whom App.Admit named, in a request's handler or for its socket's messages.
	Caller string
	// Request is set in a request's handler.
	Request *link.Request
	// AskedByOnRestore lets a question see a cell whose own OnRestore has yet to run, since two of those may ask each other.
	AskedByOnRestore bool
	// DB and Tx are nil in a task, App.Admit and App.OnSignal, which have no transaction.
	DB   *celldb.Session
	Tx   *sql.Tx
	View *View

	// A job or a hook sets these to say what is to be committed.

	// StaysEmpty says that the cell does not exist, and that what the session records must not make it.
	StaysEmpty bool
	// RenewsWake says that the cell's wake time is worked out afresh, and committed even if nothing else has changed.
	RenewsWake bool
	// OwesClose is as in cellops.Info, for the cell as the call leaves it. Hooks.Prepare sets it.
	OwesClose bool
	// Overwrites says that the transaction deletes, replaces or restores the cell.
	Overwrites bool
	// ChangesData has the commit count as a change to the app's data, whatever the session wrote.
	ChangesData bool
	// Cancels is as in cellops.Origin.
	Cancels bool
	// BeginsLeg says that the release is about to call a run's function: see cellops.Origin.BeginsLeg.
	BeginsLeg bool
	// ByOperator says that such a change is an operator's, and not the app's.
	ByOperator bool
	// Origin, if set, is the commit's, whatever the fields above say.
	Origin *cellops.Origin

	kernel Kernel
	hooks  Hooks
	// rowsBefore is how many rows the session had changed when the app began.
	rowsBefore int64
	// migratedRepeatably says that the cell existed, and that the session began with migrations that write no rows and have constant defaults.
	migratedRepeatably bool
	// migratedBytes is what migrations have added to a cell that existed.
	migratedBytes int64
	// addedNothing says that the app has run under a storage quota, and has not made a cell or filled one further.
	addedNothing bool
	// replaced says that replacement is committed, not what the session wrote.
	replaced    bool
	replacement *engine.Change
	// nextFence is from SetsFence.
	nextFence *cellmove.Fence
	// heardFrom is the socket whose message the app was given, if any.
	heardFrom string
	// readOnly is from ForbidWrites.
	readOnly atomic.Bool

	// library is held during WhileAppRuns, and guards usedMemory and the setting of appReturned.
	library     sync.Mutex
	appReturned atomic.Bool
	usedMemory  *memo.Memory

	// mu guards what the app's goroutines may set.
	mu sync.Mutex
	// states is for State. Most fit in fewStates.
	states    []any
	fewStates [3]any
	// refused is why the node cannot grant what the app asked for, whatever the app then answers.
	refused error
	// effect says that the app has asked for something that must not happen twice, besides its writes.
	effect bool
}

func newCall(p *Program, k Kernel, hooks Hooks, v *View) *Call {
	c := &Call{Program: p, Cell: v.Cell, View: v, kernel: k, hooks: hooks}
	c.states = c.fewStates[:0]
	return c
}

// Context ends when the call's transaction is over or abandoned. A task's call has none.
func (c *Call) Context() context.Context { return c.View.ctx }

// Complain notes what went wrong in the call's cell.
func (c *Call) Complain(message string, err error, more ...any) {
	c.View.complain(c.kernel, message, err, more...)
}

// Rehearsing implements sluice.Rehearsing.
func (c *Call) Rehearsing() bool { return c.kernel.Rehearsing() }

// ErrFatalEvent is the failure of an event that the app is not given again.
var ErrFatalEvent = errors.New("the last two nodes died while they handled this")

// CheckSurvivable fails with [ErrFatalEvent] if an event has taken down two nodes in a row, as far as can be told.
func (c *Call) CheckSurvivable(e Event) error {
	if c.kernel.isFatal(c.Cell, e) {
		return ErrFatalEvent
	}
	return nil
}

// Suspension is how much longer the cell is suspended because its code was running when nodes died, or zero.
func (c *Call) Suspension() time.Duration { return c.kernel.suspension(c.Cell) }

// RunApp brings the cell's schema up to date and runs f, which may Deliver an event to the app. After an error, the session must be undone.
func (c *Call) RunApp(e Event, f func(context.Context) error) error {
	// Safeguard: the app does not run in a fenced cell.
	if err := c.CheckFence(); err != nil {
		return err
	}
	v := c.View
	if v.isSnapshot() {
		if err := c.beginRead(); err != nil {
			return err
		}
	}
	if c.mustMigrateApart() {
		return errMigratesApart
	}
	if e.Kind != RestoreEvent {
		if err := c.checkRestored(); err != nil {
			return err
		}
	}
	if err := c.kernel.enter(v, e); err != nil {
		return err
	}
	v.ranApp.Store(true)
	if err := c.migrate(); err != nil {
		return err
	}
	if c.noteMigrationOfRows(); c.mustMigrateApart() {
		v.ranApp.Store(false)
		return errMigratesApart
	}
	c.rowsBefore = c.DB.RowsChanged()
	usedBefore := c.usedOfQuota()
	var failure error
	broken := c.DB.RunApp(func(tx *sql.Tx) {
		c.Tx = tx
		start := v.ownTime()
		v.Conduct.begin(e, start)
		failure = c.lend(v.ctx, f)
		v.appTime.Store(int64(max(v.ownTime()-start, 1)))
	})
	if broken != nil && v.ctx.Err() == nil {
		if _, runsAgain := errors.AsType[*celldb.LateTablesError](broken); !runsAgain {
			c.Complain("a transaction failed", broken)
		}
		return broken
	}
	c.addedNothing = usedBefore > 0 && c.usedOfQuota() <= usedBefore
	return cmp.Or(c.refused, broken, failure)
}

// usedOfQuota returns the bytes that the cell uses so far, or zero if it did not exist or there is no storage quota.
func (c *Call) usedOfQuota() int64 {
	if c.Limits.StoredBytes == 0 || IsEmpty(c.View.Info()) {
		return 0
	}
	used, _ := c.DB.UsedBytes() // A session that has failed commits nothing.
	return used
}

// ErrAppReturned is what the library tells a goroutine that has outlived its handler.
var ErrAppReturned = errors.New("the handler has returned, and its transaction has ended")

// WhileAppRuns does something that the app has asked of the library, unless the app's function has returned.
// Such calls take turns, and each is over before the transaction goes on to its end.
func (c *Call) WhileAppRuns(f func() error) error {
	c.library.Lock()
	defer c.library.Unlock()
	if c.appReturned.Load() {
		return ErrAppReturned
	}
	return f()
}

// lend runs f, during which the app may use the call.
func (c *Call) lend(ctx context.Context, f func(context.Context) error) error {
	defer c.endApp()
	return f(ctx)
}

func (c *Call) endApp() {
	c.library.Lock()
	defer c.library.Unlock()
	c.appReturned.Store(true)
}

// finish ends the session, and returns what the engine is to commit, given the cell's last wake time.
func (c *Call) finish(was int64) (*engine.Change, error) {
	wake, err := c.hooks.Prepare(c, was)
	switch {
	case err != nil:
		return nil, err
	case c.replaced:
		return c.replacement, nil
	}
	// Safeguard: a write that migrates waits.
	onlyMigrated := c.migratedRepeatably && !c.DB.Wrote()
	changed, err := c.DB.Finish()
	if err != nil {
		return nil, err
	}
	wake = c.hooks.FinalWake(c, wake, changed != nil)
	wakesAsBefore := wake == was && c.OwesClose == c.View.Info().OwesClose
	switch {
	case changed == nil && c.RenewsWake && !wakesAsBefore:
		change := c.WakeAt(wake)
		change.OwesClose = c.OwesClose
		return change, nil
	case changed == nil:
		return nil, nil
	case c.StaysEmpty:
		return &engine.Change{Patch: celldb.AsRemnant(*changed), Wake: wake}, nil
	}
	schema, _ := c.DB.SchemaID(c.View.Info().SchemaID) // Without one, a rehearsal reads the cell.
	return &engine.Change{
		Patch: *changed, Wake: wake, OwesClose: c.OwesClose, SchemaID: schema,
		Repeatable: onlyMigrated && wakesAsBefore, MigratedBytes: c.migratedBytes, Incidental: c.addedNothing,
	}, nil
}

// MarkIncidental lets a transaction in which the app does not run take the room that the storage quota keeps for Sluice's own records.
func (c *Call) MarkIncidental() { c.addedNothing = true }

// Replace has the transaction commit change, or nothing, in place of what the session wrote.
func (c *Call) Replace(change *engine.Change) { c.replaced, c.replacement = true, change }

// Replacement returns what Replace was given, if it was called.
func (c *Call) Replacement() (_ *engine.Change, replaced bool) { return c.replacement, c.replaced }

// Refuse has the app's run fail with err, whatever the app makes of that.
func (c *Call) Refuse(err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.refused = err
}

// NoteEffect says that the app has asked for something that must not happen twice, and that is no write of the session's.
func (c *Call) NoteEffect() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.effect = true
}

// HasEffect reports whether running the call again would do something twice.
// Unless it is to be exact, a statement that tried to write and changed nothing counts too.
func (c *Call) HasEffect(exact bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.effect || c.DB.Deletion() != celldb.NoDeletion || c.DB.Wrote() && (!exact || c.DB.RowsChanged() != c.rowsBefore || c.DB.ChangedSchema())
}
