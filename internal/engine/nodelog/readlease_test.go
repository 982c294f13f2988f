package nodelog

import (
	"context"
	"testing"
	"time"

	"sluice.dev/sluice/internal/testkit"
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

func TestK2_1AFencedNodeWhoseClocksStoodStillAnswersReads(t *testing.T) {
	var answers bool
	withLog(t, func(r *rig) {
		r.commit(1)
		r.cut.Store(true)
		stood := r.store.Clock.Wary()
		r.fence(Evidence{})
		answers = r.answersAt(stood)
	})
	testkit.KnownIssue(t, answers, "that it answers once its lease has been waited out is %v", answers)
}
