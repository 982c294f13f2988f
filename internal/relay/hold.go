package relay

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/protocol/lane"
)

const (
	// waitingBytes bounds what is accepted and not saved. It is a third of a second of full slots.
	waitingBytes = 32 << 20
	// A node is busy for this long after a batch that somebody waits for.
	busyFor = time.Second
	// leastOverdue keeps scheduling noise from adding requests to a fast store.
	leastOverdue = 25 * time.Millisecond
	stalledAfter = time.Second
	slowRun      = 4
	// rereadAfter is how many times Silent pass before an open node's record is read again. One that has only gone back to another lane is silent here until it trims its log.
	rereadAfter = 4
	never       = time.Duration(1<<63 - 1)
)

// hold is all that a relay knows of its lane, and decides what each slot carries. It does no I/O.
type hold struct {
	Tuning
	riders map[string]*rider
	// waiting has the batches that need a slot, in order of arrival.
	waiting []*ticket
	// slots has those from trim on. The first that is not saved is next.
	slots      []*slot
	trim, next uint64
	// awaitedNext is after the last saved slot that had a batch which somebody waited for.
	awaitedNext uint64
	// left is when the last slot did, and landed when one last did that. busy is how many nodes lately were.
	left, landed  time.Duration
	busy          int
	held, unsaved int // bytes
	// unboarded is how many of the unsaved bytes have been in no slot yet.
	unboarded int
	// elsewhere is how many bytes the relay's other lanes held when a batch last came.
	elsewhere int64
	// urgent says that a batch which cannot wait has come since the last slot left.
	urgent bool
}

// rider is a node that has used the lane, or is closed in it.
type rider struct {
	// tickets has the batches that its record is not known to have passed, saved or not.
	tickets []*ticket
	// needed is the first batch that its record has not passed.
	needed uint64
	// fresh is the number after that of the highest batch that was accepted.
	fresh uint64
	// heard is when that was last learnt, and hurried when it last sent a batch that somebody waits for.
	heard, hurried time.Duration
	// accepted is when it last sent any batch that the lane took.
	accepted time.Duration
	closed   bool
	// asked says that its record has been asked for since it last sent a batch, and askedAt when that last ended.
	asked   bool
	askedAt time.Duration
}

// ticket is one batch in the lane.
type ticket struct {
	lane.Batch
	// done is nil once the batch is saved. home is then the slot that is kept for it.
	done lane.Done
	home *slot
	// It must leave by due. It has boarded so many slots, of which the last is aboard.
	due    time.Duration
	copies int
	aboard *slot
	// queued says that it is among those waiting, and passed that no node needs it.
	queued, passed bool
	// awaited says that it is no heartbeat.
	awaited bool
}

type slot struct {
	number  uint64
	left    time.Duration
	tickets []*ticket
	saved   bool
}

func (h *hold) rider(node string) *rider {
	if h.riders[node] == nil {
		h.riders[node] = &rider{hurried: -never}
	}
	return h.riders[node]
}

// accept takes a batch, or says why not.
func (h *hold) accept(p lane.Parcel, done lane.Done, now time.Duration) error {
	r := h.rider(p.Node)
	// Safeguard: refusing a closed node.
	if r.closed {
		return lane.ErrClosed
	}
	r.asked = false
	h.pass(r, p.Trim, now)
	if len(p.Data) > lane.MaxBatchBytes || !h.hasRoom(p.Size()) {
		return lane.ErrFull
	}
	if err := r.checkRepeat(p.Batch); err != nil {
		return err
	}
	t := &ticket{Batch: p.Batch, done: done, due: now + lane.Leisure, queued: true, awaited: p.Haste != lane.Unhurried}
	if h.urgent = h.urgent || p.Haste == lane.Urgent; p.Haste != lane.Unhurried {
		if r.hurried < now-busyFor {
			h.busy++
		}
		t.due, r.hurried = now, now
	}
	h.held, h.unsaved, h.unboarded = h.held+t.Size(), h.unsaved+t.Size(), h.unboarded+t.Size()
	h.waiting, r.tickets = append(h.waiting, t), append(r.tickets, t)
	r.fresh, r.accepted = max(r.fresh, p.Number+1), now
	return nil
}

func (h *hold) hasRoom(size int) bool {
	return h.held+size <= h.HeldBytes && h.elsewhere+int64(h.held+size) <= h.HostBytes && h.unsaved+size <= waitingBytes
}

var errPassed = errors.New("the node's record has passed this batch")

