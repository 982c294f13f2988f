package sched

import (
	"runtime/metrics"
	"sync/atomic"
)

// quietLooks is how often in a row reads must be seen not to compute. A collection stops even one that spins, but only for a moment.
const quietLooks = 3

// probation keeps a cell's reads to half of the cores until one of them has ended in time, or they are seen to wait and not to compute.
// Go cannot stop a read that spins, so the only time to deny it a core is before it begins. It begins anew when the cell has been idle.
type probation struct {
	over atomic.Bool
	// Only the read that has the cell's door uses these. begun counts reads that ran out of time too, since they may still run.
	begun, quiet int
}

// allows reports whether another read may begin, on a node of so many cores. computing counts the other goroutines that have or want one.
func (p *probation) allows(cores int, computing func() int) bool {
	share := max(cores/2, 2) // One slow read keeps no other waiting.
	if share >= cores || p.begun < share || p.over.Load() {
		return true
	}
	if p.quiet++; computing() >= share {
		p.quiet = 0
	}
	if p.quiet >= quietLooks {
		p.over.Store(true)
	}
	return p.quiet >= quietLooks
}

// OwnsProcess says that all of the process's goroutines are one node's. Only then can that node tell whether reads compute.
var OwnsProcess atomic.Bool

func otherBusyGoroutines() int {
	read := [...]metrics.Sample{{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(read[:])
	return int(read[0].Value.Uint64()+read[1].Value.Uint64()) - 1
}
