package owner

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"
)

// task is work that outlives whoever asked for it.
type task struct {
	done chan struct{}
	err  error
}

func startTask(work func() error) *task {
	t := &task{done: make(chan struct{})}
	go func() {
		t.err = work()
		close(t.done)
	}()
	return t
}

func (t *task) wait(ctx context.Context) error {
	select {
	case <-t.done:
	case <-ctx.Done():
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return t.err
}

func (t *task) ended() bool {
	select {
	case <-t.done:
		return true
	default:
		return false
	}
}

// inBackground returns a function that starts work, unless that is still running.
func inBackground(work func()) func() {
	var group errgroup.Group
	group.SetLimit(1)
	return func() {
		group.TryGo(func() error {
			work()
			return nil
		})
	}
}

// onceTask returns a function that starts work the first time, and waits for it.
func onceTask(ctx context.Context, work func() error) func() error {
	start := sync.OnceValue(func() *task { return startTask(work) })
	return func() error { return start().wait(ctx) }
}
