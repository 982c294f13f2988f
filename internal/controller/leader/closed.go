package leader

import (
	"context"
	"errors"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/cluster"
)

// Close deposes the leader, and lets none lead until Open. It returns once the last one gives no more orders.
func Close(ctx context.Context, s record.Store) error {
	last, err := replaceSeat(ctx, s, false)
	if err != nil || last.Vacant || last.Epoch == 0 {
		return err
	}
	return clock.Sleep(ctx, s.Clock, takeOverAfter+last.Grace%century)
}

// Open undoes Close. It leaves alone a leader that has taken the seat since.
func Open(ctx context.Context, s record.Store) error {
	_, err := replaceSeat(ctx, s, true)
	return err
}

// replaceSeat saves a seat without a name, and returns the last one. Unless it is vacant, standbys wait a century for its renewal.
// Its epoch is above those of leaders that an older copy of the store has not heard of.
func replaceSeat(ctx context.Context, s record.Store, vacant bool) (seat, error) {
	for {
		found, err := readSeat(ctx, s, record.Record[seat]{})
		if err != nil {
			return seat{}, err
		}
		if vacant && found.Value.Name != "" {
			return found.Value, nil
		}
		next := seat{Leader: cluster.Leader{Epoch: found.Value.Epoch + unrecordedEpochs, Cluster: found.Value.Cluster}, Vacant: vacant, Clock: found.Value.Clock}
		if !vacant {
			next.Grace = century
		}
		if _, err = record.Swap(ctx, s, cluster.LeaderKey, found, next); !errors.Is(err, record.ErrConflict) {
			return found.Value, err
		}
	}
}
