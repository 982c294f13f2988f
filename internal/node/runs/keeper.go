package runs

import (
	"cmp"
	"fmt"
	"time"

	"sluice.dev/sluice/internal/node/celldb/rundb"
	"sluice.dev/sluice/internal/node/celldb/timerdb"
	"sluice.dev/sluice/internal/node/heartbeat"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/tasks"
	"sluice.dev/sluice/internal/node/timers"
)

// Retention is how long a run's state and output outlast its end.
const Retention = 24 * time.Hour

// mostLosses is how many legs in a row may be lost before their run counts as stuck.
const mostLosses = 3

// Keeper is the cell's side of its runs. It is a tasks.Keeper.
type Keeper struct{ Roster *tasks.Roster }

// Fire is what timerdb.Runs does. It sees to the run that is due first.
func (k Keeper) Fire(c *kernel.Call, _ timerdb.Timer) error {
	table := rundb.Of(c.DB)
	r, err := table.Next()
	if err != nil || r.Number == 0 || r.Due > now(c) {
		return cmp.Or(err, table.SetTimer())
	}
	kernel.State[seen](c)
	switch {
	case r.State.Ended():
		return cmp.Or(table.Remove(r), forgetClosedLaggards(c))
	// Safeguard: a run that was restored or imported waits.
	case r.State == rundb.Held: // It is due only so that the cell's next node learns of it.
		return dueIn(c, r, timers.Retry.Most)
	case r.Leg != "":
		if next, alive := k.Roster.Watch(c, r.Leg); alive && !k.Roster.HasExited(r.Leg) {
			return dueIn(c, r, next)
		}
		return lose(c, r)
	case r.Wait != rundb.Wait{}:
		return endWait(c, r)
	}
	return begin(c, r)
}

// Hasten makes the runs due that a cell's new node should look at: it may have to replace a leg, or have the code that a stuck run needs.
func Hasten(c *kernel.Call) error {
	live, err := rundb.Of(c.DB).Live()
	for _, r := range live {
		if r.State != rundb.Waiting {
			err = cmp.Or(err, dueIn(c, r, 0))
		}
	}
	return err
}

func dueIn(c *kernel.Call, r rundb.Run, wait time.Duration) error {
	r.Due = now(c) + wait.Milliseconds()
	return rundb.Of(c.DB).Save(r)
}

// begin starts a leg.
func begin(c *kernel.Call, r rundb.Run) error {
	if left := c.Suspension(); left > 0 {
		return dueIn(c, r, left)
	}
	if full, err := isFull(c); full || err != nil {
		return cmp.Or(err, stall(c, r, errFull.Error()))
	}
	l, err := newLeg(c, r)
	if err != nil {
		return err
	}
	// A stuck run stays so until its leg gets past the journal, so that the status does not flicker.
	if r.State != rundb.Stuck {
		r.State = rundb.Running
	}
	r.Leg, r.Parts = tasks.StartKept(c, r.Number, l.task()), 0
	l.name, c.BeginsLeg = r.Leg, true
	return dueIn(c, r, heartbeat.CheckInterval)
}

// lose gives up a leg. The next begins at once, unless legs keep getting lost.
func lose(c *kernel.Call, r rundb.Run) error {
	var wait time.Duration
	if r.Failures > 0 {
		wait = timers.RetryAfter(r.Failures - 1)
	}
	if r.Failures+1 >= mostLosses {
		markStuck(c, &r, fmt.Sprintf("run %q keeps being lost at call %d: its process ends, an error is not caught, or the grace after a move runs out", r.Function, r.Entries+1), wait)
	}
	return retryIn(c, r, wait)
}

// stall sets a run aside that cannot go on as things are.
func stall(c *kernel.Call, r rundb.Run, reason string) error {
	wait := timers.RetryAfter(r.Failures)
	markStuck(c, &r, reason, wait)
	return retryIn(c, r, wait)
}

func markStuck(c *kernel.Call, r *rundb.Run, reason string, retry time.Duration) {
	kernel.State[seen](c)
	c.Complain("a run is stuck", stuckError(reason), "run", r.ID, "retry", retry)
	r.State, r.Reason = rundb.Stuck, reason
}

// retryIn gives up a run's leg, and has the next begin after a wait.
func retryIn(c *kernel.Call, r rundb.Run, wait time.Duration) error {
	r.Leg, r.Failures = "", r.Failures+1
	if err := voidStep(c, &r); err != nil {
		return err
	}
	return dueIn(c, r, wait)
}

// endWait ends a run's wait with a signal or with its time, or else lets it go on.
func endWait(c *kernel.Call, r rundb.Run) error {
	table, wait := rundb.Of(c.DB), r.Wait
	entry := rundb.Item{Kind: wait.Kind, Name: wait.Name}
	signal, signalled, err := signalFor(c, r)
	switch {
	case err != nil:
		return err
	case signalled:
		entry.Data = signal.Data
		r.JournalBytes -= int64(len(entry.Data))
		if err := table.Drop(r, rundb.Signals, signal.Seq); err != nil {
			return err
		}
	case wait.Until <= now(c):
		entry.Failed = wait.Kind == rundb.WaitFor
	default:
		r.State, r.Reason, r.Due = rundb.Waiting, "", wait.Until
		return table.Save(r)
	}
	r.Wait, r.Due = rundb.Wait{}, now(c)
	return record(c, r, entry)
}

// record adds an entry to a run's journal, and saves the run.
func record(c *kernel.Call, r rundb.Run, entry rundb.Item) error {
	r.Entries, r.JournalBytes = r.Entries+1, r.JournalBytes+int64(len(entry.Data))
	if r.JournalBytes > MaxJournalBytes {
		return end(c, r, rundb.Failed, fmt.Sprintf("the run's journal is over the limit of %d MiB", MaxJournalBytes>>20))
	}
	if r.State == rundb.Stuck {
		kernel.State[seen](c)
	}
	r.State, r.Reason, r.Failures, r.Loose, r.FirmChunk = rundb.Running, "", 0, 0, r.LastChunk
	entry.Seq = r.Entries
	if err := rundb.Of(c.DB).Put(r, rundb.Journal, entry); err != nil {
		return err
	}
	if full, err := isFull(c); full || err != nil {
		kernel.State[changed](c)
		return cmp.Or(err, stall(c, r, errFull.Error()))
	}
	return rundb.Of(c.DB).Save(r)
}

// end erases a run's journal. However the run has ended, that is a change to the app's data, which a restore can undo.
func end(c *kernel.Call, r rundb.Run, state rundb.State, reason string) error {
	kernel.State[seen](c)
	c.ChangesData = true
	table := rundb.Of(c.DB)
	r.State, r.Reason, r.Leg, r.Wait, r.JournalBytes = state, reason, "", rundb.Wait{}, 0
	return cmp.Or(tellFollowers(c, r, farewell(r)...),
		table.Clear(r, rundb.Followers), table.Clear(r, rundb.Journal), dueIn(c, r, Retention), bequeathSignals(c, r))
}
