package goapp

import (
	"context"
	"time"

	"sluice.dev/sluice/internal/node/app"
)

// Run is sluice.Run, which documents its methods.
type Run struct {
	id   string
	host app.Host
}

// ID returns the id that the run was started with.
func (r *Run) ID() string { return r.id }

// Step does outside work, and saves its result.
func (r *Run) Step(ctx context.Context, name string, f func(ctx context.Context, idempotencyKey string) ([]byte, error)) ([]byte, error) {
	reply, err := r.host.Do(ctx, app.Effect{Op: app.BeginStep, Name: name})
	if reply.Key == "" {
		return reply.Answer, err
	}
	result, failure := f(ctx, reply.Key)
	if failure != nil {
		failure = app.StepError(failure.Error())
	}
	reply, err = r.host.Do(ctx, app.Effect{Op: app.EndStep, Data: result, Failure: failure})
	return reply.Answer, err
}

// Transact runs f as a transaction on the run's cell, which takes effect once.
func (r *Run) Transact(ctx context.Context, name string, f func(ctx context.Context) ([]byte, error)) ([]byte, error) {
	reply, err := r.host.Do(ctx, app.Effect{Op: app.RunTransact, Name: name, Closure: StartFunc(f)})
	return reply.Answer, err
}

// Sleep waits for a time.
func (r *Run) Sleep(ctx context.Context, name string, d time.Duration) error {
	_, err := r.host.Do(ctx, app.Effect{Op: app.RunSleep, Name: name, Number: millisOf(d)})
	return err
}

// WaitFor returns the payload of the next signal of that event. A timeout of zero is none.
func (r *Run) WaitFor(ctx context.Context, event string, timeout time.Duration) ([]byte, error) {
	millis := millisOf(timeout)
	if timeout < 0 { // It has passed.
		millis = 1
	}
	reply, err := r.host.Do(ctx, app.Effect{Op: app.RunWait, Name: event, Number: millis})
	return reply.Answer, err
}

// Write adds a chunk to the run's output.
func (r *Run) Write(ctx context.Context, chunk string) error {
	_, err := r.host.Do(ctx, app.Effect{Op: app.RunWrite, Data: []byte(chunk)})
	return err
}

// millisOf rounds up.
func millisOf(d time.Duration) int64 {
	if d%time.Millisecond > 0 {
		return d.Milliseconds() + 1
	}
	return d.Milliseconds()
}
