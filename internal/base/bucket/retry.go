package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"sluice.dev/sluice/internal/base/clock"
)

const (
	firstBackoff   = 10 * time.Millisecond
	longestBackoff = 500 * time.Millisecond
	firstPatience  = 2 * time.Second
	lastPatience   = 5 * time.Minute
	// SlowestByte is the time allowed for each byte of a transfer before it counts as late: 20 MB/s.
	SlowestByte = 50 * time.Nanosecond
)

// Retry repeats attempt until it succeeds, fails with ErrNotFound,
// ErrPrecondition or ErrDamaged, or ctx ends. An attempt that hangs is abandoned,
// and the next one gets twice as long. The attempt must be safe to repeat.
func Retry[T any](ctx context.Context, c clock.Clock, attempt func(context.Context) (T, error)) (T, error) {
	return RetryTransfer(ctx, c, 0, attempt)
}

// RetryTransfer is Retry that also gives each attempt the time to move so many bytes.
func RetryTransfer[T any](ctx context.Context, c clock.Clock, bytes int64, attempt func(context.Context) (T, error)) (T, error) {
	backoff, patience := firstBackoff, firstPatience
	for {
		attemptCtx, cancel := clock.WithTimeout(ctx, c, patience+time.Duration(bytes)*SlowestByte)
		result, err := attempt(attemptCtx)
		if attemptCtx.Err() != nil {
			patience = min(2*patience, lastPatience)
		}
		cancel()
		if err == nil || errors.Is(err, ErrNotFound) || errors.Is(err, ErrPrecondition) || errors.Is(err, ErrDamaged) {
			return result, err
		}
		if stop := clock.Sleep(ctx, c, backoff); stop != nil {
			return result, fmt.Errorf("%w; the last attempt: %w", stop, err)
		}
		backoff = min(2*backoff, longestBackoff)
	}
}

// insist is Retry for a process that is starting, and had better exit with the
// reason than wait for an operator.
func insist[T any](ctx context.Context, attempt func(context.Context) (T, error)) (T, error) {
	var hopeless error
	tell := time.Now().Add(firstPatience)
	result, err := Retry(ctx, clock.System(), func(ctx context.Context) (T, error) {
		result, err := attempt(ctx)
		if errors.Is(err, ErrRefused) || errors.Is(err, ErrBehind) {
			hopeless, err = err, nil
		} else if err != nil && time.Now().After(tell) {
			slog.Warn("the store does not answer", "error", err)
			tell = time.Now().Add(time.Minute)
		}
		return result, err
	})
	return result, cmp.Or(hopeless, err)
}
