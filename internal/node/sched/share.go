package sched

import (
	"context"
	"maps"
	"time"
)

// A job keeps its place at the gate while it waits, since the place also bounds its memory. These rules keep
// one cause of waiting from taking every place. None has any effect while over half of the places are free.

// censusLife is how long a census is used.
const censusLife = 2 * gateTick

// A gate is jammed for jamLasts after it has refused a job for want of a place. Askers then give way once they have waited for jammedWait.
const jamLasts, jammedWait = time.Second, floodWait

// shares is the part of a gate's state that those rules need. The gate's mu guards it.
type shares struct {
	// occupants maps each that the gate watches to whether it has been evicted, and evicted counts those.
	occupants map[Occupant]bool
	evicted   int
	census    census
	// jammed is when the gate last refused a job while every place was taken.
	jammed time.Time
	// answered has when each cell last answered a question. Times that no census needs were last removed at swept.
	answered map[string]time.Time
	swept    time.Time
	// aside has, by range, the jobs that must not join the line yet. No line is empty.
	aside map[context.Context]line
}

// Watch has the gate charge the place of a job that has entered to what that waits for. The job leaves with LeaveWatched.
func (g *Gate) Watch(o Occupant) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.occupants[o] = false
}

// LeaveWatched is Leave after Watch. The job is not evicted once it has returned.
func (g *Gate) LeaveWatched(o Occupant) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.occupants[o] {
		g.evicted--
	}
	delete(g.occupants, o)
	g.leave()
}

// NoteAnswer says that a cell has just answered a question.
func (g *Gate) NoteAnswer(cell string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	if g.answered[cell] = now; now.Sub(g.swept) > catchUpWait {
		g.swept = now
		maps.DeleteFunc(g.answered, func(_ string, at time.Time) bool { return now.Sub(at) > catchUpWait })
	}
}

// EndsSoon reports whether a wait with that context ends within the time that another job may wait for a place.
func EndsSoon(ctx context.Context) bool {
	deadline, limited := ctx.Deadline()
	return limited && time.Until(deadline) <= 2*maxGateWait
}

// leastShare is how many places any one cause of waiting may have.
func (g *Gate) leastShare() int { return max(g.most/32, 2) }

// recentCensus needs mu.
func (g *Gate) recentCensus() *census {
	if now := time.Now(); now.Sub(g.census.taken) >= censusLife {
		var waiting []waitingOccupant
		for o, evicted := range g.occupants {
			if w := o.Awaits(); !evicted && w != (Wait{}) {
				waiting = append(waiting, waitingOccupant{o, w})
			}
		}
		// A slow cell must be known before the line is long enough for requests to be refused.
		g.census = newCensus(now, waiting, g.answered, g.leastShare(), g.patience()*3/4)
		// Safeguard: all askers together leave places to a jammed gate.
		if g.isJammed(now) {
			g.census.boundAskers(waiting, g.most/2)
		}
	}
	return &g.census
}

func (g *Gate) isJammed(now time.Time) bool { return now.Sub(g.jammed) < jamLasts }

// noteRefusal needs mu.
func (g *Gate) noteRefusal(now time.Time) {
	if g.inside >= g.most {
		g.jammed = now
	}
}

// allowsCell reports whether a cell that has so many places may have another. Its share is what is free, or can be freed.
func (g *Gate) allowsCell(held int) bool {
	if held == 0 {
		return true
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	fits := func(free int) bool {
		// Safeguard: the last places are for cells that have hardly any.
		return held < free && (held < 2 || free > g.most/8)
	}
	free := g.most - g.inside
	// Safeguard: a cell's share of the places shrinks as they fill.
	return fits(free) || fits(free+len(g.recentCensus().excess))
}

// unclaimed counts the places that no job has or is in line for. It needs mu.
func (g *Gate) unclaimed() int { return g.most - g.inside - len(g.line) }

// isTight reports whether only the last eighth of the places is unclaimed. It needs mu.
func (g *Gate) isTight() bool { return g.unclaimed() <= g.most/8 }

// exceedsShare reports whether so many of a range's jobs wait for data that its next must leave the last places to other ranges. It needs mu.
func (g *Gate) exceedsShare(tenure context.Context) bool {
	// Safeguard: a range that waits for the store leaves places to the others.
	return tenure != nil && g.isTight() && g.recentCensus().reading[tenure] > max(g.unclaimed(), g.leastShare())
}

// recallAside moves jobs from aside to the line. Until they wait for data they count for nothing, so a tight gate takes one of a range at a time. It needs mu.
func (g *Gate) recallAside() {
	for moved, first := true, true; moved; first = false {
		moved = false
		for tenure, waiting := range g.aside {
			if !g.isTight() || first && !g.exceedsShare(tenure) {
				g.line.insert(waiting[0])
				g.setAside(tenure, waiting[1:])
				moved = true
			}
		}
	}
}

func (g *Gate) setAside(tenure context.Context, waiting line) {
	if g.aside[tenure] = waiting; len(waiting) == 0 {
		delete(g.aside, tenure)
	}
}

// evictAskers frees places of a full gate for the jobs that want one. Nobody knows whom a handler will ask until it has its place. It needs mu.
func (g *Gate) evictAskers() {
	// Safeguard: a slow cell's askers give way.
	if g.inside < g.most || len(g.line) == 0 {
		return
	}
	for c := g.recentCensus(); len(c.excess) > 0 && g.evicted < len(g.line); c.excess = c.excess[1:] {
		o := c.excess[0]
		if evicted, inside := g.occupants[o.Occupant]; inside && !evicted && o.Awaits() == o.Wait {
			g.occupants[o.Occupant] = true
			g.evicted++
			o.Evict(errEvicted)
			if g.isJammed(c.taken) {
				g.jammed = c.taken
			}
		}
	}
}

type awaitedKey struct{}

// Awaited marks the context of work that handlers inside the gate are waiting for. It goes first, and has places of its own if they have all the others.
func Awaited(ctx context.Context) context.Context { return context.WithValue(ctx, awaitedKey{}, true) }

// awaitedArrival is such work's place in the line.
var awaitedArrival = beforeAll.Add(-time.Second)

// Overdraft is how many places awaited work has beyond Most.
func (g *Gate) Overdraft() int { return g.most / 8 }

// limit is how many jobs may be inside once the first in line has entered. It needs mu.
func (g *Gate) limit() int {
	// Safeguard: work that frees places does not wait for one.
	if len(g.line) > 0 && g.line[0].arrived.Equal(awaitedArrival) {
		return g.most + g.Overdraft()
	}
	return g.most
}
