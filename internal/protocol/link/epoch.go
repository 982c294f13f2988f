package link

import (
	"strconv"
	"time"
)

// Each end of a link tells the other its wall clock in the handshake, as a second opinion where one clock must not decide alone.
const wallHeader = "Sluice-Wall"

// clusterTimeHeader is in a node's handshake. Two nodes agree on that clock however their hosts' are set.
const clusterTimeHeader = "Sluice-Cluster-Time"

// latestRetry is how long after a request's first attempt another may begin, by the wall clocks of
// their nodes or by the cluster's. It is longer than RetryWindow, so that it does not matter if those differ a little.
const latestRetry = IDLifetime - 5*time.Second

// epoch is the wall clock's time when some process's uptime was zero. The zero value is unknown.
type epoch struct{ time.Time }

func epochOf(wall time.Time, up time.Duration) epoch { return epoch{wall.Round(0).Add(-up)} }

// parseEpoch reads a wall clock that was sent at about the given uptime.
func parseEpoch(wall string, up time.Duration) epoch {
	millis, err := strconv.ParseInt(wall, 10, 64)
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

// tellClusterTime returns a line of the handshake, or nothing.
func (s *Server) tellClusterTime() string {
	if s.ClusterTime == nil || s.ClusterTime().IsZero() {
		return ""
	}
	return clusterTimeHeader + ": " + formatWall(s.ClusterTime()) + "\r\n"
}

// nodeTimes is one moment by a node's wall clock and by its copy of the cluster's. Either is zero if the node has not told it.
type nodeTimes [2]time.Time

// left returns what is left of the request's window, given the time at its node.
// A hypervisor's pause may stop every clock of the gateway's, but not those of the nodes that forget the request meanwhile.
func (r *Request) left(now nodeTimes) time.Duration {
	if !r.Retried {
		r.firstSent = now
	}
	// No attempt is on its way for longer than a RetryWindow, since an older node's record of a later one must outlast it.
	left := min(r.TimeLeft(r.Retried), max(r.Window.Left(), RetryWindow))
	for i, first := range r.firstSent {
		if !first.IsZero() && !now[i].IsZero() {
			left = min(left, first.Add(latestRetry+r.extension()).Sub(now[i]))
		}
	}
	return left
}
