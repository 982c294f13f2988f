package clock

import "time"

// agreeWithin is how far two clocks may differ and still set a cluster's. The store tells only whole seconds.
const agreeWithin = 2 * time.Second

// Agreed returns the time on which the store's clock and a controller's wall clock agree, if they do. It is the earlier of the two.
// They may be one machine's clock, so they cannot agree on a time long before the last leader's record, unless that leader knew both to be behind.
func Agreed(recorded Reading, store Span, wall time.Time) (_ time.Time, ok bool) {
	store = store.narrowed(wall)
	if store.distance(wall) > agreeWithin || recorded.Dispute == Undisputed && recorded.At.Sub(wall) > Tolerance {
		return time.Time{}, false
	}
	if wall.Before(store.From) {
		return wall, true
	}
	return store.From, true
}
