package engine

import "context"

type repairKey struct{}

// ForRepair marks the context of a repair's own transactions. Only those run on a range that is closed for it.
func ForRepair(ctx context.Context) context.Context { return context.WithValue(ctx, repairKey{}, true) }

// IsRepair reports whether a context is from ForRepair.
func IsRepair(ctx context.Context) bool { return ctx.Value(repairKey{}) != nil }
