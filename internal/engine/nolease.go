package engine

import "context"

type noLeaseKey struct{}

// WithoutLease returns a context under which a proof takes no read lease for evidence, but waits for the store as a strict read does.
// It is for work that no request has brought: only another machine's clock could show that this one's have stood still.
func WithoutLease(ctx context.Context) context.Context {
	return context.WithValue(ctx, noLeaseKey{}, true)
}

// MayUseLease is false under WithoutLease.
func MayUseLease(ctx context.Context) bool { return ctx.Value(noLeaseKey{}) == nil }
