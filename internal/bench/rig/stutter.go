package rig

import (
	"context"
	"syscall"
	"time"

	"sluice.dev/sluice/internal/base/clock"
)

// Stutter stops some processes for four fifths of each second, until the function that it returns is called. List says which, each time.
func Stutter(ctx context.Context, list func() []Process) (end func()) {
	const stopped, running = 800 * time.Millisecond, 200 * time.Millisecond
	ctx, cancel := context.WithCancel(ctx)
	signal := func(processes []Process, s syscall.Signal, rest time.Duration) {
		for _, p := range processes {
			_ = p.Signal(s) // It may have ended.
		}
		_ = clock.Sleep(ctx, clock.System(), rest) // The loop's condition sees the same error.
	}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		for ctx.Err() == nil {
			processes := list()
			signal(processes, syscall.SIGSTOP, stopped)
			signal(processes, syscall.SIGCONT, running)
		}
	}()
	return func() {
		cancel()
		<-ended
	}
}
