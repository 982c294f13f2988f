package nodelog

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/lane"
	"sluice.dev/sluice/internal/testkit"
)

// briefRelay takes one join, and no batch.
type briefRelay struct {
	lane.Relay
	joined atomic.Bool
	over   chan struct{}
}

func (b *briefRelay) Join(context.Context) (lane.Ride, error) {
	if b.joined.Swap(true) {
		return lane.Ride{}, errors.New("the relay has gone")
	}
	return lane.Ride{Lane: "brief-1", Over: b.over}, nil
}

// A ride lets batch 3 leave ahead of batch 2, and ends before it is sent. The next swap drops the lane's name.
func TestABatchThatPassedALateOneIsNeverTakenForDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{T: t, store: record.Store{Bucket: bucket.NewMemory(), Clock: clock.System()}}
		r.life, r.kill = context.WithCancelCause(t.Context())
		own := record.Store{Bucket: holed{r.store.Bucket, SlotKey(self.Name, 2)}, Clock: r.store.Clock}
		testkit.Must(StartLane(r.life, r.store, "brief-1", 4))
		relay := &briefRelay{over: make(chan struct{})}
		r.Writer = testkit.Must(Start(r.life, r.kill, own, self, func() []Age {
			if relay.joined.Load() { // The writer is held up between choosing a batch and sending it.
				close(relay.over)
				time.Sleep(time.Millisecond)
			}
			return nil
		}))
		r.flood(2, 8)
		relays := NewRelays(r.life, own, func(string) lane.Relay { return relay })
		r.Ride(relays)
		relays.Choose([]string{"r0"})
		time.Sleep(100 * time.Millisecond)
		go func() { _ = r.saveAges(r.life) }()
		time.Sleep(100 * time.Millisecond)
		r.check(r.Renumber(2))
		r.kill(nil)

		remains, _ := r.fence(Evidence{})
		if _, err := remains.Tail(held); err != nil {
			t.Errorf("the store has lost nothing, and the range cannot be recovered: %v", err)
		}
	})
}
