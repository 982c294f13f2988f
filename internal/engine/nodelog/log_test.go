package nodelog

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/testkit"
)

var (
	self = lease.Node{Name: "a", Addr: "somewhere"}
	held = lease.Lease{Range: keyspace.Root, Epoch: 1, Holder: self}
)

// rig is one node's log, on fake time.
type rig struct {
	*testing.T
	*Writer
	store   record.Store
	life    context.Context
	kill    context.CancelCauseFunc
	commits uint64
	// While cut is set, the node's writes fail.
	cut atomic.Bool
}

type cuttable struct {
	bucket.Bucket
	cut *atomic.Bool
}

func (c cuttable) Put(ctx context.Context, key string, data []byte, when bucket.Condition) (string, error) {
	if c.cut.Load() {
		return "", errors.New("no route to the store")
	}
	return c.Bucket.Put(ctx, key, data, when)
}

func withLog(t *testing.T, test func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{T: t, store: record.Store{Bucket: bucket.NewMemory(), Clock: clock.System()}}
		r.life, r.kill = context.WithCancelCause(t.Context())
		own := record.Store{Bucket: cuttable{r.store.Bucket, &r.cut}, Clock: r.store.Clock}
		r.Writer = testkit.Must(Start(r.life, r.kill, own, self, func() []Age { return []Age{{held.Range, held.Epoch, own.Clock.Now()}} }))
		test(r)
	})
}

