package governor

import (
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/protocol/control"
)

func TestPacksKeepATenthOfTheTimeWhileRequestsQueueOnTheHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := New(clock.System(), Limits{Strained: func() bool { return false }})
		openTicks := func(order control.Order) (open int) {
			for range 100 {
				if g.Obey(order); !g.Crowded() {
					open++
				}
				time.Sleep(openEvery / 100)
			}
			return open
		}
		if open := openTicks(control.Order{HostQueues: true}); open != 10 {
			t.Errorf("packs had %d%% of the time", open)
		}
		time.Sleep(queueLasts)
		if open := openTicks(control.Order{}); open != 100 {
			t.Errorf("afterwards they had %d%%", open)
		}
	})
}
