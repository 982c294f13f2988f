package nodelog

import (
	"cmp"
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/protocol/lane"
)

// A relay is late either because it is lost, or because the store is slow. In the second case all its nodes find it late
// at once, and a PUT from each for every batch would keep the store slow. So a node asks the relay which it is.

const (
	// A batch is late once it has taken half as long again as is usual, and laneSlack more.
	// It waits ownSlack more if all that is left is the node's own slot, which costs a PUT for every node.
	laneSlack, ownSlack = 25 * time.Millisecond, 50 * time.Millisecond
	// A relay that was late and then saved the batch may be on a machine that loses time. For proofLasts, a move that costs the store waits provedSlack more.
	provedSlack, proofLasts = 150 * time.Millisecond, 10 * time.Second
	// A relay is asked askAhead before such a move, and every askGap while it is late. Its word that it waits for the store holds for excuseLasts.
	askAhead, askGap, excuseLasts = 15 * time.Millisecond, 200 * time.Millisecond, 500 * time.Millisecond
	// That word keeps a batch from another relay only for longestStay. The first may have a slow way to the store.
	longestStay = 500 * time.Millisecond
	// A relay that has been late for givenUp, or longer on a slow store, is joined afresh unless it is excused.
	givenUp = 2 * time.Second
)

// lateness is what a ride is late with. The writer's mu guards it.
type lateness struct {
	// owed has the numbers of the batches that the relay is late with, which it has been from lateAt on.
	owed   []uint64
	lateAt time.Duration
	// It may be asked again from askAt. It counts as alive and waiting for the store until waitingUntil, and the store as to blame until excusedUntil.
	askAt, waitingUntil, excusedUntil time.Duration
	// provedUntil is proofLasts after it last saved a batch that it was late with and had said nothing of.
	provedUntil time.Duration
}

func (l *lateness) late() bool { return len(l.owed) > 0 }

func (l *lateness) owe(number uint64, now time.Duration) {
	if !l.late() {
		l.lateAt = now
	}
	if !slices.Contains(l.owed, number) {
		l.owed = append(l.owed, number)
	}
}

func (l *lateness) answered(number uint64, saved bool, now time.Duration) {
	if i := slices.Index(l.owed, number); i >= 0 {
		if l.owed = slices.Delete(l.owed, i, i+1); saved && now >= l.waitingUntil {
			l.provedUntil = now + proofLasts
		}
	}
}

func (r *ride) excused(now time.Duration) bool {
	// Safeguard: late lanes that keep their riders.
	return r.ctx.Err() == nil && now < r.excusedUntil
}

// ask asks r's relay about a batch, unless it just has, and returns how soon it may again. The caller holds mu.
func (w *Writer) ask(r *ride, number uint64, now time.Duration) time.Duration {
	if r.Ask == nil || r.ctx.Err() != nil {
		return Heartbeat
	}
	if now >= r.askAt {
		r.askAt = now + askGap
		r.Ask(w.node, number, func(heard bool) { w.waiting(r, heard) })
	}
	return r.askAt - now
}

// waiting takes in a relay's word that it waits for the store. One that hears nothing of the store may be cut off from it, but hardly two.
func (w *Writer) waiting(r *ride, heard bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := w.store.Clock.Now()
	r.waitingUntil = now + excuseLasts
	for _, other := range w.rides {
		if other.name.Relay != r.name.Relay && now < other.waitingUntil {
			other.excusedUntil, heard = other.waitingUntil, true
		}
	}
	if heard {
		r.excusedUntil = r.waitingUntil
	}
}

// rescue sends on the batches whose relays have failed or are late, and returns how soon to look again. The caller holds mu.
func (w *Writer) rescue(now time.Duration) time.Duration {
	rest := Heartbeat
	for _, b := range w.queue[:w.unsent-w.next] {
		if !b.landed && b.leaveOwn == nil {
			rest = min(rest, w.rescueOne(b, now))
		}
	}
	for _, r := range w.rides {
		if !r.late() {
			continue
		}
		rest = min(rest, w.ask(r, slices.Min(r.owed), now), w.suspect(r, now))
		if !r.excused(now) && now-r.lateAt > max(givenUp, 4*w.laneTrip()) {
			r.end()
		}
	}
	return rest
}

func (w *Writer) rescueOne(b *batch, now time.Duration) time.Duration {
	r, next := b.rides[len(b.rides)-1], w.rideFor(b, now)
	if b.awaited && r.ctx.Err() == nil {
		// Once a relay is late with one batch, none waits for it.
		if wait := w.patienceLeft(b, r, next, now); wait > 0 && !r.late() {
			return wait
		}
		r.owe(b.number, now)
	}
	if b.stays = !w.mayMove(b, next, now); b.stays {
		return ownSlack
	}
	if w.send(b, now); b.leaveOwn != nil {
		return Heartbeat
	}
	return w.patienceLeft(b, next, w.rideFor(b, now), now)
}

// patienceLeft returns how soon to look again at b, which was last sent on r, or zero if it is time to send it on next.
// If that would cost the store, r is asked first.
func (w *Writer) patienceLeft(b *batch, r, next *ride, now time.Duration) time.Duration {
	usual := w.laneTrip()
	left := b.boarded + usual + usual/2 + laneSlack - now
	if b.haste == lane.Unhurried {
		left += lane.Leisure
	}
	if w.isFree(b, next) {
		return max(left, 0)
	}
	asking := left - askAhead
	if next == nil {
		left += usual/2 + ownSlack
	}
	// Safeguard: patience with a relay that was only late.
	if now < r.provedUntil {
		left += provedSlack
	}
	if asking <= 0 {
		asking = w.ask(r, b.number, now)
	}
	return max(min(left, asking), 0)
}

// isFree reports whether sending b on next costs the store no call of the node's. Next is nil for the node's own slot.
func (w *Writer) isFree(b *batch, next *ride) bool {
	return next != nil && !w.costsCheck(b, next)
}

// mayMove reports whether b may be sent on next. If a relay may yet save b, a move that is not free comes from the budget for extra calls.
func (w *Writer) mayMove(b *batch, next *ride, now time.Duration) bool {
	held, excused := false, false
	for _, r := range b.rides {
		if r.ctx.Err() == nil && slices.Contains(r.owed, b.number) {
			held, excused = true, excused || r.excused(now)
		}
	}
	switch {
	case !held, w.isFree(b, next):
		return true
	case excused && (next == nil || now-b.boarded < longestStay || w.store.Bucket.Gauge().Throttling()):
		return false
	}
	return w.store.Bucket.Gauge().FallBack()
}

// strainedAfter, and four of the usual trips, is far more than a store with room takes over an append.
const strainedAfter = 150 * time.Millisecond

// Strained reports whether the store throttles this process, or an append is very late.
func (w *Writer) Strained() bool {
	if w.store.Bucket.Gauge().Throttling() {
		return true
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.queue) == 0 {
		return false
	}
	b := w.queue[0]
	late := strainedAfter + 4*w.laneTrip() + time.Duration(len(b.data))*bucket.SlowestByte
	if b.haste == lane.Unhurried {
		late += lane.Leisure
	}
	return w.store.Clock.Now()-b.since > late
}

// laneTrip is how long a relay is expected to take. The caller holds mu.
func (w *Writer) laneTrip() time.Duration {
	return max(cmp.Or(w.lanePace.lately(), 3*w.hedge.pace.typical()/2), slowTrip(w.store))
}
