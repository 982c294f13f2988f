package governor

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/clock"
)

// crowdedClock wakes sleepers late, as a busy machine does. It works only in a synctest bubble.
type crowdedClock struct {
	clock.Clock
	origin time.Time
	late   func(now time.Duration) time.Duration
}

func (c crowdedClock) Now() time.Duration { return time.Since(c.origin) }

func (c crowdedClock) AfterFunc(d time.Duration, f func()) func() bool {
	return time.AfterFunc(d+c.late(c.Now()), f).Stop
}

func TestACopyGetsItsAssuredRateAndWhatRequestsLeave(t *testing.T) {
	const assured, chunksPerSecond, streams = 8 << 20, int(time.Second / nap), 8
	idle := func(time.Duration) time.Duration { return 0 }
	busy := func(time.Duration) time.Duration { return 2 * onTime }
	busyFirst := func(now time.Duration) time.Duration {
		if now < time.Second/2 {
			return busy(now)
		}
		return 0
	}
	for _, c := range []struct {
		name  string
		cores int
		late  func(time.Duration) time.Duration
		want  int
	}{
		{"an idle core", 1, idle, assured + chunksPerSecond*ChunkBytes},
		{"two idle cores", 2, idle, assured + 2*chunksPerSecond*ChunkBytes},
		{"a busy core", 1, busy, assured},
		{"a core that is busy for half the time", 1, busyFirst, assured + chunksPerSecond/2*ChunkBytes},
		{"no core", 0, idle, assured},
	} {
		synctest.Test(t, func(t *testing.T) {
			pace := newLeftover(crowdedClock{origin: time.Now(), late: c.late}, assured, c.cores)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			var group sync.WaitGroup
			var mu sync.Mutex
			sent := 0
			for range streams {
				group.Go(func() {
					err := pace.take(ctx, ChunkBytes)
					for ; err == nil; err = pace.take(ctx, ChunkBytes) {
						mu.Lock()
						sent += ChunkBytes
						mu.Unlock()
					}
					if !errors.Is(err, context.DeadlineExceeded) {
						t.Errorf("%s: a stream ended with %v", c.name, err)
					}
				})
			}
			group.Wait()
			if sent < c.want*85/100 || sent > c.want*105/100 {
				t.Errorf("%s: %d MiB went in a second, not about %d", c.name, sent>>20, c.want>>20)
			}
		})
	}
}
