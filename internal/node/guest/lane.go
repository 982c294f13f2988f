package guest

import (
	"context"
	"slices"
	"sort"
	"time"

	"sluice.dev/sluice/internal/node/app"
)

// lane is a set of guests, and the events that wait for one of them. Runtime.mu guards it.
type lane struct {
	// guests are in the order in which they were started.
	guests  []*guest
	waiting []*event
	// bags has the one that each cell used last, if a guest of the lane has that.
	bags map[string]*bag
	// residences has the guest of each app.Event.Life that has had a detached request.
	residences map[context.Context]*guest
	// least is how many guests are kept, besides those that are stalled or retired.
	least int

	// starting says that the supervisor has been asked for a guest.
	starting bool
	// failures counts the guests in a row that could not start or load. No other is tried before restUntil.
	failures  int
	restUntil time.Time
	// backlogged is for how long events have been waiting at each look.
	backlogged time.Duration
}

func (l *lane) enqueue(e *event) {
	if e.only != nil && e.only.ended {
		e.finish(app.Outcome{}, app.ErrProcessLost)
		return
	}
	if b := l.bags[e.cell]; b != nil {
		e.home = b.guest
	}
	if e.Arrived.IsZero() {
		e.Arrived = time.Now()
	}
	// A cell sends one event at a time. If each went to the back of the queue, a busy cell would get one turn for each wait there.
	place := sort.Search(len(l.waiting), func(i int) bool { return l.waiting[i].Arrived.After(e.Arrived) })
	l.waiting = slices.Insert(l.waiting, place, e)
}

func (l *lane) dequeue(e *event) {
	l.waiting = slices.DeleteFunc(l.waiting, func(other *event) bool { return other == e })
}

// dispatch gives each free guest the first event that may go there. The oldest guest comes first, since its code and caches are the warmest.
func (l *lane) dispatch() {
	for _, g := range l.guests {
		if len(l.waiting) == 0 {
			return
		}
		if !g.ready || g.holder() != nobody {
			continue
		}
		if i := slices.IndexFunc(l.waiting, func(e *event) bool { return e.mayGoTo(g) }); i >= 0 {
			g.place(l.waiting[i])
			l.waiting = slices.Delete(l.waiting, i, i+1)
		}
	}
}

// isWanted reports whether an event waits that any guest could take.
func (l *lane) isWanted() bool {
	return slices.ContainsFunc(l.waiting, func(e *event) bool { return e.only == nil && l.residenceOf(e) == nil })
}

// remove takes out a guest that has ended, and the events that can run nowhere else.
func (l *lane) remove(g *guest) {
	l.guests = slices.DeleteFunc(l.guests, func(other *guest) bool { return other == g })
	l.waiting = slices.DeleteFunc(l.waiting, func(e *event) bool {
		if e.only == g {
			e.finish(app.Outcome{}, app.ErrProcessLost)
		}
		return e.only == g
	})
}
