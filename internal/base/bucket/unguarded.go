package bucket

import (
	"context"
	"sync/atomic"
)

type unguardedKey struct{}

// Unguarded runs call, and reports whether it used a store that takes writes as ever after it has been emptied or
// put back. S3 does. Sluice's own store refuses a client that has seen more than it has, and Memory has no past.
func Unguarded(ctx context.Context, call func(context.Context) error) (bool, error) {
	var unguarded atomic.Bool
	err := call(context.WithValue(ctx, unguardedKey{}, &unguarded))
	return unguarded.Load(), err
}

// NoteUnguarded is how such a store's client tells Unguarded, through whatever wraps it.
func NoteUnguarded(ctx context.Context) {
	if unguarded, ok := ctx.Value(unguardedKey{}).(*atomic.Bool); ok {
		unguarded.Store(true)
	}
}
