package routes

import (
	"context"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/cluster"
)

// seatReader finds out from the store who leads. It is for one goroutine.
type seatReader struct {
	store record.Store
	last  cluster.Leader
	// read, unless nil, is closed once the read that is under way has set found.
	read  chan struct{}
	found cluster.Leader
}

// leader waits for the store for watchPatience. After that the last leader is the best guess, and the read goes on for a later call.
func (s *seatReader) leader(ctx context.Context) cluster.Leader {
	if s.read == nil {
		read := make(chan struct{})
		s.read = read
		go func() {
			defer close(read)
			if found, err := cluster.FindLeader(ctx, s.store); err == nil {
				s.found = found
			}
		}()
	}
	_ = clock.Wait(ctx, s.store.Clock, watchPatience, s.read) // The caller sees ctx end.
	select {
	case <-s.read:
		s.last, s.read = s.found, nil
	default:
	}
	return s.last
}

// StoreAway reports whether the store has left this process unanswered for longer than the slowest one does.
func (v *View) StoreAway() bool {
	return v.table.dataOf(v.Fleet()).Bucket.Gauge().Health().Silence >= bucket.SlowestStore
}

// StoreLatency is how long the store has lately taken to answer this process, or the leader.
func (v *View) StoreLatency() time.Duration {
	return max(v.table.store.Latency(), time.Duration(v.table.storeLatency.Load()))
}