// checkRepeat lets a batch's number come again only with the same content. Another content means that the process runs twice, as after
// its machine was cloned. The node is then closed, since later batches of the two could not be told apart.
func (r *rider) checkRepeat(b lane.Batch) error {
	if b.Number < r.needed {
		return errPassed // There is nothing left to compare it with.
	}
	differs := func(t *ticket) bool { return t.Number == b.Number && !bytes.Equal(t.Data, b.Data) }
	// Safeguard: one content for each batch.
	if b.Number < r.fresh && slices.ContainsFunc(r.tickets, differs) {
		r.closed = true
		return lane.ErrClosed
	}
	return nil
}

// pass notes that a node's record has passed its batches below some.
func (h *hold) pass(r *rider, needed uint64, now time.Duration) {
	if r.heard = now; needed > r.needed {
		r.needed = needed
		h.drop(r)
	}
}

func (h *hold) drop(r *rider) {
	r.tickets = slices.DeleteFunc(r.tickets, func(t *ticket) bool {
		if t.passed = t.done == nil && t.Number < r.needed; t.passed {
			h.held, t.Data = h.held-t.Size(), nil
		}
		return t.passed
	})
}

// owed returns the ticket of a batch that has been accepted and is not saved, or nil.
func (h *hold) owed(node string, number uint64) *ticket {
	if r := h.riders[node]; r != nil {
		for _, t := range slices.Backward(r.tickets) {
			if t.Number == number && t.done != nil {
				return t
			}
		}
	}
	return nil
}

// stalled reports whether slots have been on their way for long, and none has landed. While some do, the store is only slow.
func (h *hold) stalled(now time.Duration) bool {
	unsaved := h.slots[h.next-h.trim:]
	return len(unsaved) > 0 && now-max(unsaved[0].left, h.landed) > stalledAfter
}

// pace is how long a slot takes to save: as usual, unless the newest slots show that the store has slowed.
// That is so when slowRun in a row are late, and none has overtaken them. More copies would not help.
func (h *hold) pace(usual, now time.Duration) time.Duration {
	first := len(h.slots)
	for first > 0 && !h.slots[first-1].saved {
		first--
	}
	if run := h.slots[first:]; usual > 0 && len(run) >= slowRun {
		return max(usual, now-run[slowRun-1].left)
	}
	return usual
}

// departure returns when the next slot is to leave, given how long one takes to save.
func (h *hold) departure(now, pace time.Duration) time.Duration {
	// Safeguard: a relay that keeps to its window.
	if h.trim+uint64(len(h.slots)) >= h.next+h.Window {
		return never
	}
	due, slowed := never, h.pace(pace, now)
	for _, t := range h.waiting {
		due = min(due, t.wantsSlot(slowed))
	}
	return max(due, h.earliest(pace))
}

// earliest is when the next slot may leave. With few busy nodes, the lane makes no more PUTs than they would have made themselves.
func (h *hold) earliest(pace time.Duration) time.Duration {
	if h.urgent || h.unboarded >= lane.MaxSlotBytes { // A full slot gains nothing by waiting.
		return h.left
	}
	return h.left + max(h.Gap, h.pace(pace, h.left)/time.Duration(max(h.busy, 1)), h.thrift())
}

// thrift is a gap between slots that makes the window last while its oldest slot is late. Later slots may land
// meanwhile, as when one process of the store is starved. If none does, fewer and larger slots cost the store less.
func (h *hold) thrift() time.Duration {
	unsaved := h.slots[h.next-h.trim:]
	if len(unsaved) == 0 {
		return 0
	}
	// Safeguard: a window that outlasts a late slot.
	return (h.left - unsaved[0].left) / max(time.Duration(h.Window)-time.Duration(len(unsaved)), 1)
}

// wantsSlot is when a slot must leave for the batch's sake. Copies before then only fill slots that leave anyway.
func (t *ticket) wantsSlot(pace time.Duration) time.Duration {
	switch {
	case t.copies == 0:
		return t.due
	case pace == 0:
		return never
	}
	return t.aboard.left + max(2*pace, leastOverdue)<<min(t.copies-1, 6)
}

