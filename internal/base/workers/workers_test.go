package workers

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
)

// The bubble fails the test if a goroutine is left.
func TestJobsRunAtOnceAndLeaveNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const burst = 3 * mostIdle
		var p Pool
		for _, kept := range []int{mostIdle, mostIdle, 0} {
			if kept == 0 {
				p.Close()
			}
			var running atomic.Int64
			release := make(chan struct{})
			for range burst {
				p.Go(func() {
					running.Add(1)
					<-release
				})
			}
			synctest.Wait()
			close(release)
			synctest.Wait()
			if running.Load() != burst || len(p.idle) != kept {
				t.Errorf("%d of %d jobs ran, and %d goroutines are kept, want %d", running.Load(), burst, len(p.idle), kept)
			}
		}
	})
}
