package bytebudget

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/clock"
)

// A node's copies hold up every step until they end, so those that began under a small budget must not keep to it.
func TestCopiesThatWaitFollowAChangeOfBudget(t *testing.T) {
	const copies, chunk = 32, 100_000
	for _, c := range []struct {
		first, then int
		want        time.Duration
	}{
		{10_000, 3_000_000, 11 * time.Second},
		{200_000, 100_000, 21 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			b, began := New(clock.System(), c.first, chunk), time.Now()
			var running sync.WaitGroup
			for range copies {
				running.Go(func() {
					if err := b.Spend(t.Context(), chunk); err != nil {
						t.Error(err)
					}
				})
			}
			time.Sleep(10 * time.Second)
			b.Set(int64(c.then))
			running.Wait()
			if took := time.Since(began); (took - c.want).Abs() > time.Millisecond {
				t.Errorf("at %d bytes a second and then %d, the copies took %s, want %s", c.first, c.then, took, c.want)
			}
		})
	}
}

func TestWorkThatIsGivenUpLeavesNoDebt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chunk = 100_000
		b, began := New(clock.System(), chunk/10, chunk), time.Now()
		b.Owe(chunk)
		for range 5 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			if err := b.Spend(ctx, chunk); err == nil {
				t.Error("it did not wait")
			}
			cancel()
		}
		if err := b.Spend(t.Context(), chunk); err != nil || (time.Since(began)-10*time.Second).Abs() > time.Millisecond {
			t.Errorf("one chunk took %v, want 10s: %v", time.Since(began), err)
		}
	})
}

func TestReadsBeyondTheRateLeaveCopiesAShareAndNoLongDebt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chunk, perSecond = 100_000, 1_000_000
		b := New(clock.System(), 64*perSecond, chunk)
		b.Set(perSecond)
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		defer stop()
		go func() {
			for clock.Sleep(ctx, clock.System(), time.Second/100) == nil {
				b.Owe(chunk)
			}
		}()
		copied := 0
		for b.Spend(ctx, chunk) == nil {
			copied += chunk
		}
		if share := float64(copied) / (60 * perSecond); share < 0.03 || share > 0.15 {
			t.Errorf("copies have had %.3f of the rate", share)
		}
		began := time.Now()
		if err := b.Spend(t.Context(), chunk); err != nil || time.Since(began) > 2*time.Second {
			t.Errorf("after the reads, a chunk took %v: %v", time.Since(began), err)
		}
	})
}
