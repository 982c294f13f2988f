package governor

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/clock"
)

func TestUpkeepLeavesAStrainedStoreToTheAppendsAndKeepsASmallShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var strained atomic.Bool
		var done atomic.Int64
		g := New(clock.System(), Limits{SendRate: 1, Strained: strained.Load})
		ctx, stop := context.WithCancel(t.Context())
		for range mostUpkeep {
			go func() {
				for g.Upkeep(ctx, 0, func() error { return clock.Sleep(ctx, g.clock, 50*time.Millisecond) }) == nil {
					done.Add(1)
				}
			}()
		}
		for _, phase := range []struct {
			strained    bool
			least, most int64
		}{{false, 4500, 6000}, {true, 5, 10}, {false, 4500, 6000}} {
			strained.Store(phase.strained)
			time.Sleep(waryAfter + time.Second)
			done.Store(0)
			if time.Sleep(time.Second); done.Load() < phase.least || done.Load() > phase.most {
				t.Errorf("%+v: %d jobs were done in a second", phase, done.Load())
			}
		}
		strained.Store(true)
		open := 0
		for range 100 {
			if time.Sleep(openEvery / 100); !g.Crowded() {
				open++
			}
		}
		if open != 10 || g.Copies() != 1 || g.RestAfter(1) < strainedRest {
			t.Errorf("compactions may begin for %d%% of the time, %d copies may run, and a pack is followed by %v", open, g.Copies(), g.RestAfter(1))
		}
		stop()
		time.Sleep(time.Second)
	})
}
