package tasks

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/backoff"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/celldb/maildb"
	"sluice.dev/sluice/internal/node/celldb/taskdb"
	"sluice.dev/sluice/internal/node/delivery"
	"sluice.dev/sluice/internal/node/heartbeat"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/protocol/tracing"
)

const (
	// A task that has outlasted its grace gets lossTime to say so, which only spares the cell's holder from finding that out.
	lossTime     = 2 * time.Second
	maxNameBytes = 1024
	// nodeMark comes before the name of a task's node in that of its timer, unless an earlier version has started it.
	nodeMark = "@"
)

var (
	errGraceOver = errors.New("the task's cell has moved, and limits.grace is over")
	errUnwanted  = errors.New("the task has ended, or its cell has given it up")
	newsRetry    = backoff.Policy{First: 20 * time.Millisecond, Most: time.Second}
)

// started is a task from sluice.Start, in the process that runs it.
type started struct {
	timer string
	// began is when the task was asked for.
	began time.Time
	work  app.Closure
	cause tracing.Cause
	// kept is nil for a task from sluice.Start.
	kept *Kept
	// news rings when there is more to send.
	news clock.Bell

	mu sync.Mutex
	// parts have not been taken yet, and weigh weight. roomier is closed when some are.
	parts   []maildb.Letter
	weight  int
	count   int64
	roomier chan struct{}
	result  taskdb.Result
}

// Start implements sluice.Start.
func Start(c *kernel.Call, name string, work app.Closure) error {
	switch {
	case !c.App.Has(app.OnResult):
		return errors.New("sluice.Start needs App.OnResult")
	case len(name) > maxNameBytes:
		return fmt.Errorf("a task's name of %d bytes is over the limit of %d", len(name), maxNameBytes)
	}
	t := newStarted(string(taskdb.Timers)+rand.Text()+nodeMark+c.Name, work)
	if err := save(c, taskdb.Record{ID: t.timer, Name: name}); err != nil {
		return err
	}
	c.Leave(delivery.TaskKey(c.Cell, t.timer))
	want(c, t)
	return nil
}

func newStarted(timer string, work app.Closure) *started {
	return &started{timer: timer, began: time.Now(), work: work, news: clock.NewBell(), roomier: make(chan struct{})}
}

// want has a task run once the call is committed.
func want(c *kernel.Call, t *started) {
	t.cause = c.View.Onward()
	w := kernel.State[wanted](c)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.started = append(w.started, t)
}

