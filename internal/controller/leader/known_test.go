package leader

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/sim/world"
	"sluice.dev/sluice/internal/testkit"
)

func TestSERVE23AControllerThatWasPausedInItsWritesTakesOverLate(t *testing.T) {
	var took time.Duration
	synctest.Test(t, func(t *testing.T) {
		w, objects := world.New(1), bucket.NewMemory()
		defer w.End()
		store, first, second := w.Spawn("store", "store"), w.Spawn("first", "first"), w.Spawn("second", "second")
		var terms atomic.Int32
		campaign := func(p *world.Process) record.Store {
			s := record.Store{Bucket: bucket.Gauged(world.RemoteBucket{From: p, To: store, Bucket: objects}, p), Clock: p}
			go func() {
				if term, err := Campaign(p.Context(), s, Timekeeper{Calendar: clock.Local()}, cluster.Leader{}, func(cluster.Leader) {}, rightStore); err == nil {
					terms.Add(1)
					_ = term.Hold(p.Context())
				}
			}()
			w.Run(10 * time.Second)
			return s
		}
		campaign(first)
		s := campaign(second)
		for _, key := range []string{"a", "b", "c"} {
			go func() { _, _ = s.Bucket.Put(second.Context(), key, nil, bucket.Condition{}) }()
		}
		synctest.Wait()
		second.Pause(11 * time.Second)
		if w.Run(12 * time.Second); terms.Load() != 1 {
			t.Fatal("the first candidate does not lead alone")
		}
		first.Kill()
		died := w.Now()
		if !w.RunUntil(time.Minute, func() bool { return terms.Load() == 2 }) {
			t.Fatal("the standby did not take over")
		}
		took = w.Now() - died
	})
	testkit.KnownIssue(t, took > 2*takeOverAfter, "the standby took over after %v", took)
}
