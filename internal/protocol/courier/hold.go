package courier

import (
	"time"

	"sluice.dev/sluice/internal/protocol/link"
)

const (
	// longestHold is how long Ask holds a request while the store is slow, or its node postpones it.
	longestHold = link.RetryWindow + link.Extension
	// failoverTrips is about twice as many calls to the store as follow each other when a host is lost.
	failoverTrips = 24
)

// hold is how long after a request began its last attempt may begin.
func (t *tally) hold(p Patience) time.Duration {
	if t.postponed {
		return max(p.Hold, p.Stretched)
	}
	return max(p.Hold, min(failoverTrips*t.storeLatency, p.Stretched))
}

// holdOn reports whether there is to be another attempt. A request that is held for longer than usual gets a new window for each, if that is safe.
func (d *delivery) holdOn(so *tally) bool {
	so.storeLatency = max(so.storeLatency, d.view.StoreLatency())
	hold := so.hold(d.Patience)
	switch {
	case time.Since(d.began) >= hold:
		return false
	case hold == d.Hold:
		return true
	// Safeguard: a window that has closed stays closed.
	case d.request.TimeLeft(so.unknown) <= 0: // The cell may have forgotten an attempt, or this machine has been suspended and the client has long gone elsewhere.
		return false
	// Safeguard: no new window for a request with a key.
	case d.keyed(): // It may be a repeat, and its cell keeps a key for only one window beyond the promised time.
		return true
	}
	// Safeguard: no new window for a request that may have taken effect.
	if !so.unknown {
		d.openWindow()
	}
	return true
}

// beginAgain follows a move before which nothing has happened, so that a long handler gets its whole time again.
func (d *delivery) beginAgain(moved *link.Response) {
	// Safeguard: a move gives no new window to what may be a repeat.
	if d.keyed() && d.request.IsDated() && !moved.HasFreeKey() {
		d.began = time.Now()
		return
	}
	d.begin()
}

func (d *delivery) keyed() bool { return d.request.Header.Get("Idempotency-Key") != "" }

// needsExtension reports whether the request would be held for longer than usual if its node were lost now.
func (d *delivery) needsExtension() bool {
	// Safeguard: no extension for a request with a key.
	return d.Stretched > 0 && !d.keyed() && failoverTrips*d.view.StoreLatency() > HoldTime
}
