package kernel

import (
	"context"
	"time"

	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/celldb/timerdb"
	"sluice.dev/sluice/internal/node/sched"
)

// The commit that restores or imports a cell sets timerdb.Restored, if the app has OnRestore. That runs when the timer
// fires, or before any other code of the app's gets the cell, whichever comes first.

// RestoreEvent is the Kind of its Event.
const RestoreEvent = "OnRestore"

const (
	// errOwesOnRestore has a job's turn go to App.OnRestore first.
	errOwesOnRestore = Refusal("the cell has yet to run OnRestore")
	// errOnRestoreFailed is what a client may know. The app's words may quote the cell's data.
	errOnRestoreFailed = Refusal("OnRestore has failed in this cell, and the fleet's log says why")
)

// checkRestored fails if App.OnRestore has yet to succeed in the cell.
func (c *Call) checkRestored() error {
	if !c.App.Has(app.OnRestore) || c.View.Info().Wake == 0 || c.AskedByOnRestore || c.Rehearsing() {
		return nil
	}
	timer, err := timerdb.Of(c.DB).Find(timerdb.Restored)
	// Safeguard: OnRestore comes before the app's other code.
	if timer.Due == 0 || err != nil {
		return err
	}
	if c.View.isSnapshot() {
		return ErrNeedsTurn
	}
	return errOwesOnRestore
}

// FireRestored is what timerdb.Restored does. Its payload is the cause.
func FireRestored(c *Call, timer timerdb.Timer) error {
	if !c.App.Has(app.OnRestore) { // As after a rollback.
		return timerdb.Of(c.DB).Cancel(timer.Name)
	}
	c.View.Conduct.Excuse() // The release that this one is compared with had no such work.
	return c.RunApp(NewEvent(RestoreEvent, "", uint64(timer.Due)), func(ctx context.Context) error {
		if err := timerdb.Of(c.DB).Cancel(timer.Name); err != nil {
			return err
		}
		return c.Notify(ctx, app.Event{Kind: app.OnRestore, Name: string(timer.Payload)})
	})
}

// runOnRestore follows errOwesOnRestore, in the same turn. The proof of the job that comes next covers its commit.
func runOnRestore(ctx context.Context, k *Live, turn sched.Turn, arrived time.Time) error {
	run := func(c *Call) (none struct{}, _ error) {
		timer, err := timerdb.Of(c.DB).Find(timerdb.Restored)
		if timer.Due == 0 || err != nil {
			return none, err
		}
		return none, FireRestored(c, timer)
	}
	undone := func(c *Call, none struct{}, failure error) (struct{}, error) {
		c.Complain("OnRestore failed", failure)
		return none, errOnRestoreFailed
	}
	_, _, err := CommitInTurn(ctx, k, turn, Job[struct{}]{Run: run, Undone: undone, Arrived: arrived})
	return err
}
