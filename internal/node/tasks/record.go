package tasks

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"sluice.dev/sluice/internal/node/answers"
	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/celldb/maildb"
	"sluice.dev/sluice/internal/node/celldb/taskdb"
	"sluice.dev/sluice/internal/node/celldb/timerdb"
	"sluice.dev/sluice/internal/node/delivery"
	"sluice.dev/sluice/internal/node/heartbeat"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/reply"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/evidence"
)

// save has the timer fire at once if the task has ended, and otherwise when its next check is due.
func save(c *kernel.Call, t taskdb.Record) error {
	if t.Result.State == taskdb.UnderWay {
		return saveFor(c, t, heartbeat.CheckInterval)
	}
	return saveFor(c, t, 0)
}

func saveFor(c *kernel.Call, t taskdb.Record, wait time.Duration) error {
	return taskdb.Of(c.DB).Save(t, c.Calendar.ForTimers().Add(wait).UnixMilli())
}

// Fire is what a task's timer does. It checks on a task that is under way, and calls App.OnResult for one that has ended.
func (r *Roster) Fire(c *kernel.Call, timer timerdb.Timer) error {
	t := taskdb.RecordOf(timer)
	if t.Result.State == taskdb.UnderWay {
		return r.check(c, t)
	}
	if !c.App.Has(app.OnResult) {
		return c.Lacking(evidence.Tasks, "OnResult", "OnResult")
	}
	c.Resume(delivery.TaskKey(c.Cell, t.ID))
	c.View.Conduct.Heard(t.Result.Data)
	return c.RunApp(kernel.Event{ID: kernel.NewEvent("OnResult", t.ID, 0).ID, Kind: "OnResult", Name: t.Name}, func(ctx context.Context) error {
		if err := taskdb.Of(c.DB).Remove(t.ID); err != nil {
			return err
		}
		result, failure := t.Result.ForApp()
		return c.Notify(ctx, app.Event{Kind: app.OnResult, Name: t.Name, Data: result, Failure: failure})
	})
}

// check gives the task up unless it may be alive.
func (r *Roster) check(c *kernel.Call, t taskdb.Record) error {
	if next, alive := r.Watch(c, t.ID); alive && (!r.Impatient || !r.HasExited(t.ID)) {
		return saveFor(c, t, next)
	}
	t.Result.State = taskdb.Lost
	return save(c, t)
}

// Watch reports whether a task runs on this node or has been heard from, and if so how soon to ask again. One whose node is alive may only
// be cut off, and gets as long as that node would go on trying.
func (r *Roster) Watch(c *kernel.Call, task string) (next time.Duration, alive bool) {
	if r.has(c.Cell, task) {
		return heartbeat.CheckInterval, true
	}
	next, alive = r.heartbeats.Check(task, c.View.Tenure(), 0)
	if _, node, named := strings.Cut(task, nodeMark); named && node != c.Name {
		vouched := r.Witness.Vouches(node) // The controller must have been asked before the task falls silent.
		switch {
		case alive:
		case vouched || r.signals(c, node):
			next, alive = r.heartbeats.Check(task, c.View.Tenure(), time.Duration(c.Limits.GraceMillis)*time.Millisecond+parcelTime(c.Program))
		default:
			r.Witness.TakeForDead(node)
		}
	}
	return next, alive
}

// signals reports whether a node may be alive, by what the store says.
func (r *Roster) signals(c *kernel.Call, node string) (alive bool) {
	_ = c.View.AwaitStore(func(ctx context.Context) error { // It fails only in a transaction that has been abandoned.
		alive = r.Beacon.MayBeAlive(ctx, node)
		return nil
	})
	return alive
}

// progress gives a part to App.OnProgress, unless the cell has had it.
func progress(c *kernel.Call, t taskdb.Record, part maildb.Letter) error {
	switch {
	case part.Seq <= t.Parts:
		return nil
	case part.Seq > t.Parts+1: // The cell has gone back to an earlier state.
		t.Result.State = taskdb.Lost
		return save(c, t)
	case !c.App.Has(app.OnProgress):
		return c.Lacking(evidence.Tasks, "OnProgress", "OnProgress")
	}
	c.Resume(delivery.TaskKey(c.Cell, t.ID))
	c.View.Conduct.Heard(part.Payload)
	return c.RunApp(kernel.Event{ID: kernel.NewEvent("OnProgress", t.ID, uint64(part.Seq)).ID, Kind: "OnProgress", Name: t.Name}, func(ctx context.Context) error {
		t.Parts = part.Seq
		if err := save(c, t); err != nil {
			return err
		}
		return c.Notify(ctx, app.Event{Kind: app.OnProgress, Name: t.Name, Data: part.Payload})
	})
}

// withTaskRecord runs f if the task is under way, as far as its cell knows. Otherwise nothing more is wanted of the task.
func withTaskRecord(c *kernel.Call, id string, f func(taskdb.Record) error) (reply.Answer, error) {
	t, _, err := taskdb.Of(c.DB).Find(id)
	if err == nil && t.Result.State == taskdb.UnderWay {
		return reply.Answer{Status: http.StatusOK}, f(t)
	}
	return reply.Answer{Status: http.StatusGone}, err
}

// ProgressJob brings a cell a part of a task's progress. A failure ends the task.
func ProgressJob(id string, part maildb.Letter) delivery.Job {
	run := func(c *kernel.Call) (reply.Answer, error) {
		return withTaskRecord(c, id, func(t taskdb.Record) error { return progress(c, t, part) })
	}
	return delivery.Job{Run: run, Undone: func(c *kernel.Call, _ reply.Answer, failure error) (reply.Answer, error) {
		_, err := newsJob(delivery.Parcel{From: id, Result: delivery.ErrorResult(failure)}).Run(c)
		return reply.Answer{Status: http.StatusGone}, err
	}}
}

// newsJob records a task's result. For a task that is under way it only says whether the cell still wants it. It runs none of the app's code.
func newsJob(news delivery.Parcel) delivery.Job {
	return delivery.Job{Run: func(c *kernel.Call) (reply.Answer, error) {
		return withTaskRecord(c, news.From, func(t taskdb.Record) error {
			if news.Result.State == taskdb.UnderWay {
				return nil
			}
			if err := admitResult(c, int64(len(news.Result.Data))); err != nil {
				return err
			}
			t.Result = news.Result
			return save(c, t)
		})
	}}
}

var errResultsWaiting = fmt.Errorf("%w: the cell has too many results that App.OnResult has not taken", sched.ErrOverloaded)

// admitResult refuses a task's long result while others that wait for App.OnResult take a SpareShare of the cell's limit.
// The task's node keeps it, and tries again.
func admitResult(c *kernel.Call, bytes int64) error {
	const least = maxNameBytes + answers.BriefBytes // The record of a task that is under way is shorter.
	if bytes <= least {
		return nil
	}
	waiting, err := taskdb.Of(c.DB).Bytes(least)
	if waiting > 0 && waiting+bytes > c.Limits.CellBytes/answers.SpareShare {
		return errResultsWaiting
	}
	return err
}