func (r *rig) check(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

// commit saves one more commit under an epoch, and returns its slot.
func (r *rig) commit(epoch uint64) uint64 {
	r.commits++
	slot := r.Append(Entry{Range: held.Range, Epoch: epoch, Delta: patch.Delta{Cell: "c", From: r.commits - 1, To: r.commits}})
	r.check(r.Saved(r.Context(), slot+1))
	return slot
}

func (r *rig) fence(known Evidence) (*Remains, time.Duration) {
	began := time.Now()
	return testkit.Must(Fence(r.Context(), r.store, self.Name, known)), time.Since(began)
}

func (r *rig) expectTail(remains *Remains, logFrom uint64, want ...uint64) {
	r.Helper()
	l := held
	l.LogFrom = logFrom
	tail, err := remains.Tail(l)
	var got []uint64
	for _, d := range tail {
		got = append(got, d.To)
	}
	if err != nil || !slices.Equal(got, want) {
		r.Errorf("the tail from slot %d has commits %v (%v), want %v", logFrom, got, err, want)
	}
}

func (r *rig) slots() []listedSlot {
	return testkit.Must(ownSlots(self.Name).list(r.Context(), r.store, 0))
}

func TestATailHasItsEpochsCommitsFromItsSlotOn(t *testing.T) {
	withLog(t, func(r *rig) {
		r.commit(1)
		second := r.commit(1)
		r.commit(2)
		r.commit(1)
		remains, _ := r.fence(Evidence{})
		r.expectTail(remains, 0, 1, 2, 4)
		r.expectTail(remains, second, 2, 4)
	})
}

func TestAFencedWriterSavesNothingAndStopsItsNode(t *testing.T) {
	withLog(t, func(r *rig) {
		r.commit(1)
		r.cut.Store(true)
		remains, _ := r.fence(Evidence{})
		r.check(remains.Discard(r.Context(), r.store, nil))
		r.cut.Store(false)
		if err := r.Saved(r.Context(), r.Append(sample)+1); !errors.Is(err, engine.ErrFenced) || !errors.Is(context.Cause(r.life), engine.ErrFenced) {
			r.Errorf("the append ended with %v, and the node with %v", err, context.Cause(r.life))
		}
		if left := r.slots(); !slices.Equal(left, []listedSlot{{2, true}}) {
			r.Errorf("the log has %v, want only its seal", left)
		}
	})
}

func TestANameIsNeverUsedTwice(t *testing.T) {
	withLog(t, func(r *rig) {
		r.check(r.Close(r.Context(), nil))
		if _, err := Start(r.life, r.kill, r.store, self, nil); !errors.Is(err, engine.ErrFenced) || len(r.slots()) > 0 {
			r.Errorf("a second start ended with %v, and the log has %v", err, r.slots())
		}
	})
}

func TestHowLongAFencerWaitsForTheReadLease(t *testing.T) {
	const full = ShortestLease + Margin
	exitAfter := func(d time.Duration) func(context.Context, string) error {
		return func(ctx context.Context, addr string) error {
			if addr != self.Addr {
				return errors.New("wrong address")
			}
			return clock.Sleep(ctx, clock.System(), d)
		}
	}
	for name, c := range map[string]struct {
		known Evidence
		want  time.Duration
	}{
		"nothing is known":           {Evidence{}, full},
		"the log has been quiet":     {Evidence{Quiet: control.Quiet{Next: 2, For: time.Second}}, full - time.Second},
		"the log has grown since":    {Evidence{Quiet: control.Quiet{Next: 1, For: time.Second}}, full},
		"the exit is proved at once": {Evidence{AwaitExit: exitAfter(0)}, 0},
		"the exit is proved later":   {Evidence{AwaitExit: exitAfter(time.Second)}, time.Second},
		"the exit is never proved":   {Evidence{AwaitExit: exitAfter(time.Hour)}, full},
	} {
		t.Run(name, func(t *testing.T) {
			withLog(t, func(r *rig) {
				r.commit(1)
				if _, took := r.fence(c.known); took != c.want {
					r.Errorf("the fence took %s, want %s", took, c.want)
				}
				if _, took := r.fence(Evidence{}); took != 0 {
					r.Errorf("a second fence took %s", took)
				}
			})
		})
	}
}

func TestTheReadLeaseEndsUnlessASlotRenewsIt(t *testing.T) {
	withLog(t, func(r *rig) {
		unfenced := func() error {
			ctx, cancel := context.WithTimeout(r.Context(), time.Millisecond)
			defer cancel()
			return r.Unfenced(ctx, r.store.Clock.Wary())
		}
		time.Sleep(time.Minute + Heartbeat/2)
		r.commit(1)
		r.cut.Store(true)
		time.Sleep(ShortestLease - time.Millisecond)
		r.check(unfenced())
		if time.Sleep(time.Millisecond); unfenced() == nil {
			r.Error("the lease has outlasted its time")
		}
		r.cut.Store(false)
		r.check(r.Unfenced(r.Context(), r.store.Clock.Wary()))
	})
}

func TestATrimKeepsLaterCommitsAndTheAges(t *testing.T) {
	withLog(t, func(r *rig) {
		r.commit(1)
		time.Sleep(AgeEvery + AgeEvery/2)
		mark := r.commit(1)
		r.check(r.Trim(r.Context(), Needed{From: mark}))
		if first := r.slots()[0].number; first != mark {
			r.Errorf("the log begins at slot %d, want %d", first, mark)
		}
		remains, _ := r.fence(Evidence{})
		r.expectTail(remains, mark, 2)
		half, later := held.Half(2), testkit.Must(held.Grant(self))
		if want := AgeEvery + AgeEvery/2; remains.Age(held) != want || remains.Age(half) != want || remains.Age(later) != 0 {
			r.Errorf("the range is %s old, its half %s, and its next epoch %s", remains.Age(held), remains.Age(half), remains.Age(later))
		}
	})
}

func TestLostSlotsAreDamageToTheLeasesThatCouldNeedThem(t *testing.T) {
	// The log has slots 0 to 4, and slot n has commit n.
	for name, c := range map[string]struct {
		lost             []uint64
		logNext, logFrom uint64
		sealedFirst      bool
		sound            bool
	}{
		"a hole in the tail":                         {lost: []uint64{2}, logFrom: 2},
		"a hole before the tail":                     {lost: []uint64{2}, logFrom: 3, sound: true},
		"every slot":                                 {lost: []uint64{0, 1, 2, 3, 4}},
		"the end, as a checkpoint shows":             {lost: []uint64{3, 4}, logFrom: 4},
		"the end, as a report shows":                 {lost: []uint64{3, 4}, logNext: 4, logFrom: 4},
		"the end, as a second fencer's report shows": {lost: []uint64{4}, logNext: 5, sealedFirst: true},
	} {
		t.Run(name, func(t *testing.T) {
			withLog(t, func(r *rig) {
				for range 4 {
					r.commit(1)
				}
				r.kill(nil)
				for _, slot := range c.lost {
					r.check(r.store.Delete(r.Context(), []string{SlotKey(self.Name, slot)}))
				}
				if c.sealedFirst {
					r.fence(Evidence{})
				}
				remains, _ := r.fence(Evidence{LogNext: c.logNext})
				l := held
				if l.LogFrom = c.logFrom; c.sound {
					r.expectTail(remains, c.logFrom, 3, 4)
				} else if tail, err := remains.Tail(l); !errors.Is(err, record.ErrDamaged) {
					r.Errorf("got %d commits and %v", len(tail), err)
				}
			})
		})
	}
}

func TestASurveyShowsWhichLogsGrowAndOmitsALoneSeal(t *testing.T) {
	withLog(t, func(r *rig) {
		survey := func() map[string]string {
			time.Sleep(2 * Heartbeat)
			return testkit.Must(Survey(r.Context(), r.store))
		}
		if first := survey(); maps.Equal(first, survey()) {
			r.Errorf("a live log stands still at %v", first)
		}
		remains, _ := r.fence(Evidence{})
		if first := survey(); len(first) != 1 || !maps.Equal(first, survey()) {
			r.Errorf("a fenced log is missing or has moved from %v", first)
		}
		if r.check(remains.Discard(r.Context(), r.store, nil)); len(survey()) > 0 {
			r.Error("a deleted log is listed")
		}
	})
}

func TestAnAppendPastTheEndOfARetiredLogIsNoDamage(t *testing.T) {
	withLog(t, func(r *rig) {
		next, _ := r.Progress()
		r.check(r.Close(r.Context(), nil))
		remains, _ := r.fence(Evidence{LogNext: next + 1})
		r.expectTail(remains, 0)
	})
}
