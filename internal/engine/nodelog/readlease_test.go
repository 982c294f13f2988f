package nodelog

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"sluice.dev/sluice/internal/engine"
)

func TestAFencersWaitAllowsForClocksThatDifferByThreePerCent(t *testing.T) {
	for lease := ShortestLease; lease <= LongestLease; lease += leaseStep {
		if wait := withMargin(lease); wait < lease*103/100 {
			t.Errorf("a lease of %s is waited out in %s", lease, wait)
		}
	}
	if LastAnswer < anchoredReads*103/100 {
		t.Errorf("a deleted fleet's nodes are waited out in %s", LastAnswer)
	}
}

// answersAt reports whether a read would be answered without the store, if the node's clock read so.
func (r *rig) answersAt(wary time.Duration) bool {
	ctx, cancel := context.WithCancel(r.Context())
	cancel()
	return r.Unfenced(ctx, wary) == nil
}

func TestEvenTheLongestLeaseAnswersReadsForOnlyEightSeconds(t *testing.T) {
	withLog(t, func(r *rig) {
		r.commit(1)
		r.cut.Store(true)
		r.mu.Lock()
		r.lease = LongestLease
		r.mu.Unlock()
		for after, want := range map[time.Duration]bool{7 * time.Second: true, 8 * time.Second: false} {
			if got := r.answersAt(r.store.Clock.Wary() + after); got != want {
				t.Errorf("that it answers after %v is %v", after, got)
			}
		}
	})
}

// The lease answers, as its assumption allows.
func TestAFencedNodeWhoseClocksStoodStillAnswersNoStrictRead(t *testing.T) {
	for _, strict := range []bool{false, true} {
		withLog(t, func(r *rig) {
			if strict {
				r.BeStrict()
			}
			r.commit(1)
			r.cut.Store(true)
			stood := r.store.Clock.Wary()
			r.fence(Evidence{})
			if answers := r.answersAt(stood); answers == strict {
				t.Errorf("with strict reads %t, that it answers without the store is %t", strict, answers)
			}
			if r.cut.Store(false); strict && !errors.Is(r.Unfenced(r.Context(), stood), engine.ErrFenced) {
				t.Error("the store has not told it of its fence")
			}
		})
	}
}

func TestStrictReadsShareABatchAndAWriteNeedsNoSecond(t *testing.T) {
	withLog(t, func(r *rig) {
		r.BeStrict()
		came := r.store.Clock.Wary()
		time.Sleep(time.Millisecond)
		slot := r.commit(1)
		if !r.answersAt(came) {
			t.Error("a batch that left after a transaction is no proof for it")
		}
		came = r.store.Clock.Wary()
		time.Sleep(time.Millisecond)
		var reads sync.WaitGroup
		for range 100 {
			reads.Go(func() { r.check(r.Unfenced(r.Context(), came)) })
		}
		reads.Wait()
		if next, _ := r.Progress(); next != slot+2 {
			t.Errorf("100 reads took %d batches", next-slot-1)
		}
	})
}
