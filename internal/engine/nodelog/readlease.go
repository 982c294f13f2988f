package nodelog

import (
	"context"
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/protocol/lane"
)

// A read lease is how long a node may answer reads after it first sent its newest saved slot. Its record
// has the longest that it may be using: that grows before the lease does, and shrinks after it.
const (
	ShortestLease = 1500 * time.Millisecond
	// RoomyLease is the longest that leaves room for a late append. Only a store that takes seconds gets a longer one, which delays failovers as much.
	RoomyLease   = 3 * time.Second
	LongestLease = 12 * time.Second
	leaseStep    = 500 * time.Millisecond
)

// leaseFor returns a lease that lasts from one heartbeat until the next is saved, even if that takes four times as long as usual.
func leaseFor(usual time.Duration) time.Duration {
	need := Heartbeat + lane.Leisure + 4*usual
	return min(roundLease(need), RoomyLease)
}

func roundLease(need time.Duration) time.Duration {
	return min(max((need+leaseStep-1).Truncate(leaseStep), ShortestLease), LongestLease)
}

// ReadLease is the longest that the node may be using. A record of format 1 names none.
func (s State) ReadLease() time.Duration {
	if s.LeaseMillis <= 0 {
		return RoomyLease
	}
	return time.Duration(s.LeaseMillis) * time.Millisecond
}

// withMargin returns how long another machine must wait to be sure that a lease has run out.
func withMargin(lease time.Duration) time.Duration {
	// Safeguard: a margin that grows with the lease.
	return lease + max(Margin, lease/(RoomyLease/Margin))
}

// wantedLease goes by the place where the last batch was saved. The caller holds mu.
func (w *Writer) wantedLease() time.Duration {
	usual := w.lanePace.typical()
	if usual == 0 || w.ownNext >= w.next {
		usual = w.hedge.pace.typical()
	}
	// A lease begins when a batch leaves, and must last until the next has been saved.
	return max(leaseFor(usual), roundLease(Heartbeat+2*slowTrip(w.store)))
}

// leaseMisfits reports whether the lease is worth a swap: it is too short, or so long that it would hold up a failover. The caller holds mu.
func (w *Writer) leaseMisfits() bool {
	wanted := w.wantedLease()
	return wanted > w.lease || w.lease > max(RoomyLease, wanted+2*leaseStep)
}

// proposeLease returns the lease for the record's next revision, and keeps within it from now on: a swap can land unheard.
func (w *Writer) proposeLease() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	wanted := w.wantedLease()
	// Safeguard: recording a longer read lease before using it.
	// Safeguard: using a shorter read lease before recording it.
	w.lease = min(w.lease, wanted)
	return wanted
}

// followStore lengthens the lease when the store slows down. One that is only a little too long waits for a swap that is made anyway.
func (w *Writer) followStore() {
	for clock.Wait(w.ctx, w.store.Clock, time.Hour, w.slowed) == nil && w.takeTurn(w.ctx) {
		w.mu.Lock()
		misfits := w.leaseMisfits()
		w.mu.Unlock()
		if misfits {
			if err := w.swap(w.ctx, w.state.Value); err != nil {
				w.fail(err)
			}
		}
		w.endTurn()
	}
}

// EndLease ends the read lease. Only a batch that has not been sent yet can renew it, and an idle writer sends one at once.
func (w *Writer) EndLease() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.sent -= LongestLease
	for _, b := range w.queue[:w.unsent-w.next] {
		b.wary -= LongestLease
	}
	w.work.Ring()
}

// leaseEnd is by clock.Wary. The caller holds mu.
func (w *Writer) leaseEnd() time.Duration {
	// Safeguard: a read lease that ends with its anchor.
	return min(w.sent+w.lease, w.anchor.at+anchoredReads)
}

// LeaseLapsed reports whether the read lease has run out, so that a fencer may have given this node's ranges away.
func (w *Writer) LeaseLapsed() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.store.Clock.Wary() >= w.leaseEnd()
}

// Unfenced waits for proof that no fencer had given this node's ranges away when its clock.Wary read at.
func (w *Writer) Unfenced(ctx context.Context, at time.Duration) error {
	mayUseLease := engine.MayUseLease(ctx)
	w.mu.Lock()
	b := w.proofFor(at, mayUseLease && !w.strict)
	w.mu.Unlock()
	if b == nil {
		return nil
	}
	return w.await(ctx, b)
}

// proofFor returns the batch that Unfenced must wait for, or nil. The caller holds mu.
func (w *Writer) proofFor(at time.Duration, byLease bool) *batch {
	if byLease {
		// Safeguard: the read lease.
		if at < w.leaseEnd() {
			return nil
		}
		return w.openBatch()
	}
	// The clock only says here which of two things came first, and no pause changes that.
	if at < w.sent {
		return nil
	}
	if i := slices.IndexFunc(w.queue, func(b *batch) bool { return b.closed && at < b.wary }); i >= 0 {
		return w.queue[i]
	}
	return w.openBatch()
}

// BeStrict has Unfenced take no lease for proof, but only a saved batch that was first sent after its moment. It is for fleet.Config.StrictReads.
func (w *Writer) BeStrict() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.strict = true
}

// IsStrict reports whether BeStrict has been called.
func (w *Writer) IsStrict() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.strict
}

// RenewLease waits until a batch that has not been sent yet is saved. Unlike EndLease, it leaves the lease to other readers meanwhile.
// A strict writer uses no lease, so it returns at once.
func (w *Writer) RenewLease(ctx context.Context) error {
	w.mu.Lock()
	if w.strict {
		w.mu.Unlock()
		return nil
	}
	b := w.openBatch()
	w.mu.Unlock()
	return w.await(ctx, b)
}
