package kernel

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"strings"
)

// ErrPanicked is the failure of app code that panicked.
var ErrPanicked = errors.New("the handler panicked")

// protect turns a panic into an error. What the panic said is for the log, not for clients.
func (c *Call) protect(ctx context.Context, f func(context.Context) error) (err error) {
	defer func() {
		if p := recover(); p != nil {
			if ctx.Err() == nil { // Otherwise its SQL was cut short, as in any handoff.
				stack := appFrames(string(debug.Stack()))
				c.Complain("a handler panicked", fmt.Errorf("%v", p), "stack", stack)
				c.View.Conduct.panicked(p, stack)
			}
			err = ErrPanicked
		}
	}()
	defer c.endApp()
	if err := f(ctx); err != nil {
		return &appError{err.Error(), err}
	}
	return nil
}

// appFrames cuts a stack that protect took down to what lies between the panic and protect itself.
func appFrames(stack string) string {
	if _, after, ok := strings.Cut(stack, "\npanic("); ok {
		stack = "panic(" + after
	}
	if end := strings.Index(stack, ".(*Call).protect("); end >= 0 {
		stack = stack[:strings.LastIndexByte(stack[:end], '\n')+1]
	}
	return stack
}

// appError is an error that the app has returned. The methods of that are the app's code too, and
// may panic, as those of a nil pointer do. So it has no Unwrap, by which they could be reached.
type appError struct {
	text  string
	cause error
}

func (e *appError) Error() string { return e.text }

func (e *appError) Is(target error) bool {
	defer func() { _ = recover() }() // It then matches nothing.
	return errors.Is(e.cause, target)
}

func (e *appError) As(target any) bool {
	defer func() { _ = recover() }() // As in Is.
	return errors.As(e.cause, target)
}

// ForApp returns the very error that the app returned, if that is a job's failure, and otherwise the failure.
func ForApp(failure error) error {
	if e, ok := errors.AsType[*appError](failure); ok {
		return e.cause
	}
	return failure
}

// unlessDying runs f unless its goroutine is in a panic, which is about to end the process. It must be deferred itself.
// It is for what clears the black box, which has to show the next node whose code was running.
func unlessDying(f func()) {
	if p := recover(); p != nil {
		panic(p)
	}
	f()
}
