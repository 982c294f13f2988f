package sched

import (
	"hash/maphash"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

const (
	// quietLooks is how often in a row reads must be seen not to compute. A collection stops even one that spins, but only for a moment.
	quietLooks = 3
	// companyLasts is how long a node counts as shared after requests for different cells.
	companyLasts = 10 * time.Second
)

// company tells whether a node serves more than one cell.
type company struct {
	lastCell atomic.Uint64
	// changed is when a request was last for another cell than the one before, since companyEpoch. Zero is never.
	changed atomic.Int64
}

var companySeed, companyEpoch = maphash.MakeSeed(), time.Now()

func (c *company) noteRequest(cell string, now time.Time) {
	if hash := maphash.String(companySeed, cell); c.lastCell.Load() != hash && c.lastCell.Swap(hash) != 0 {
		c.changed.Store(int64(now.Sub(companyEpoch)))
	}
}

func (c *company) isShared(now time.Time) bool {
	changed := time.Duration(c.changed.Load())
	return changed != 0 && now.Sub(companyEpoch)-changed < companyLasts
}

// probation bounds the cores on which a cell's reads compute. Go cannot stop a read that spins, so the only time to deny it a core is before it begins.
// It begins anew when the cell has been idle.
type probation struct {
	// over says that a read has ended in time. lost counts those that ran out of time, and may still run.
	over atomic.Bool
	lost atomic.Int64
	// Only the read that has the cell's door uses this.
	quiet int
}

// share is how many of a node's cores the reads may have: half until one has ended in time, and then all but a quarter if other cells need some.
func (p *probation) share(cores int, shared bool) int {
	const least = 2 // One slow read keeps no other waiting.
	switch {
	case !p.over.Load():
		return max(cores/2, least)
	// Safeguard: a cell's reads leave cores to other cells.
	case shared:
		return max(cores-max(cores/4, 1), least)
	}
	return cores
}

// allows reports whether another read may begin beside those that are running. Past the share, they must be seen to wait and not to compute.
// computing counts the other goroutines that have or want a core.
func (p *probation) allows(running, cores int, shared bool, computing func() int) bool {
	share := p.share(cores, shared)
	if share >= cores || running+int(p.lost.Load()) < share {
		return true
	}
	if p.quiet++; computing() >= share {
		p.quiet = 0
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
