package sched_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/node/sched"
)

func TestABacklogWaitsOutsideTheGateWhileTheAppsProcessesAreCrowded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const jobs = 100
		var crowded atomic.Bool
		crowded.Store(true)
		gate := sched.NewGate(1000)
		gate.UseSimulatedTime()
		gate.Heed(crowded.Load)
		for range jobs {
			go func() { _ = gate.Enter(t.Context(), time.Now()) }() // Inside counts those that succeed.
		}
		for _, want := range []int{1, jobs} { // One is let in now and then regardless.
			time.Sleep(40 * time.Millisecond)
			if inside := gate.Inside(); inside != want {
				t.Errorf("crowded: %v, and %d jobs are inside", crowded.Load(), inside)
			}
			crowded.Store(false)
		}
	})
}