// depart fills the next slot.
func (h *hold) depart(now, pace time.Duration) (*slot, []lane.Batch) {
	s, size := &slot{number: h.trim + uint64(len(h.slots)), left: now}, 0
	pace = h.pace(pace, now)
	var batches []lane.Batch
	board := func(t *ticket, room int) {
		if !t.passed && t.aboard != s && size+t.Size() <= room {
			if t.aboard == nil {
				h.unboarded -= t.Size()
			}
			t.copies, t.aboard, size = t.copies+1, s, size+t.Size()
			s.tickets, batches = append(s.tickets, t), append(batches, t.Batch)
		}
	}
	for _, t := range h.waiting {
		if t.copies == 0 || t.wantsSlot(pace) <= now {
			board(t, lane.MaxSlotBytes)
		}
	}
	// The newest have the fewest copies.
	for _, t := range slices.Backward(h.waiting) {
		if t.done != nil && 0 < t.copies && t.copies < h.Copies {
			board(t, h.CopyBytes)
		}
	}
	h.waiting = slices.DeleteFunc(h.waiting, func(t *ticket) bool { return t.passed })
	// The timetable keeps its beat when a timer is a little late.
	if h.left += h.Gap; h.left > now || now-h.left > h.Gap/2 {
		h.left = now
	}
	h.slots, h.urgent = append(h.slots, s), false
	return s, batches
}

// land notes that the store has a slot, and returns those who waited for that.
func (h *hold) land(s *slot, now time.Duration) (done []lane.Done) {
	s.saved, h.landed = true, now
	for h.next-h.trim < uint64(len(h.slots)) && h.slots[h.next-h.trim].saved {
		h.next++
	}
	s.tickets = slices.DeleteFunc(s.tickets, func(t *ticket) bool {
		if !t.queued || t.home != nil && t.home.number > s.number {
			return true
		}
		if t.done != nil {
			done, h.unsaved = append(done, t.done), h.unsaved-t.Size()
			if t.awaited {
				h.awaitedNext = max(h.awaitedNext, s.number+1)
			}
		}
		t.done, t.home, t.queued = nil, s, false
		return false
	})
	h.waiting = slices.DeleteFunc(h.waiting, func(t *ticket) bool { return !t.queued })
	return done
}

// close refuses a node from now on. It returns the node's batches, if all that were accepted are saved.
func (h *hold) close(node string, now time.Duration) (batches []lane.Batch, drained bool) {
	r, drained := h.rider(node), true
	r.closed = true
	for _, t := range r.tickets {
		if t.done != nil {
			// Safeguard: a close that waits for accepted batches.
			t.due, drained = min(t.due, now), false
		} else {
			batches = append(batches, t.Batch)
		}
	}
	return batches, drained
}

// noteRecord notes the first batch that a silent node's record has not passed, or why that could not be read.
// A missing or damaged record has passed nothing. A store that fails gives no word at all.
func (h *hold) noteRecord(node string, needed uint64, err error, now time.Duration) {
	r := h.rider(node)
	r.asked, r.askedAt = true, now
	if err == nil || errors.Is(err, bucket.ErrNotFound) || errors.Is(err, record.ErrDamaged) {
		h.pass(r, needed, now)
	}
}

// tidy moves the trim mark over the slots that no node needs, and has the batches of stuck nodes
// move to new slots, so that their old ones can go too. It returns the nodes whose records are worth reading.
func (h *hold) tidy(now time.Duration) (silent []string) {
	h.busy = 0
	for _, node := range slices.Sorted(maps.Keys(h.riders)) {
		r := h.riders[node]
		if h.drop(r); r.hurried >= now-busyFor {
			h.busy++
		}
		switch {
		case now-max(r.heard, r.askedAt) < h.Silent:
		case len(r.tickets) > 0 && r.asked && !r.closed && now-r.askedAt < rereadAfter*h.Silent:
		case len(r.tickets) > 0:
			silent = append(silent, node)
		// Safeguard: remembering a closed node.
		case !r.closed:
			delete(h.riders, node)
		}
	}
	for _, s := range h.slots[:h.next-h.trim] {
		needless := func(t *ticket) bool { return t.passed || t.home != s }
		if now-s.left < h.Stuck && s.number > h.trim {
			break
		}
		if s.tickets = slices.DeleteFunc(s.tickets, needless); len(s.tickets) == 0 && s.number == h.trim {
			h.slots, h.trim = h.slots[1:], h.trim+1
		}
		for _, t := range s.tickets {
			// A purge waits only for the slots that it finds after its nodes have trimmed their logs. So a batch must not move on an older word.
			if now-h.rider(t.Node).heard > h.Silent+2*h.Upkeep {
				continue
			}
			// Safeguard: moving a stuck node's batches.
			if now-s.left >= h.Stuck && !t.queued {
				t.queued, t.copies, t.due = true, 0, now+lane.Leisure
				h.waiting = append(h.waiting, t)
			}
		}
	}
	return silent
}

// heads returns the number after that of each node's last saved batch.
func (h *hold) heads() map[string]uint64 {
	heads := map[string]uint64{}
	for node, r := range h.riders {
		for _, t := range r.tickets {
			if t.done == nil {
				heads[node] = max(heads[node], t.Number+1)
			}
		}
	}
	return heads
}