// Prepare drops the started tasks whose records a savepoint has undone, or that go with a deleted cell.
func Prepare(c *kernel.Call) (err error) {
	w := kernel.StateIfAny[wanted](c)
	if w == nil {
		return nil
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if c.Overwrites {
		w.started = nil
	}
	w.started = slices.DeleteFunc(w.started, func(t *started) bool {
		if t.kept != nil {
			return false
		}
		_, found, looking := taskdb.Of(c.DB).Find(t.timer)
		err, c.ChangesData = errors.Join(err, looking), c.ChangesData || found
		return !found
	})
	return err
}

// Progress implements sluice.Progress.
func Progress(ctx context.Context, c *kernel.Call, part []byte) error {
	task := kernel.StateIfAny[running](c)
	if task == nil || task.started == nil {
		return errors.New("sluice.Progress is for a task from sluice.Start, outside any transaction")
	}
	if err := delivery.CheckPayload("a part", part); err != nil {
		return err
	}
	return task.started.send(ctx, slices.Clone(part))
}

// send queues a part, once there is room for it.
func (t *started) send(ctx context.Context, part []byte) error {
	for weight := maildb.LetterWeight + len(part); ; {
		t.mu.Lock()
		roomier, ended, fits := t.roomier, t.result.State != taskdb.UnderWay, t.weight+weight <= delivery.ParcelWeight
		if fits && !ended {
			t.count, t.weight = t.count+1, t.weight+weight
			t.parts = append(t.parts, maildb.Letter{Postmark: maildb.Postmark{Seq: t.count}, Payload: part})
		}
		t.mu.Unlock()
		if ended {
			return errUnwanted
		} else if fits {
			t.news.Ring()
			return nil
		}
		select {
		case <-roomier:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// end takes only the first result.
func (t *started) end(e taskdb.Result) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.result.State == taskdb.UnderWay {
		t.result = e
	}
	t.news.Ring()
}

func (t *started) unsent() delivery.Parcel {
	t.mu.Lock()
	defer t.mu.Unlock()
	return delivery.Parcel{From: t.timer, Items: t.parts, Result: t.result}
}

func (t *started) taken(count int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, part := range t.parts[:count] {
		t.weight -= maildb.LetterWeight + len(part.Payload)
	}
	close(t.roomier)
	t.parts, t.roomier = t.parts[count:], make(chan struct{})
}

// runStarted returns once the task's cell has its result, or cannot be told any more.
func (rn *Runner) runStarted(cell string, tenure context.Context, proof engine.Proof, t *started) {
	defer rn.roster.remove(cell, t)
	telling, hangUp := context.WithCancel(rn.life)
	defer hangUp()
	working, stop := context.WithCancelCause(telling)
	defer stop(errUnwanted)
	go func() {
		e := taskdb.Result{State: taskdb.Lost}
		defer func() { t.end(e) }()
		if t.kept != nil {
			e = rn.runKept(working, cell, proof, t)
			return
		}
		var result []byte
		run := func(ctx context.Context, c *kernel.Call) error {
			e = delivery.ErrorResult(kernel.ErrGoexit)
			out, err := c.Deliver(ctx, app.Event{Kind: app.OnTask, Closure: t.work})
			if err != nil {
				return err
			}
			result = out.Result
			return delivery.CheckPayload("a result", result)
		}
		own := &running{runner: rn, started: t}
		err := rn.kernel.RunTask(working, proof, kernel.Task{Cell: cell, Route: "Start", Cause: t.cause, Closure: t.work, State: own, Run: run})
		switch {
		case err == nil:
			e = taskdb.Result{State: taskdb.Succeeded, Data: result}
		case working.Err() != nil, errors.Is(err, kernel.ErrUnproved), errors.Is(err, app.ErrProcessLost):
			e = taskdb.Result{State: taskdb.Lost}
		default:
			e = delivery.ErrorResult(err)
		}
	}()
	go func() {
		departed := rn.awaitDeparture(telling, cell, tenure)
		if departed {
			rn.allowGrace(telling, cell, t)
			t.end(taskdb.Result{State: taskdb.Lost})
			stop(errGraceOver)
			if t.unsent().Result.State == taskdb.Lost {
				_ = clock.Sleep(telling, rn.kernel.Clock, lossTime)
			} else {
				rn.awaitStall(telling, cell)
			}
			hangUp()
		}
	}()
	rn.tellCell(telling, cell, t)
}

// awaitDeparture reports true once a cell has left the node.
func (rn *Runner) awaitDeparture(ctx context.Context, cell string, tenure context.Context) bool {
	for tenure != nil {
		select {
		case <-ctx.Done():
			return false
		case <-tenure.Done():
		}
		tenure = rn.kernel.NextTenure(ctx, cell)
	}
	return ctx.Err() == nil
}

// allowGrace returns when a task's grace is over, and has its heartbeats sent until ctx ends. A node that can reach no other has none to give.
func (rn *Runner) allowGrace(ctx context.Context, cell string, t *started) {
	if rn.sender.Relay == nil {
		return
	}
	go rn.sendHeartbeats(ctx, cell, t)
	_ = clock.Sleep(ctx, rn.kernel.Clock, time.Duration(rn.kernel.Limits.GraceMillis)*time.Millisecond) // Either end is that of the grace.
}

// awaitStall returns once a cell has taken no news from this node for as long as one parcel may last, or ctx has ended. So a result
// that was ready in time waits behind any amount of other tasks' news. That runs out, since their grace ends too.
func (rn *Runner) awaitStall(ctx context.Context, cell string) {
	for {
		before := rn.roster.intakes(cell)
		err := clock.Sleep(ctx, rn.kernel.Clock, parcelTime(rn.kernel.Program))
		if err != nil || rn.roster.intakes(cell) == before {
			return
		}
	}
}

// parcelTime is the longest that a parcel may wait and run.
func parcelTime(p *kernel.Program) time.Duration { return link.RetryWindow + p.HandlerTime() }

// sendHeartbeats keeps them apart from the task's news, because a long parcel can wait unread, and so unheard, for a busy cell.
// The wait for an answer counts towards the interval.
func (rn *Runner) sendHeartbeats(ctx context.Context, cell string, t *started) {
	answered := clock.NewBell()
	go rn.signalWhileUnanswered(ctx, answered)
	for sent := rn.kernel.Clock.Now(); clock.Sleep(ctx, rn.kernel.Clock, sent+heartbeat.Interval-rn.kernel.Clock.Now()) == nil; {
		sent = rn.kernel.Clock.Now()
		r := rn.sender.Send(ctx, cell, link.TaskNews, delivery.Parcel{From: t.timer}, rn.sender.OpenWindow())
		if r.Status != 0 {
			answered.Ring()
		}
		if r.Status == http.StatusGone {
			t.news.Ring() // tellCell then learns that too.
		}
	}
}

// signalWhileUnanswered has the store show that the node is alive, whenever a task's cell may not be hearing of it.
func (rn *Runner) signalWhileUnanswered(ctx context.Context, answered clock.Bell) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-answered:
		case <-time.After(heartbeat.Unanswered):
			rn.roster.Beacon.Signal(rn.life, rn.kernel.Name)
		}
	}
}

// tellCell sends a task's parts and then its result, to whichever node holds its cell.
func (rn *Runner) tellCell(ctx context.Context, cell string, t *started) {
	for failures := 0; ; {
		select {
		case <-ctx.Done():
			return
		case <-t.news:
		}
		p := t.unsent()
		r := rn.sender.Send(ctx, cell, link.TaskNews, p, rn.sender.OpenWindow())
		t.taken(r.Taken)
		whole := r.Status == http.StatusOK && r.Taken == len(p.Items) && r.Reason == ""
		ended := r.Status == http.StatusGone || whole && p.Result.State != taskdb.UnderWay
		if ended || r.Taken > 0 {
			rn.roster.noteIntake(cell)
		}
		switch {
		case ended:
			t.end(taskdb.Result{State: taskdb.Lost})
			return
		case whole:
			failures = 0
			continue
		case r.Taken == 0:
			failures++
			_ = clock.Sleep(ctx, rn.kernel.Clock, newsRetry.After(min(failures, 64)))
		}
		t.news.Ring()
	}
}

// Await returns once a retired node's started tasks have ended. Each one's grace bounds that, and then awaitStall.
func (rn *Runner) Await(ctx context.Context) {
	if count := rn.roster.Count(); count > 0 {
		slog.Info("the node has retired, and waits for its tasks", "tasks", count)
	}
	for rn.roster.Count() > 0 && clock.Sleep(ctx, rn.kernel.Clock, 10*time.Millisecond) == nil {
	}
}
