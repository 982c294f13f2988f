package nodelog

import "testing"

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
