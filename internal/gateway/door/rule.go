package door

import "time"

const (
	// An overload begins once every connection has waited for longWait, throughout overloadAfter, and the queue has not lost one of drainParts meanwhile.
	// It lasts until the queue is empty, or none has been refused for calmAfter.
	longWait, overloadAfter, calmAfter = 500 * time.Millisecond, 2 * time.Second, time.Second
	// Connections are taken in bursts, so a loss of under leastDrain says nothing.
	drainParts, leastDrain = 8, 64
	// shortWait is how long connections may wait in an overload.
	shortWait = 100 * time.Millisecond
	// longestStep is the most that a pause of the process counts for.
	longestStep = 250 * time.Millisecond
)

// rule tells an overload that lasts from a crowd that has only to wait.
type rule struct {
	// waited is that of the last connection, which was taken at taken.
	waited time.Duration
	taken  time.Time
	// behind is for how long all waits have been long, and longest is the most that were queued meanwhile.
	behind  time.Duration
	longest int
	refused time.Time
}

func (r *rule) noteWait(now time.Time, waited time.Duration, queued func() int) {
	if r.behind += min(now.Sub(r.taken), longestStep); waited < longWait || r.drains(queued()) {
		r.behind, r.longest = 0, 0
	}
	r.waited, r.taken = waited, now
}

// drains reports whether the queue has become so much shorter that its crowd will soon be in.
func (r *rule) drains(queued int) bool {
	r.longest = max(r.longest, queued)
	// Safeguard: a crowd that is getting in is no overload.
	return r.longest-queued >= max(r.longest/drainParts, leastDrain)
}

// noteLeft says that a client has given up. That does not count as getting in.
func (r *rule) noteLeft() { r.longest-- }

// noteFresh says that no old connection is left.
func (r *rule) noteFresh() { r.waited, r.behind, r.longest = 0, 0, 0 }

func (r *rule) noteRefusal(now time.Time) { r.refused = now }

func (r *rule) isOverloaded(now time.Time) bool {
	return r.behind >= overloadAfter || now.Sub(r.refused) < calmAfter
}

func (r *rule) refuses(now time.Time) bool { return r.isOverloaded(now) && r.waited >= shortWait }
