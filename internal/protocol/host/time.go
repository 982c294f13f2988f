package host

import (
	"context"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/rpc"
)

// TimePath is where a supervisor tells the cluster's time.
const TimePath = "/host/time"

// CarriedTime returns the cluster's time as the supervisor at addr has carried it on. It is zero if no leader has told it since its machine booted.
func CarriedTime(ctx context.Context, client *rpc.Client, addr string) (clock.Reading, error) {
	return rpc.Call[clock.Reading](ctx, client, addr, TimePath, struct{}{})
}
