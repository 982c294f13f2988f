package gateway

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStoppingGatewaySpreadsItsClosingsOverItsDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sockets, seconds = 10_000, 10
		open, shutDown := context.WithCancel(t.Context())
		defer shutDown()
		stopping := make(chan struct{})
		g := &Gateway{open: open, staying: until(open, stopping), stopDelay: seconds * time.Second}
		var closed, lateClosed atomic.Int32
		for range sockets {
			defer g.beforeStop(func() { closed.Add(1) })()
		}
		g.beforeStop(func() { t.Error("a socket that had ended was closed") })()
		time.Sleep(time.Hour)
		close(stopping)
		synctest.Wait()
		for range 100 {
			defer g.beforeStop(func() { lateClosed.Add(1) })()
		}
		for second := range seconds - 1 {
			time.Sleep(time.Second)
			if n := closed.Swap(0); n < 700 || n > 1300 { // That is ten standard deviations.
				t.Errorf("%d of %d were closed in second %d", n, sockets, second)
			}
		}
		if n := lateClosed.Load(); n > 0 {
			t.Errorf("%d that opened during the delay were closed before its end", n)
		}
		shutDown()
		if synctest.Wait(); lateClosed.Load() != 100 || closed.Load() < 700 {
			t.Error("an early shutdown left some open")
		}
	})
}
