package guest

import (
	"time"

	"sluice.dev/sluice/internal/protocol/evidence"
)

const (
	// A guest is stalled once its thread has been held for stalledAfter, and hogged after hoggedAfter.
	stalledAfter = 80 * time.Millisecond
	hoggedAfter  = evidence.HungAfter
	// A lane gets another guest each time that events have been waiting for growAfter, or for growSlowlyAfter on a busy host,
	// where guests may only be waiting for a processor. It ends one that has been unused for shrinkAfter.
	growAfter, growSlowlyAfter = 30 * time.Millisecond, 250 * time.Millisecond
	shrinkAfter                = time.Minute
	// homePatience is how long an event waits for the guest that has its cell's memo, before it goes to any.
	homePatience = 50 * time.Millisecond
	// transactPatience is how long a task's transaction holds its cell while other code has the thread.
	transactPatience = 500 * time.Millisecond
	// interruptPatience is how much longer code may keep the thread, once its guest has been told to interrupt it.
	interruptPatience = 10 * time.Second
	// loadTime is how long the app may take to load. With its waits for a processor, that may be loadStretch times as long.
	loadTime, loadStretch = 20 * time.Second, 10

	// An event is no longer broken off for these causes once it has run again so often. So it ends, however often they come.
	mostMoves, mostEjections = 3, 8

	// The handlers' lane is crowded once so many events wait in it.
	crowdedAt = 16
	// companyPatience is how long a new node waits for its other guests, once the first has loaded.
	companyPatience = time.Second

	// A lane has at most spareGuests more than the node has cores, and at most one for each guestBytes of its memory.
	spareGuests, guestBytes = 4, 64 << 20
)

// sighting is what the watchdog sees of one guest.
type sighting struct {
	Ready, Retired bool
	// Bystanders are the Events that cannot run again elsewhere, other than the one whose code has the thread.
	Events, Bystanders int
	// Paused says that a signal from outside has stopped the guest while it was busy.
	Paused bool
	// Held is how long the thread has run or been blocked since it was last free. Waits for a processor do not count,
	// so a busy host makes no guest look stalled.
	Held time.Duration
	// Own is the part of Held that the code which has the thread has had, without its waits for the store, and without pauses. Only that makes it guilty.
	Own time.Duration
	// Resisted is the part of Held since the guest was first told to interrupt that code.
	Resisted time.Duration
	// SinceInterrupt is the time since the guest's first interrupt, if it has had one.
	SinceInterrupt time.Duration
	// Awaited says that the node still waits for the event whose code has the thread.
	Awaited bool
	// Fetching says that the thread waits for a statement that waits for the store, and that its event may be broken off.
	Fetching bool
	// Unused is the time since the guest last had an event, or was started.
	Unused time.Duration
	// Starved is how long it has waited for a processor while it loaded.
	Starved time.Duration
}

// isStalled is false for a guest that is loading. That keeps no event waiting, and another would take as long.
func (s sighting) isStalled() bool { return s.Ready && s.Held >= stalledAfter }

// laneSighting is what the watchdog sees of a lane.
type laneSighting struct {
	Guests []sighting
	// Least is as in lane. Up to Cores guests are started for load, and up to Most in all.
	Least, Cores, Most int
	// Wanted says that an event waits for a guest, and Backlogged for how long some have.
	Wanted     bool
	Backlogged time.Duration
	// Waiting counts the events that wait, also those that can run in only one guest.
	Waiting  int
	HostBusy bool
	// HogTime is how long one event may keep others in its guest from running.
	HogTime time.Duration
	// Grace is how long a guest's events may go on after an interrupt. They may be waiting for the code that was stopped.
	Grace time.Duration
}

// verdict is what becomes of a guest.
type verdict uint8

const (
	keep verdict = iota
	// eject breaks off the event that has the thread, and evacuate the others.
	eject
	evacuate
	// interrupt fails the event that has the thread, and has the guest stop that event's code.
	interrupt
	// The rest end the guest.
	dismiss
	killInterrupted
	killLoading
	killStray
	killHog
)

