package comparison

import (
	"maps"
	"slices"
	"time"

	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/protocol/compare"
)

// This file says what becomes of a comparison that has run out of time.
//
// The first try runs at low priority, so that users do not notice it. A host with no idle processor starves it.
// The second runs at the priority of a node, and has more time. What that leaves unfinished waits like a difference.
//
// A holder that is lost takes its samples along. So the nodes that inherit its cells join in, with the requests that they get.

const (
	// extraTime is what the second try has for routes that have had no trial, and for confirming differences.
	extraTime = 25 * time.Second
	// longestExitLag is how long a busy host may take to clear up after a process, and so to say that it has ended.
	longestExitLag = 15 * time.Second
	// everyRoute is what is unfinished if no holder has got as far as naming a route.
	everyRoute = "(every route)"
)

// firstTry is what is kept of one that did not finish.
type firstTry struct {
	holders    map[string]holder
	unfinished []string
}

func (m Memo) extra() time.Duration {
	if m.first == nil {
		return 0
	}
	return extraTime
}

// exitLag is how long to wait for the news that a holder has stopped for an exit, and not for lack of time. Only the last try must know.
func (m Memo) exitLag() time.Duration {
	if m.first == nil {
		return 0
	}
	return longestExitLag
}

// endTry gives the result, or begins the second try on the same hosts. Sets that were given up for no program's fault take part again.
func (m Memo) endTry(f *diagnose.Fleet) Memo {
	unfinished := m.worthWaitingFor(f, m.unfinished(f))
	if len(unfinished) == 0 || m.first != nil {
		return Memo{release: m.release, result: m.sumUp(f, unfinished)}
	}
	second := Memo{release: m.release, old: m.old, began: f.Now, sets: slices.Clone(m.sets), holders: map[string]holder{}, first: &firstTry{m.holders, unfinished}}
	for i, s := range second.sets {
		if s.number += maxSets; s.over() && !s.exited {
			s.restarts, s.failure = 0, ""
		}
		second.sets[i] = s
	}
	for name, h := range m.holders {
		if f.Running(name) != nil {
			second.holders[name] = holder{set: h.set}
		}
	}
	return second
}

// anyLost reports whether a holder has gone before it finished.
func (m Memo) anyLost(f *diagnose.Fleet) bool {
	for name, h := range m.holders {
		if f.Running(name) == nil && !h.finished() {
			return true
		}
	}
	return false
}

// awaitsHeir reports whether every holder is lost, and another could still do the work.
func (m Memo) awaitsHeir(f *diagnose.Fleet) bool {
	for name, h := range m.holders {
		if f.Running(name) != nil || h.finished() {
			return false
		}
	}
	othersHold := f.Holders.Any(func(n *diagnose.Node) bool { return n.Release != m.old && !n.Gone() })
	return !othersHold && !f.Broken(m.old) && !slices.ContainsFunc(m.sets, set.over)
}

// unfinished returns the routes that a holder owes a trial and no holder has tried, and those where one was cut short as it confirmed a difference.
// A holder whose set has been given up owes nothing. What a lost one owes brings a second try, and holds the release only if it had both tries.
func (m Memo) unfinished(f *diagnose.Fleet) []string {
	tried, open := map[string]bool{}, map[string]bool{}
	for _, found := range m.reports() {
		for route, ended := range found.Tried {
			if ended {
				tried[route] = true
			}
		}
	}
	var anyLeft, anyFinished bool
	for name, h := range m.holders {
		anyFinished = anyFinished || h.finished()
		if m.sets[h.set].over() {
			continue
		}
		if f.Running(name) != nil {
			anyLeft = true
		} else if m.first != nil && h.found != nil && !h.finished() {
			h = m.first.holders[name]
		}
		if h.found == nil {
			continue
		}
		for route := range h.found.Tried {
			if !tried[route] {
				open[route] = true
			}
		}
		if route := h.found.Confirming; route != "" {
			open[route] = true
		}
	}
	switch {
	case anyFinished:
	case !anyLeft && m.first != nil && !slices.ContainsFunc(m.sets, func(s set) bool { return s.over() && s.exited }):
		// The second try could not take place, for no fault of either program.
		return slices.Clone(m.first.unfinished)
	case (anyLeft || m.awaitsHeir(f)) && len(tried)+len(open) == 0:
		return []string{everyRoute}
	}
	return slices.Sorted(maps.Keys(open))
}

// worthWaitingFor leaves out the routes on which a difference would not hold the release, or has been found already.
func (m Memo) worthWaitingFor(f *diagnose.Fleet, routes []string) []string {
	release, _ := f.Release(m.release)
	if !release.WaitsIfItDiffers(f.Record.Spec.Rollout) {
		return nil
	}
	found := m.findings().Differences()
	return slices.DeleteFunc(routes, func(route string) bool {
		return release.Accept.Has(f.Mask(route)) || slices.ContainsFunc(found, func(d compare.Difference) bool { return d.Route == route })
	})
}
