package sealed

import (
	"context"
	"sync/atomic"
	"time"
)

// lag is that of one trial.
type lag struct {
	by    time.Duration
	taken atomic.Bool
}

type lagKey struct{}

func withLag(ctx context.Context, by time.Duration) (context.Context, *lag) {
	l := &lag{by: by}
	return context.WithValue(ctx, lagKey{}, l), l
}

// TakeLag returns how far the app's clock is to be set back for the event of ctx. The caller must do that. It reports false outside a trial.
func TakeLag(ctx context.Context) (_ time.Duration, inTrial bool) {
	l, inTrial := ctx.Value(lagKey{}).(*lag)
	if !inTrial {
		return 0, false
	}
	l.taken.Store(true)
	return l.by, true
}
