package sched

import "testing"

func TestReadsThatMayAllSpinGetHalfOfTheCores(t *testing.T) {
	admitted := func(p *probation, cores int, computing func() int) int {
		for range 100 {
			if p.begun < 12 && p.allows(cores, computing) {
				p.begun++
			}
		}
		return p.begun
	}
	for cores, want := range map[int]int{1: 12, 2: 12, 3: 2, 4: 2, 16: 8} {
		var p probation
		looks := 0
		spinning := func() int { looks++; return p.begun * min(looks%quietLooks, 1) } // A collection stops them now and then.
		if got := admitted(&p, cores, spinning); got != want {
			t.Errorf("on %d cores, %d reads that spin were let in", cores, got)
		}
		if p.over.Store(true); admitted(&p, cores, spinning) != 12 {
			t.Errorf("on %d cores, reads are held back though one has ended", cores)
		}
		if got := admitted(new(probation), cores, func() int { return 1 }); got != 12 {
			t.Errorf("on %d cores, only %d reads that wait were let in", cores, got)
		}
	}
}
