package headroom

import (
	"context"
	"math"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestOverTheLimitAllWaitForOneCollection(t *testing.T) {
	for over, want := range map[bool]int64{false: 0, true: 1} {
		synctest.Test(t, func(t *testing.T) {
			var collections atomic.Int64
			h := heap{isOver: func() bool { return over }, collect: func() { collections.Add(1); time.Sleep(time.Second) }}
			began := time.Now()
			var uploads sync.WaitGroup
			for range 10 {
				uploads.Go(func() { h.await(t.Context()) })
			}
			if uploads.Wait(); collections.Load() != want || time.Since(began) != time.Duration(want)*time.Second {
				t.Errorf("over the limit: %v. They waited %v for %d collections", over, time.Since(began), collections.Load())
			}
		})
	}
}

func TestAWaitEndsWithItsContext(t *testing.T) {
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	h := heap{isOver: func() bool { return true }, collect: func() { <-t.Context().Done() }}
	h.await(ended)
}

func TestTheLimitIsGos(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(math.MaxInt64))
	if isOverLimit() {
		t.Error("a process without a limit is over it")
	}
	if debug.SetMemoryLimit(1 << 10); !isOverLimit() {
		t.Error("the process is within a kilobyte")
	}
}
