package tasks

import (
	"context"
	"crypto/rand"
	"runtime/pprof"
	"strconv"
	"strings"

	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/celldb/maildb"
	"sluice.dev/sluice/internal/node/celldb/taskdb"
	"sluice.dev/sluice/internal/node/delivery"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/link"
)

// keptPrefix begins the name of a kept task. No timer has such a name.
const keptPrefix = "kept:"

// Kept is a task that runs and reports as one from [Start] does, but whose record its [Keeper] has, and checks with [Roster.Watch].
type Kept struct {
	// Route and Closure are as in kernel.Task.
	Route   string
	Closure app.Closure
	// Run returns the task's result, or nil if the task is lost. Its error is only evidence on the release.
	Run func(context.Context, *kernel.Call, *Line) ([]byte, error)
}

// Keeper gives the jobs that bring a cell the news of kept tasks. A job's status is 410 if the task is not wanted.
type Keeper interface {
	PartJob(task string, part maildb.Letter) delivery.Job
	NewsJob(news delivery.Parcel) delivery.Job
}

// StartKept starts a task once the transaction is saved, and returns its name, from which KeptNumber reads the number. No savepoint undoes it.
func StartKept(c *kernel.Call, number int64, task Kept) string {
	t := newStarted(keptPrefix+strconv.FormatInt(number, 10)+":"+rand.Text()+nodeMark+c.Name, task.Closure)
	t.kept = &task
	want(c, t)
	return t.timer
}

// KeptNumber returns zero for a name that is not from StartKept.
func KeptNumber(task string) int64 {
	digits, _, _ := strings.Cut(strings.TrimPrefix(task, keptPrefix), ":")
	number, _ := strconv.ParseInt(digits, 10, 64)
	return number
}

// runKept returns a kept task's result.
func (rn *Runner) runKept(working context.Context, cell string, proof engine.Proof, t *started) taskdb.Result {
	var result []byte
	run := func(ctx context.Context, c *kernel.Call) (err error) {
		result, err = t.kept.Run(ctx, c, &Line{ctx: ctx, kernel: rn.kernel, cell: cell, task: t})
		return err
	}
	_ = rn.kernel.RunTask(working, proof, kernel.Task{Cell: cell, Route: t.kept.Route, Cause: t.cause, Closure: t.work, Run: run}) // See Kept.Run.
	if result == nil {
		return taskdb.Result{State: taskdb.Lost}
	}
	return taskdb.Result{State: taskdb.Succeeded, Data: result}
}

// Line is a kept task's way to its cell.
type Line struct {
	ctx    context.Context
	kernel *kernel.Live
	cell   string
	task   *started
}

// Send is sluice.Progress, but keeps the part. It refuses any once the task's context has ended, since that may be all that the part tells of.
func (l *Line) Send(part []byte) error {
	if l.ctx.Err() != nil {
		return context.Cause(l.ctx)
	}
	return l.task.send(l.ctx, part)
}

// Flush returns nil once the cell has saved all parts.
func (l *Line) Flush() error {
	for {
		l.task.mu.Lock()
		roomier, unsent, ended := l.task.roomier, len(l.task.parts), l.task.result.State != taskdb.UnderWay
		l.task.mu.Unlock()
		if ended {
			return errUnwanted
		} else if unsent == 0 {
			return context.Cause(l.ctx)
		}
		select {
		case <-roomier:
		case <-l.ctx.Done():
			return context.Cause(l.ctx)
		}
	}
}

// Departed reports whether the cell is not known to be on this node.
func (l *Line) Departed() bool { return l.kernel.Engine.Holds(l.ctx, l.cell) != nil }

// IsWanted is false once the task's context has ended.
func (l *Line) IsWanted() bool { return l.ctx.Err() == nil }

// Tell counts a piece of the task's work as evidence on the release.
func (l *Line) Tell(call evidence.Call) { l.kernel.Tell(l.cell, call) }

// TransactFor runs a job on a kept task's cell, as [Transact] does. After an error it may or may not have taken effect.
func TransactFor[T any](l *Line, j kernel.Job[T]) (T, error) {
	pprof.SetGoroutineLabels(context.Background()) // As in Transact.
	defer pprof.SetGoroutineLabels(l.ctx)
	l.kernel.Stats.Touch()
	result, proof, err := commitBetweenStalls(l.ctx, l.kernel, l.cell, j)
	if err == nil {
		err = kernel.Prove(engine.WithoutLease(l.ctx), proof)
	}
	return result, err
}

// unsampled is the kernel.Sampler of kept tasks' news, which runs none of the app's code.
type unsampled struct{}

func (unsampled) ObserverOf(*link.Request) kernel.Observer { return nil }
func (unsampled) SamplesWrites() bool                      { return false }
