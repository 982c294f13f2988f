package sched

import (
	"testing"
	"time"
)

// spinners lets up to 20 reads that spin join so many, and returns how many then run.
func spinners(p *probation, running, cores int, shared bool) int {
	looks := 0
	spinning := func() int { looks++; return (running + int(p.lost.Load())) * min(looks%quietLooks, 1) } // A collection stops them now and then.
	for range 100 {
		if running < 20 && p.allows(running, cores, shared, spinning) {
			running++
		}
	}
	return running
}

func TestReadsThatMayAllSpinGetHalfOfTheCores(t *testing.T) {
	for cores, want := range map[int]int{1: 20, 2: 20, 3: 2, 4: 2, 16: 8} {
		var p probation
		if got := spinners(&p, 0, cores, false); got != want {
			t.Errorf("on %d cores, %d reads that spin were let in", cores, got)
		}
		if p.lost.Store(int64(want)); cores > 2 && spinners(&p, 0, cores, false) != 0 {
			t.Errorf("on %d cores, reads that ran out of time were followed by more", cores)
		}
		if p.over.Store(true); spinners(&p, 0, cores, false) != 20 {
			t.Errorf("on %d cores, a lone cell's reads are held back though one has ended", cores)
		}
	}
}

func TestReadsThatSpinAmongReadsThatEndLeaveCoresToOtherCells(t *testing.T) {
	for cores, want := range map[int]int{3: 2, 4: 3, 16: 12} {
		var p probation
		if p.over.Store(true); spinners(&p, 0, cores, true) != want {
			t.Errorf("on %d cores, not %d reads that spin were let in", cores, want)
		}
	}
}

func TestReadsThatWaitOverlapFreelyAndEarnNoCores(t *testing.T) {
	for cores, refusals := range map[int]int{1: 0, 2: 0, 3: quietLooks - 1, 4: quietLooks - 1, 16: quietLooks - 1} {
		var p probation
		running := 0
		for range 20 + refusals {
			if p.allows(running, cores, true, func() int { return 1 }) {
				running++
			}
		}
		if running != 20 {
			t.Errorf("on %d cores, %d reads that wait were let in", cores, running)
		}
		if cores > 2 && p.allows(running, cores, true, func() int { return (cores + 1) / 2 }) {
			t.Errorf("on %d cores, a read was let in though half of them compute", cores)
		}
	}
}

func TestANodeIsSharedForAWhileAfterRequestsForDifferentCells(t *testing.T) {
	var c company
	began := time.Now()
	for _, step := range []struct {
		after  time.Duration
		cell   string
		shared bool
	}{{1, "a", false}, {2, "a", false}, {3, "b", true}, {4, "a", true}, {companyLasts, "a", true}, {companyLasts + 4, "a", false}} {
		now := began.Add(step.after)
		if c.noteRequest(step.cell, now); c.isShared(now) != step.shared {
			t.Errorf("after %+v, it is the opposite", step)
		}
	}
}
