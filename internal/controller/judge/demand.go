package judge

import (
	"math"
	"time"
)

// What a request cost the old release says nothing of requests that it never had. So an overload is no evidence during a flood.
//
// Refusals also make demand grow, since clients retry them. So a flood begins only with more requests than earlier refusals can
// account for. It lasts until demand is as usual again.

const (
	// A flood has over demandMargin times a fleet's usual rate of requests. It begins with a slice that has demandSigmas standard errors more.
	demandMargin, demandSigmas = 1.25, 3
)

// demand follows the requests that users send to the whole fleet.
type demand struct {
	// So many came in so many seconds, while the old release had some of them. Both fade, so that what it has served for a while is usual.
	requests, seconds float64
	// floodUntil is when a flood is over, unless it is seen again.
	floodUntil time.Duration
	// costlyFor is how long the new release has looked costly. A flood that begins later than that does not explain it.
	costlyFor time.Duration
}

// exceededBy reports false if the usual rate is not known.
func (d *demand) exceededBy(perSecond float64) bool {
	return perSecond*d.interval().Seconds() > demandMargin
}

// interval is the usual time between requests, or zero if that is not known.
func (d *demand) interval() time.Duration {
	if d.requests < fewestCosted {
		return 0
	}
	return time.Duration(d.seconds / d.requests * float64(time.Second))
}

func (d *demand) inherit(interval time.Duration) {
	if interval > 0 {
		d.requests = max(fewestCosted, overloadLasts.Seconds()/interval.Seconds())
		d.seconds = d.requests * interval.Seconds()
	}
}

// firstTries follows those of a node's requests that cannot be retries.
type firstTries struct {
	// open is the node's effort until that makes up a slice, and refusedBefore counts its refusals in the second before.
	open          effort
	refusedBefore float64
	// perSecond is the rate in the last slice.
	perSecond float64
}

// with takes in some more effort, which recent already has.
func (f firstTries) with(more, recent effort) firstTries {
	if f.open = f.open.plus(more); f.open.span < slice.Seconds() {
		return f
	}
	return firstTries{refusedBefore: recent.refused, perSecond: max(f.open.arrived-f.refusedBefore, 0) / f.open.span}
}

// weighDemand counts a slice that has lasted for some time, and reports whether the fleet is flooded.
func (t *Trial) weighDemand(span time.Duration) (flooded bool) {
	var all, first float64
	for _, s := range t.nodes {
		if w := &s.workload; w.recent.span > 0 && t.now-w.at < effortStale {
			all, first = all+w.recent.arrived/w.recent.span, first+w.firstTries.perSecond
		}
	}
	d, o := &t.demand, &t.overload
	if o.oldRecentAt >= t.opened && o.oldRecent.arrived > 0 {
		kept := math.Exp(-span.Seconds() / effortStale.Seconds())
		d.requests, d.seconds = kept*d.requests+all*span.Seconds(), kept*d.seconds+span.Seconds()
	}
	if _, costly := (Case{Trial: t}).Costly(); costly {
		d.costlyFor += span
	} else {
		d.costlyFor = 0
	}
	begins := d.costlyFor <= 2*effortSpan && d.exceededBy(first-demandSigmas*math.Sqrt(first/slice.Seconds()))
	if begins || t.now < d.floodUntil && d.exceededBy(all) {
		d.floodUntil = t.now + effortStale
	}
	return t.now < d.floodUntil && d.exceededBy(all)
}
