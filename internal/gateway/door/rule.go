package door

import "time"

const (
	// An overload begins once every connection has waited for longWait, throughout overloadAfter. It lasts until none has been refused for calmAfter.
	longWait, overloadAfter, calmAfter = 500 * time.Millisecond, 2 * time.Second, time.Second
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
	// behind is for how long all waits have been long.
	behind  time.Duration
	refused time.Time
}

func (r *rule) noteWait(now time.Time, waited time.Duration) {
	if r.behind += min(now.Sub(r.taken), longestStep); waited < longWait {
		r.behind = 0
	}
	r.waited, r.taken = waited, now
}

// noteFresh says that no old connection is left.
func (r *rule) noteFresh() { r.waited, r.behind = 0, 0 }

func (r *rule) noteRefusal(now time.Time) { r.refused = now }

func (r *rule) isOverloaded(now time.Time) bool {
	return r.behind >= overloadAfter || now.Sub(r.refused) < calmAfter
}

func (r *rule) refuses(now time.Time) bool { return r.isOverloaded(now) && r.waited >= shortWait }
