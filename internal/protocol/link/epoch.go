package link

import (
	"net/http"
	"strconv"
	"time"
)

// Each end of a link tells the other its wall clock in the handshake, as a second opinion where one clock must not decide alone.
const wallHeader = "Sluice-Wall"

// latestRetry is how long after a request's first attempt another may begin, by the wall clocks of
// their nodes. It is longer than RetryWindow, so that it does not matter if those differ a little.
const latestRetry = IDLifetime - 5*time.Second

// epoch is the wall clock's time when some process's uptime was zero. The zero value is unknown.
type epoch struct{ time.Time }

func epochOf(wall time.Time, up time.Duration) epoch { return epoch{wall.Round(0).Add(-up)} }

// parseEpoch reads a wall clock that was sent at about the given uptime.
func parseEpoch(h http.Header, up time.Duration) epoch {
	millis, err := strconv.ParseInt(h.Get(wallHeader), 10, 64)
	if err != nil {
		return epoch{}
	}
	return epochOf(time.UnixMilli(millis), up)
}

func formatWall(wall time.Time) string { return strconv.FormatInt(wall.UnixMilli(), 10) }

// at is zero if the epoch is unknown.
func (e epoch) at(up time.Duration) time.Time {
	if e.IsZero() {
		return time.Time{}
	}
	return e.Add(up)
}

// left returns what is left of the request's window, given the time on its node's wall clock.
// A hypervisor's pause may stop every clock of the gateway's, but not those of the nodes that forget the request meanwhile.
// Those clocks stand in for the term of a request that is not dated.
func (r *Request) left(nodeWall time.Time) time.Duration {
	if !r.Retried {
		r.firstSent = nodeWall
	}
	// No attempt is on its way for longer than a RetryWindow, since an undated record of a later one must outlast it.
	left := min(r.TimeLeft(r.Retried), max(r.Window.Left(), RetryWindow))
	if r.term.dated || r.firstSent.IsZero() || nodeWall.IsZero() {
		return left
	}
	return min(left, r.firstSent.Add(latestRetry+r.extension()).Sub(nodeWall))
}
