package guest

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"sluice.dev/sluice/internal/node/app"
)

// The watchdog looks at the guests once in each busyTick while they have work, and otherwise once in each memoryTick.
const busyTick, memoryTick = 10 * time.Millisecond, 250 * time.Millisecond

var endings = map[verdict]ending{
	dismiss:         {label: "dismissed"},
	killInterrupted: {label: "interrupted"},
	killLoading:     {label: "stalled", line: fmt.Sprintf("did not load within %v", loadTime)},
	killStray:       {label: "stalled", line: fmt.Sprintf("was ended, since code that no handler waited for kept it busy for %v", hoggedAfter), blame: guilty},
	killHog:         {label: "stalled", line: "was ended, since this code kept it busy while other cells waited", blame: guilty},
}

// watch is the watchdog. When the runtime ends, so do the guests.
func (r *Runtime) watch() {
	var weighed time.Time
	timer := time.NewTimer(0)
	for {
		select {
		case <-r.ctx.Done():
			r.change(func() {
				for _, g := range r.guests() {
					g.end(endings[dismiss])
				}
			})
			return
		case <-r.stirred:
			timer.Reset(busyTick)
			continue
		case <-timer.C:
		}
		r.mu.Lock()
		if time.Since(weighed) >= memoryTick/2 {
			weighed = time.Now()
			r.weigh()
		}
		handlersBusy, tasksBusy := r.look(&r.handlers), r.look(&r.tasks)
		r.noteCrowding()
		if r.dozing = !handlersBusy && !tasksBusy; r.dozing {
			timer.Reset(memoryTick)
		} else {
			timer.Reset(busyTick)
		}
		r.mu.Unlock()
	}
}

// look judges a lane and acts on that. It reports whether the lane needs another look soon. It needs mu.
func (r *Runtime) look(l *lane) (busy bool) {
	for _, e := range l.waiting {
		e.waited += busyTick
	}
	l.dispatch()
	limits := r.config.Limits
	seen := laneSighting{
		Least: l.least, Cores: r.config.Cores, Most: mostGuests(r.config.Cores, limits.MemoryBytes),
		Wanted: l.isWanted(), Grace: time.Duration(limits.GraceMillis) * time.Millisecond,
		HogTime: time.Duration(limits.HandlerMillis) * time.Millisecond / 2, // A transaction that was kept waiting has the other half.
	}
	if l.backlogged += busyTick; !seen.Wanted {
		l.backlogged = 0
	}
	seen.Backlogged, seen.Waiting, seen.HostBusy = l.backlogged, len(l.waiting), seen.Wanted && r.host.Busy()
	guests := append([]*guest(nil), l.guests...)
	for _, g := range guests {
		seen.Guests = append(seen.Guests, g.sight())
		busy = busy || g.holder() != nobody
	}
	verdicts, start := judgeLane(seen)
	if r.config.Inspected && len(guests) > 0 {
		return busy || seen.Wanted
	}
	for i, g := range guests {
		switch verdicts[i] {
		case keep:
		case eject:
			g.eject()
		case evacuate:
			g.evacuate()
		case interrupt:
			g.interrupt()
		default:
			g.end(endings[verdicts[i]])
		}
	}
	if start && !l.starting && time.Now().After(l.restUntil) {
		r.startGuest(l)
	}
	return busy || start || seen.Wanted
}