// sparingBystanders tries an interrupt before a verdict that would lose other events for good.
func (s sighting) sparingBystanders(kill verdict) verdict {
	// Safeguard: stopping a task's loop without ending its guest.
	if s.Bystanders > 0 && s.Resisted < interruptPatience {
		return interrupt
	}
	return kill
}

// isWorthUndoing reports whether an event is to begin again that had run for so long when its guest stalled. It first waits as long as it would
// lose, since both count against its time. So a brief stall never costs a slow handler all that it has done.
func isWorthUndoing(hadRun, stall time.Duration) bool { return stall >= hadRun }

// mostGuests is the size of the largest lane.
func mostGuests(cores int, memoryBytes int64) int {
	return max(3, min(cores+spareGuests, int(memoryBytes/guestBytes)))
}

// judgeLane returns a verdict on each guest, and whether to start another.
func judgeLane(l laneSighting) (verdicts []verdict, start bool) {
	var usable, loading int
	for _, g := range l.Guests {
		if !g.Retired && !g.isStalled() {
			usable++
		}
		if !g.Ready {
			loading++
		}
	}
	left, hogTime := len(l.Guests), max(l.HogTime, hoggedAfter)
	verdicts = make([]verdict, left)
	for i := len(l.Guests) - 1; i >= 0; i-- {
		switch g := l.Guests[i]; {
		case !g.Ready && max(g.Unused-g.Starved, g.Unused/loadStretch) >= loadTime:
			verdicts[i] = killLoading
		case g.Paused && (g.Held >= hoggedAfter && g.Events == 0 || g.Held >= hogTime+interruptPatience):
			verdicts[i] = dismiss
		case !g.Ready && !g.Retired: // No handler waits for a load, so only loadTime bounds it.
		case !g.Awaited && (g.Own >= hoggedAfter && (g.Bystanders == 0 || g.Resisted > 0) || g.Own >= hogTime):
			verdicts[i] = g.sparingBystanders(killStray)
		case g.Own >= hoggedAfter && usable == 0 && l.Wanted && left >= l.Most, g.Own >= hogTime && g.Events > 1:
			verdicts[i] = g.sparingBystanders(killHog)
		case g.Retired && g.Events == 0:
			verdicts[i] = dismiss
		case g.SinceInterrupt > max(l.Grace, interruptPatience):
			verdicts[i] = killInterrupted
		// Safeguard: freeing a guest from a statement that waits for the store.
		case g.Fetching && l.Wanted:
			verdicts[i] = eject
		case g.isStalled():
			verdicts[i] = evacuate
		case g.Unused >= shrinkAfter && usable > l.Least:
			verdicts[i] = dismiss
			usable--
		}
		if verdicts[i] >= dismiss {
			left--
		}
	}
	needed := usable < l.Least || usable == 0 && l.Wanted
	// A node that has just taken its cells may need many at once.
	hurried := !l.HostBusy && l.Backlogged >= growAfter && l.Waiting > 2*usable
	useful := usable < l.Cores && (hurried || l.Backlogged >= growSlowlyAfter && loading == 0)
	return verdicts, left < l.Most && (needed || useful)
}

// memorySighting is what the watchdog sees of a guest's memory.
type memorySighting struct {
	// Private is the memory that only this process has, garbage included. Grown is what it cannot free, beyond what it had once it had loaded.
	Private, Grown int64
	Retired        bool
}

// judgeMemory returns the guest that has to go for the sake of the node's limit, or -1. Unless it is to be killed, it may finish its events.
func judgeMemory(guests []memorySighting, limit int64) (which int, kill bool) {
	var total, staying int64
	largest, largestStaying, swollen := -1, -1, -1
	for i, g := range guests {
		if total += g.Private; largest < 0 || g.Private > guests[largest].Private {
			largest = i
		}
		if g.Retired {
			continue
		}
		if staying += g.Private; largestStaying < 0 || g.Private > guests[largestStaying].Private {
			largestStaying = i
		}
		if g.Grown > limit/8*3 { // That is three quarters of its heap, past which it would mostly collect garbage.
			swollen = i
		}
	}
	switch {
	case total > limit/2*3:
		return largest, true
	case staying > limit:
		return largestStaying, false
	}
	return swollen, false
}
