package sched_test

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/testkit"
)

func TestRequestsKeepTheirOrderThroughALongWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := sched.New(launch.Limits{MemoryBytes: 1 << 30})
		first := testkit.Must(s.Enter(t.Context(), sched.Request, "a", 0))
		var order []int
		var requests sync.WaitGroup
		for i := range 20 {
			requests.Go(func() {
				defer testkit.Must(s.Enter(t.Context(), sched.Request, "a", 0)).Leave()
				order = append(order, i)
			})
			time.Sleep(330 * time.Millisecond)
		}
		first.Leave()
		if requests.Wait(); !slices.IsSorted(order) {
			t.Errorf("they ran in the order %v", order)
		}
	})
}
