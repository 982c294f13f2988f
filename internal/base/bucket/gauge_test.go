package bucket

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/clock"
)

// scripted is a store whose writes fare as serve says.
type scripted struct {
	Bucket
	puts  atomic.Int64
	serve func(ctx context.Context, key string) error
}

func (s *scripted) Put(ctx context.Context, key string, _ []byte, _ Condition) (string, error) {
	s.puts.Add(1)
	return "", s.serve(ctx, key)
}

func putPatiently(t *testing.T, b Bucket, key string) {
	t.Helper()
	if _, err := Retry(t.Context(), clock.System(), func(ctx context.Context) (string, error) { return b.Put(ctx, key, nil, Condition{}) }); err != nil {
		t.Error(err)
	}
}

// putTogether returns how long so many writes took.
func putTogether(t *testing.T, b Bucket, writes int) time.Duration {
	t.Helper()
	began := time.Now()
	var group sync.WaitGroup
	for range writes {
		group.Go(func() { putPatiently(t, b, "key") })
	}
	group.Wait()
	return time.Since(began)
}

func TestNoCallIsRepeatedOnceAStoreIsKnownToBeSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &scripted{serve: func(ctx context.Context, _ string) error { return clock.Sleep(ctx, clock.System(), 5*time.Second) }}
		b := Gauged(store, clock.System())
		putTogether(t, b, 3)
		before := store.puts.Load()
		if took := putTogether(t, b, 1); took != 5*time.Second || store.puts.Load() != before+1 || b.Gauge().Latency() != 5*time.Second {
			t.Errorf("a write took %s and %d attempts, and the gauge reads %+v", took, store.puts.Load()-before, b.Gauge().Health())
		}
	})
}

func TestCallsThatStandInAQueueAreNotRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var arrived atomic.Int64
		began := time.Now()
		store := &scripted{serve: func(ctx context.Context, _ string) error {
			return clock.Sleep(ctx, clock.System(), 3*time.Second+time.Duration(arrived.Add(1))*50*time.Millisecond-time.Since(began))
		}}
		if putTogether(t, Gauged(store, clock.System()), 200); store.puts.Load() > 203 {
			t.Errorf("200 writes took %d attempts", store.puts.Load())
		}
	})
}

func TestCallsThatAnOutageHasSwallowedAreRepeatedSoonAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		store := &scripted{serve: func(ctx context.Context, _ string) error {
			if time.Since(began) < time.Second {
				<-ctx.Done()
			}
			return ctx.Err()
		}}
		b := Gauged(store, clock.System())
		go func() {
			if time.Sleep(time.Second); b.Gauge().Health().Silence != time.Second {
				t.Errorf("the gauge reads %+v", b.Gauge().Health())
			}
		}()
		if took := putTogether(t, b, 50); took > patience.First+2*lookAgain || b.Gauge().Health().Silence != 0 {
			t.Errorf("the writes took %s, and the gauge reads %+v", took, b.Gauge().Health())
		}
	})
}

// A record's attempts get five seconds at most, and its reader may be the only one in its process.
func TestALoneImpatientCallerHearsAVerySlowStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &scripted{serve: func(ctx context.Context, _ string) error { return clock.Sleep(ctx, clock.System(), 8*time.Second) }}
		b := Gauged(store, clock.System())
		for range 3 {
			ctx, cancel := WithPatience(t.Context(), clock.System(), 5*time.Second)
			_, err := b.Put(ctx, "key", nil, Condition{})
			if cancel(); err == nil {
				return
			}
		}
		t.Error("every attempt was given up")
	})
}

// inTwoParts has the key "key" in a process of its own.
type inTwoParts struct{ *scripted }

func (inTwoParts) partOf(keys []string) int { return slices.Index(keys, "key") }

func TestCallsThatQueueAtOneProcessAreNotRepeatedThoughAnotherAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var arrived atomic.Int64
		began := time.Now()
		b := Gauged(inTwoParts{&scripted{serve: func(ctx context.Context, key string) error {
			if key != "key" {
				return nil
			}
			return clock.Sleep(ctx, clock.System(), 3*time.Second+time.Duration(arrived.Add(1))*50*time.Millisecond-time.Since(began))
		}}}, clock.System())
		go func() {
			for clock.Sleep(t.Context(), clock.System(), 20*time.Millisecond) == nil {
				putPatiently(t, b, "other")
			}
		}()
		if putTogether(t, b, 200); arrived.Load() > 203 {
			t.Errorf("200 writes took %d attempts", arrived.Load())
		}
	})
}
