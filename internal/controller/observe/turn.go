package observe

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"sluice.dev/sluice/internal/controller/timing"
)

// Demand says what a preview needs a process for. A higher one is served first.
type Demand int

// The demands.
const (
	ForNothing Demand = iota
	ForTimer
	ForPeople
)

// Turn is a preview's place among its siblings.
type Turn struct {
	// Wanted says that a request waits for it to wake. Barred, unless empty, says why it may not yet.
	Wanted bool
	Barred string
	// Waiting is the highest demand among those that are barred.
	Waiting Demand
}

// Demand says what the fleet needs a process for.
func (o *Fleet) Demand() Demand {
	f, rollout := &o.Record, o.Record.Progress.Rollout
	rolling := rollout.Ended.IsZero() && f.Progress.Verdict(rollout.Release) == "" && !f.IsHeldByPause()
	deployed := rolling || rollout.Release != f.Newest().Number
	switch {
	case f.Deleted:
	case !f.Progress.Asleep, o.Turn.Wanted, deployed:
		return ForPeople
	case o.UntilTimer(f.Progress.WakeAt) <= 0:
		return ForTimer
	}
	return ForNothing
}

// UntilTimer returns how long a fleet may sleep before a timer at some Unix milliseconds. Zero stands for no timer.
func (o *Fleet) UntilTimer(at int64) time.Duration {
	if at == 0 {
		return 1<<63 - 1
	}
	return time.UnixMilli(at).Add(-timing.WakeAhead).Sub(o.Wall)
}

// WakeQuota bounds how many of one fleet's previews have a process.
type WakeQuota struct {
	mu sync.Mutex
	// line has the previews that have a process or want one, in the order in which they came.
	line []*place
}

type place struct {
	id, parent string
	demand     Demand
	// granted says that it may have a process, and running that it has one, if only one that is exiting.
	granted, running, awake bool
}

// Leave gives up a preview's place.
func (q *WakeQuota) Leave(id string) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.line = slices.DeleteFunc(q.line, func(p *place) bool { return p.id == id })
}

// Turn records what a preview wants, and returns where it stands. One that has just gone to sleep goes to the back.
func (q *WakeQuota) Turn(o *Fleet) Turn {
	q.mu.Lock()
	defer q.mu.Unlock()
	f := &o.Record
	me := &place{id: f.ID, parent: cmp.Or(f.ParentID, f.Parent), demand: o.Demand(), running: len(o.Nodes) > 0, awake: o.Awake()}
	at := slices.IndexFunc(q.line, func(p *place) bool { return p.id == me.id })
	if slept := at >= 0 && q.line[at].awake && !me.awake; slept || at >= 0 && me.demand == ForNothing {
		q.line, at = slices.Delete(q.line, at, at+1), -1
	}
	if at >= 0 {
		me.granted, q.line[at] = q.line[at].granted, me
	} else if at = len(q.line); me.running || me.demand != ForNothing {
		q.line = append(q.line, me)
	}

	turn, ahead := Turn{Wanted: o.Turn.Wanted}, 0
	for i, p := range q.line {
		if p == me || p.parent != me.parent {
			continue
		}
		if first := cmp.Or(cmp.Compare(p.demand, me.demand), cmp.Compare(at, i)) > 0; p.granted || p.running || first {
			ahead++
		}
		if !p.granted {
			turn.Waiting = max(turn.Waiting, p.demand)
		}
	}
	// One that a new leader finds awake keeps its place, whatever the limit.
	if me.granted = me.granted || me.awake && me.running; me.granted || me.demand == ForNothing {
		return turn
	}
	if me.granted = ahead < f.Spec.Previews.MaxAwake; !me.granted {
		turn.Barred = fmt.Sprintf("%d previews of %s are awake, which is its quota (previews.maxAwake)", f.Spec.Previews.MaxAwake, f.Parent)
	}
	return turn
}
