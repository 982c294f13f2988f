package judge

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// A leak and a cache that warms look the same until the cache is full. So growth only holds
// the rollout, until it stops, comes close to the limit, or has kept its pace for leakLasts.
// A node that gets busy cells grows too, by its queues and its unpacked commits. While it has room, the release's other nodes decide whether to hold.
const (
	// A rise is by a tenth and by leastRise. It takes fewestRises, and leastGrowth in all, to count as growth.
	leastRise, leastGrowth, fewestRises = 4 << 20, 32 << 20, 3
	// Growth is fast if it would reach the limit within fastWithin.
	fastWithin, leakLasts = 10 * time.Minute, 45 * time.Second
	// closeToLimit is where Go's collector begins to run without a pause.
	closeToLimit = 0.75
	// mostOutgrown lets one large request pass. A node that replaces its guests shows a leak in no other way.
	mostOutgrown = 1
	// overLasts lets one large request pass.
	overLasts, quietLasts = time.Second, 3 * time.Second
	// A node is busy with busyFactor times the requests of its release's median node. It has room below roomyBelow of its limit.
	busyFactor, roomyBelow = 3, 0.25
)

// growth follows a node's memory while its ranges stay the same, and are wholly its own. The live heap is known only
// after each collection, and those get rarer as it grows, so a leak shows as ever longer stairs.
type growth struct {
	ranges uint64
	// inheriting says that some range was still waiting for its lease, or a will, at the last reading.
	inheriting bool
	// settled is this leader's first reading with those ranges.
	settled reading
	// The present spell runs from first to last, and its last rise began at before.
	first, before, last, now reading
	rises                    int
	limit                    int64
	// overSince is the uptime since which the node has been over its limit, or zero.
	overSince time.Duration
	// outgrown is as in control.Usage.
	outgrown int
}

type reading struct {
	at    time.Duration
	bytes int64
	// requests counts those that have arrived. A hearing does not keep it.
	requests uint64
}

func (r reading) rateTo(later reading) float64 {
	return (float64(later.requests) - float64(r.requests)) / max(later.at-r.at, slice).Seconds()
}

func (r reading) paceTo(later reading) float64 {
	return float64(later.bytes-r.bytes) / max(later.at-r.at, slice).Seconds()
}

func (g growth) with(r *control.Report) growth {
	now := reading{r.Uptime, min(max(r.Usage.MemoryBytes, 0), 1<<50), r.Traffic.Arrived}
	if g.settled.at == 0 || g.ranges != r.Storage.RangesVersion {
		g.settled = now
	}
	g.now, g.limit, g.outgrown = now, r.Usage.MemoryLimit, r.Usage.Outgrown
	if g.limit <= 0 || now.bytes <= g.limit {
		g.overSince = 0
	} else if g.overSince == 0 {
		g.overSince = now.at
	}
	quiet := now.at-g.last.at > max(quietLasts, (g.last.at-g.first.at)*3/2)
	// An heir saves its tails and takes them for its own after it has begun to serve. That is part of the move.
	moved := g.ranges != r.Storage.RangesVersion || g.inheriting
	g.inheriting = r.Storage.LeaseLag > 0
	switch {
	case !moved && now.bytes >= g.last.bytes+max(leastRise, g.last.bytes/10):
		g.before, g.last, g.rises = g.last, now, g.rises+1
	case moved, now.bytes < g.last.bytes/10*9, quiet:
		g.ranges, g.first, g.last, g.rises = r.Storage.RangesVersion, now, now, 0
	}
	return g
}

func (g growth) fast() bool {
	return g.first.paceTo(g.last)*fastWithin.Seconds() >= float64(g.limit-g.last.bytes)
}

// isBusyWithRoom reports whether the present spell came with far more requests a second than usual, and has left the node room.
func (g growth) isBusyWithRoom(usual float64) bool {
	counted := usual > 0 && g.first.at >= g.settled.at
	return counted && g.first.rateTo(g.last) >= busyFactor*usual && float64(g.now.bytes) < roomyBelow*float64(g.limit)
}

// isOver reports whether the node is over its limit, or keeps within that only by replacing guests.
func (g growth) isOver() bool { return g.overSince != 0 || g.outgrown > mostOutgrown }

func (g growth) finding(node string) Finding {
	size := func(bytes int64) fleet.Bytes { return fleet.Bytes(bytes >> 20 << 20) }
	if g.overSince != 0 && g.now.at-g.overSince >= overLasts {
		return Finding{Outcome: Bad, Reason: fmt.Sprintf("memory: %s uses %s, over its limit of %s", node, size(g.now.bytes), fleet.Bytes(g.limit))}
	}
	if g.outgrown > mostOutgrown {
		return Finding{Outcome: Bad, Reason: fmt.Sprintf("memory: %s has replaced %d guests that grew too large for its limit of %s", node, g.outgrown, fleet.Bytes(g.limit))}
	}
	pace, lasted := g.first.paceTo(g.last), g.last.at-g.first.at
	growing := g.rises >= fewestRises && g.last.bytes-g.first.bytes >= leastGrowth && g.limit > 0
	if g.overSince == 0 && (!growing || !g.fast()) {
		return Finding{}
	}
	found := Finding{Outcome: Doubtful, Patience: 3 * leakLasts, Reason: fmt.Sprintf("memory: %s has grown from %s to %s in %s, and its limit is %s",
		node, size(g.first.bytes), size(g.last.bytes), lasted.Round(time.Second), fleet.Bytes(g.limit))}
	keepsPace := growing && g.before.paceTo(g.last) >= pace*2/3
	nearlyFull := lasted >= quietLasts && float64(g.last.bytes) >= closeToLimit*float64(g.limit)
	if keepsPace && (lasted >= leakLasts || nearlyFull) {
		found.Outcome = Bad
	}
	return found
}

// memory judges the new release's nodes, unless the old one's are as short of it.
func (c Case) memory() (worst Finding) {
	t := c.Trial
	if c.Rollback || t.swollen {
		return worst
	}
	var names []string
	for name, s := range t.nodes {
		if s.release == t.New && (s.memory.rises >= fewestRises || s.memory.isOver()) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	usual := sync.OnceValue(t.usualRate)
	for _, name := range names {
		g := t.nodes[name].memory
		if found := g.finding(name); found.Outcome != Doubtful || !g.isBusyWithRoom(usual()) {
			worst = worst.or(found)
		}
	}
	return worst
}

// usualRate is the requests a second of the new release's median node, among those that get any. It is zero if none does.
func (t *Trial) usualRate() float64 {
	var rates []float64
	for _, s := range t.nodes {
		if rate := s.memory.settled.rateTo(s.memory.now); s.release == t.New && rate > 0 {
			rates = append(rates, rate)
		}
	}
	if len(rates) == 0 {
		return 0
	}
	slices.Sort(rates)
	return rates[len(rates)/2]
}
