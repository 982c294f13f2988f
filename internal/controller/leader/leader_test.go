package leader

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/sim/world"
)

type candidate struct {
	*world.Process
	term  *Term
	ended error
}

func elect(t *testing.T, test func(t *testing.T, w *world.World, store *world.Process, first, second *candidate)) {
	synctest.Test(t, func(t *testing.T) {
		w, objects := world.New(1), bucket.NewMemory()
		defer w.End()
		store := w.Spawn("store", "store")
		run := func(name string) *candidate {
			c := &candidate{Process: w.Spawn(name, name)}
			s := record.Store{Bucket: world.RemoteBucket{From: c.Process, To: store, Bucket: objects}, Clock: c}
			go func() {
				if c.term, c.ended = Campaign(c.Context(), s, Timekeeper{Calendar: clock.Local()}, cluster.Leader{Member: cluster.Member{Name: name}}, func(cluster.Leader) {}, rightStore); c.ended == nil {
					c.ended = c.term.Hold(c.Context())
				}
			}()
			w.Run(10 * time.Second)
			return c
		}
		first, second := run("first"), run("second")
		if first.term == nil || second.term != nil {
			t.Fatal("the first candidate does not lead alone")
		}
		test(t, w, store, first, second)
	})
}

func TestPausedLeaderIsInvalidBeforeItIsReplaced(t *testing.T) {
	elect(t, func(t *testing.T, w *world.World, _ *world.Process, first, second *candidate) {
		first.Pause(30 * time.Second)
		if !w.RunUntil(4*time.Second, func() bool { return second.term != nil }) {
			t.Fatal("the standby did not take over")
		}
		if first.term.Valid() || second.term.Epoch != first.term.Epoch+1 {
			t.Errorf("epoch %d is valid: %v; the new one is %d", first.term.Epoch, first.term.Valid(), second.term.Epoch)
		}
		if w.Run(30 * time.Second); !errors.Is(first.ended, ErrDeposed) || first.term.Valid() || !second.term.Valid() {
			t.Errorf("the old term ended with %v", first.ended)
		}
	})
}

func TestTermOutlastsAnOutageOfTheStore(t *testing.T) {
	elect(t, func(t *testing.T, w *world.World, store *world.Process, first, second *candidate) {
		store.Pause(time.Minute)
		if w.Run(30 * time.Second); first.term.Valid() || first.term.Steady() != 0 {
			t.Error("the term is valid, or the store steady, during the outage")
		}
		w.Run(35 * time.Second)
		if steady := first.term.Steady(); second.term != nil || !first.term.Valid() || steady <= 0 || steady > 6*time.Second {
			t.Errorf("the standby's term is %v, and the store has been steady for %s", second.term, steady)
		}
	})
}

// troubled is a store that is slow, or takes only one write to its key in each period of rest.
type troubled struct {
	bucket.Bucket
	clock         clock.Clock
	latency, rest time.Duration
	written       *atomic.Int64
	refused       *atomic.Int32
}

func (b troubled) Get(ctx context.Context, key string) (bucket.Object, error) {
	if err := clock.Sleep(ctx, b.clock, b.latency); err != nil {
		return bucket.Object{}, err
	}
	return b.Bucket.Get(ctx, key)
}

func (b troubled) Put(ctx context.Context, key string, data []byte, when bucket.Condition) (string, error) {
	if err := clock.Sleep(ctx, b.clock, b.latency); err != nil {
		return "", err
	}
	if now := time.Now().UnixNano(); now-b.written.Load() >= int64(b.rest) {
		b.written.Store(now)
		return b.Bucket.Put(ctx, key, data, when)
	}
	b.refused.Add(1)
	return "", bucket.ErrThrottled
}

func TestATermIsSteadyAndCanBeTakenOverOnAnyStoreThatWorks(t *testing.T) {
	for name, c := range map[string]struct{ latency, rest, takeOver time.Duration }{
		"quick":                      {20 * time.Millisecond, 0, 4 * time.Second},
		"600 ms":                     {600 * time.Millisecond, 0, 8 * time.Second},
		"1.5 s":                      {1500 * time.Millisecond, 0, 14 * time.Second},
		"one write a second":         {20 * time.Millisecond, time.Second, 5 * time.Second},
		"600 ms, one write a second": {600 * time.Millisecond, time.Second, 9 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := troubled{bucket.NewMemory(), clock.System(), c.latency, c.rest, new(atomic.Int64), new(atomic.Int32)}
				s, ignore := record.Store{Bucket: store, Clock: store.clock}, func(cluster.Leader) {}
				life, kill := context.WithCancel(t.Context())
				defer kill()
				first, err := Campaign(life, s, Timekeeper{Calendar: clock.Local()}, cluster.Leader{}, ignore, rightStore)
				if err != nil {
					t.Fatal(err)
				}
				go func() { _ = first.Hold(life) }()
				var second atomic.Pointer[Term]
				go func() {
					won, _ := Campaign(t.Context(), s, Timekeeper{Calendar: clock.Local()}, cluster.Leader{}, ignore, rightStore)
					second.Store(won)
				}()
				time.Sleep(10 * time.Second)
				store.refused.Store(0)
				for since := time.Duration(0); since < 5*time.Minute; since += 10 * time.Millisecond {
					if time.Sleep(10 * time.Millisecond); !first.Valid() || first.Steady() < since || second.Load() != nil {
						t.Fatalf("after %v the term is valid: %v, and steady for %v", since, first.Valid(), first.Steady())
					}
				}
				if refused := store.refused.Load(); refused > 30 {
					t.Errorf("%d renewals were refused in five minutes", refused)
				}
				kill()
				for killed := time.Now(); second.Load() == nil; time.Sleep(10 * time.Millisecond) {
					if time.Since(killed) > c.takeOver {
						t.Fatal("the standby did not take over")
					}
				}
				if first.Valid() {
					t.Error("the old term is still valid")
				}
			})
		})
	}
}

// In a copy of the store, the record names the original's leader.
func TestAStandbyNamesOnlyALeaderThatItSeesRenew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := record.Store{Bucket: bucket.NewMemory(), Clock: clock.System()}
		for _, name := range []string{"original", "copy"} {
			_, err := Campaign(t.Context(), s, Timekeeper{Calendar: clock.Local()}, cluster.Leader{Member: cluster.Member{Name: name}}, func(l cluster.Leader) {
				if l.Name != "" {
					t.Errorf("%s would send operators to %s", name, l.Name)
				}
			}, rightStore)
			if err != nil {
				t.Fatal(err)
			}
		}
	})
}

func rightStore(context.Context) error { return nil }

func TestNobodyLeadsOnAStoreThatIsBehind(t *testing.T) {
	s := record.Store{Bucket: bucket.NewMemory(), Clock: clock.System()}
	_, err := Campaign(t.Context(), s, Timekeeper{Calendar: clock.Local()}, cluster.Leader{}, func(cluster.Leader) {}, func(context.Context) error { return bucket.ErrBehind })
	if written, _ := s.List(t.Context(), "", ""); !errors.Is(err, bucket.ErrBehind) || len(written) > 0 {
		t.Errorf("the campaign ended with %v, and wrote %v", err, written)
	}
}
