package sealed

import (
	"context"
	"errors"
	"sync"
	"time"

	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/features"
	"sluice.dev/sluice/internal/node/kernel"
	"sluice.dev/sluice/internal/node/question"
	"sluice.dev/sluice/internal/protocol/compare"
)

const (
	// A task may rightly last for hours, so only its beginning is tried.
	taskTime = 100 * time.Millisecond
	// An event has at most maxTasks of its tasks run, and none while maxLingering calls that were abandoned still run.
	maxTasks, maxLingering = 4, 8
)

// runTasks runs those that the last trial has started, one after the other, until one calls another service.
func (s *server) runTasks(ctx context.Context, calls *outbound, answers *question.Transcript) compare.Outcome {
	last, unfinished := s.last, compare.Outcome{Skip: compare.NoTime}
	if s.last = nil; last == nil || s.copies.Lingering() >= maxLingering {
		return unfinished
	}
	// The call will fail, and the task would go on to retry it.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(calls.called, cancel)()
	own := &cell{ctx: ctx, name: last.Cell, age: last.Age, file: last.cell.file}
	hooks, outcome := &taskHooks{Set: features.NewForCopy(own, answers), server: s, cell: own}, compare.Outcome{Ending: compare.Succeeds}
	for _, task := range last.tasks[:min(len(last.tasks), maxTasks)] {
		var ended app.Outcome // An abandoned worker may still set it, so it is read only after success.
		k := s.copies.Open(ctx, s.program, hooks, &cell{ctx: ctx, name: last.Cell})
		err := k.Beside(taskTime, func(c *kernel.Call) (err error) {
			ended, err = c.Deliver(ctx, app.Event{Kind: app.OnTask, Closure: task})
			return err
		})
		switch k.Close(); {
		case errors.Is(err, kernel.ErrTimeout), errors.As(err, new(kernel.VoidError)):
			return unfinished
		case err != nil:
			outcome.Ending = compare.Fails
		case outcome.Body == nil:
			outcome.Body = ended.Result
		}
	}
	return outcome
}

// taskHooks is the kernel.Hooks of a trial's tasks.
type taskHooks struct {
	*features.Set
	server *server
	// mu is held during each transaction on cell.
	mu   sync.Mutex
	cell *cell
}

// Do drops a task's progress, and runs its transactions on the copy.
func (h *taskHooks) Do(ctx context.Context, c *kernel.Call, e app.Effect) (app.Reply, error) {
	switch {
	case c.DB != nil:
	case e.Op == app.Progress:
		return app.Reply{}, nil
	case e.Op == app.Transact:
		return app.Reply{}, h.transact(e.Closure)
	}
	return h.Set.Do(ctx, c, e)
}

func (h *taskHooks) transact(f app.Closure) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	k := h.server.copies.Open(h.cell.ctx, h.server.program, h, h.cell)
	defer k.Close()
	change, err := k.Transact(taskTime, func(c *kernel.Call) error {
		return c.RunApp(kernel.Event{Kind: "Transact"}, func(ctx context.Context) error {
			return c.Notify(ctx, app.Event{Kind: app.OnTransact, Closure: f})
		})
	})
	if change != nil {
		k.Apply(change.Patch)
	}
	return err
}
