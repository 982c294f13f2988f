package governor

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/clock"
)

type stillClock struct {
	clock.Clock
	now time.Duration
}

func (c *stillClock) Now() time.Duration { return c.now }

func TestATurnstileKeepsToItsShareInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, done := &turnstile{clock: &stillClock{}}, make(chan struct{})
		gate.allow(2)
		entered, cancels := make(chan int, 6), []context.CancelFunc{}
		for i := range cap(entered) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			cancels = append(cancels, cancel)
			go func() { _ = gate.pass(ctx, func() error { entered <- i; <-done; return nil }) }()
			synctest.Wait()
		}
		expect := func(want ...int) {
			t.Helper()
			var got []int
			for synctest.Wait(); len(entered) > 0; {
				got = append(got, <-entered)
			}
			if slices.Sort(got); !slices.Equal(got, want) {
				t.Fatalf("%v passed, want %v", got, want)
			}
		}
		if expect(0, 1); gate.copies() != 0 {
			t.Errorf("%d packs may be warmed while requests wait", gate.copies())
		}
		cancels[2]()
		expect()
		done <- struct{}{}
		expect(3)
		go func() {
			_ = gate.pass(context.WithValue(t.Context(), goingOn{}, true), func() error { entered <- 6; <-done; return nil })
		}()
		expect()
		done <- struct{}{}
		expect(6)
		gate.allow(0)
		expect(4, 5)
		close(done)
	})
}

func TestUpkeepYieldsForAMinuteAtMost(t *testing.T) {
	clk := &stillClock{}
	gate := &turnstile{clock: clk}
	for _, step := range []struct {
		at      time.Duration
		share   int
		crowded bool
	}{{0, 0, false}, {time.Hour, 8, true}, {time.Hour + 59*time.Second, 9, true}, {time.Hour + time.Minute, 9, false}, {2 * time.Hour, 0, false}, {2 * time.Hour, 8, true}} {
		clk.now = step.at
		if gate.allow(step.share); gate.crowded() != step.crowded {
			t.Errorf("%+v: crowded is %t", step, gate.crowded())
		}
	}
}

func TestWarmingWaitsForCalmButNotForEver(t *testing.T) {
	clk := &stillClock{now: time.Hour}
	gate := &turnstile{clock: clk}
	gate.allow(1)
	for _, step := range []struct {
		after  time.Duration
		full   bool
		copies int
	}{{0, true, 0}, {calmEnough - 1, false, 0}, {1, false, 1}, {time.Second, true, 0}, {warmingYield, true, 1}} {
		if clk.now += step.after; step.full {
			_ = gate.pass(t.Context(), func() error { return nil })
		}
		if got := gate.copies(); got != step.copies {
			t.Errorf("%+v: %d copies", step, got)
		}
	}
}

func TestASlowStoreWidensATurnstile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, done := &turnstile{clock: &stillClock{}, trip: 4 * usualTrip}, make(chan struct{})
		defer close(done)
		gate.allow(2)
		entered := make(chan int, 20)
		for i := range cap(entered) {
			go func() { _ = gate.pass(t.Context(), func() error { entered <- i; <-done; return nil }) }()
		}
		if synctest.Wait(); len(entered) != 8 {
			t.Errorf("%d requests are under way", len(entered))
		}
	})
}