// sight needs Runtime.mu.
func (g *guest) sight() sighting {
	holder, e := g.holder(), g.calling
	fetching := e != nil && e.host != nil && e.host.Fetching()
	switch {
	case holder == nobody, g.watchedSpell != g.spell:
		g.watchedSpell, g.held, g.heldAtInterrupt, g.threadCPU, g.paused = g.spell, 0, 0, 0, false
		g.shares, g.spellSeen = shares{}, time.Now()
	default:
		cpu, state := g.meter.thread()
		g.paused = state == paused
		var spent time.Duration
		switch {
		case g.threadCPU == 0: // Most spells are over before a second look, so the first reads nothing.
		case state != runnable:
			spent = max(cpu-g.threadCPU, busyTick)
		default:
			spent = max(cpu-g.threadCPU, 0)
		}
		if g.held += spent; !fetching && !g.paused {
			g.shares.add(holder, spent)
		}
		g.threadCPU = max(cpu, g.threadCPU, 1)
	}
	if len(g.events) > 0 || g.usedFor != g.sent || g.residents > 0 {
		g.used, g.usedFor = time.Now(), g.sent
	}
	if !g.ready {
		cpu, state := g.meter.thread()
		g.loading.note(time.Since(g.used), cpu, state)
	}
	seen := sighting{
		Starved: g.loading.starved,
		Ready:   g.ready, Retired: g.retired, Paused: g.paused, Events: len(g.events), Held: g.held, Own: g.shares.of[holder], Awaited: g.events[holder] != nil, Unused: time.Since(g.used),
		Fetching: g.threadCPU != 0 && fetching && !e.finished && e.Reruns < mostEjections,
	}
	if seen.isStalled() {
		seen.Bystanders = g.bystanders()
	}
	if g.heldAtInterrupt > 0 {
		seen.Resisted = g.held - g.heldAtInterrupt
	}
	if !g.interrupted.IsZero() {
		seen.SinceInterrupt = time.Since(g.interrupted)
	}
	return seen
}

// evacuate has the events that a stalled guest keeps waiting begin again in another. It needs Runtime.mu.
func (g *guest) evacuate() {
	holder, stall := g.holder(), time.Since(g.spellSeen)
	for id, e := range g.events {
		if !isWorthUndoing(g.spellSeen.Sub(e.began), stall) {
			continue
		}
		if id != holder {
			g.putOff(e)
		}
		// Safeguard: moving the events that a stalled guest keeps waiting.
		if (id != holder || g.paused) && e.isMovable() && e.Reruns < mostMoves {
			e.breakOff(app.ErrAgain)
			g.runtime.reruns.Inc()
		}
	}
	g.lane.waiting = slices.DeleteFunc(g.lane.waiting, g.putOff)
}

// putOff breaks off a task's transaction that the guest keeps waiting, since that holds its cell. It reports whether it has. It needs Runtime.mu.
func (g *guest) putOff(e *event) bool {
	t, _ := e.Closure.(*transaction)
	if t == nil || t.guest != g || g.held < transactPatience || t.putOff >= mostEjections {
		return false
	}
	if t.putOff++; g.spellOver == nil {
		g.spellOver = make(chan struct{})
	}
	e.breakOff(app.StalledError{Over: g.spellOver})
	g.runtime.reruns.Inc()
	return true
}

// weigh keeps the guests' memory within the node's limit. It needs mu.
func (r *Runtime) weigh() {
	guests := r.guests()
	seen := make([]memorySighting, len(guests))
	for i, g := range guests {
		seen[i] = memorySighting{Private: g.meter.privateBytes(), Grown: g.grownBytes, Retired: g.retired}
	}
	which, kill := judgeMemory(seen, r.config.Limits.MemoryBytes)
	if which < 0 {
		return
	}
	g := guests[which]
	if !g.retired {
		r.outgrown++
	}
	line := fmt.Sprintf("had %d MiB of memory, and limits.memory is %d MiB", seen[which].Private>>20, r.config.Limits.MemoryBytes>>20)
	if kill || !g.ready {
		why := ending{label: "memory", line: "was ended, since it " + line}
		if g.held > 0 { // Code that has only just got the thread has not taken that memory.
			why.blame = suspected
		}
		g.end(why)
		return
	}
	g.retired = true
	slog.Warn("replacing a guest that " + line)
	r.fault(app.Fault{Line: "the app's process was replaced, since it " + line})
}
