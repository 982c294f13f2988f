package controller

import (
	"context"
	"fmt"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
)

// clockSlack is how far the leader's wall clock may be ahead of the store's before that holds back an expiry.
const clockSlack = time.Minute

// confirmExpiry fails unless the store's clock agrees that a preview's time is up. One wrong clock must not delete data.
func confirmExpiry(ctx context.Context, store bucket.Bucket, expires time.Time) error {
	now, err := bucket.Time(ctx, store, "clock")
	if err == nil && !now.IsZero() && now.Add(clockSlack).Before(expires) {
		return fmt.Errorf("by the store's clock it has %v left to live: check the leader's clock", expires.Sub(now).Round(time.Second))
	}
	return err
}
