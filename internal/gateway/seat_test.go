package gateway

import (
	"runtime"
	"testing"
	"testing/synctest"

	"sluice.dev/sluice/internal/base/clock"
)

func TestABroadcastLetsOthersRunAndWaitsForNoSeat(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		seats := make([]*seat, 10_000)
		for i := range seats {
			seats[i] = &seat{bell: clock.NewBell()}
		}
		last, early := seats[len(seats)-1], make(chan bool)
		go func() {
			<-seats[0].bell
			early <- len(last.bell) == 0
		}()
		synctest.Wait()
		if ringInTurn(seats); !<-early {
			t.Error("the first seat ran only once all had been woken")
		}
		for i, s := range seats[1:] {
			if len(s.bell) == 0 {
				t.Fatalf("seat %d was not woken", i+1)
			}
		}
	})
}
