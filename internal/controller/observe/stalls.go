package observe

import (
	"slices"
	"time"

	"sluice.dev/sluice/internal/controller/timing"
)

// Stalls says where the recovery of a lost node has kept failing. A taker that saves may yet be unable to read a part of the store.
type Stalls struct {
	// Hosts have had their time.
	Hosts []string
	// The last try failed on host, as have all since that instant.
	host  string
	since time.Duration
}

// On reports whether a host has had its time.
func (s *Stalls) On(host string) bool { return slices.Contains(s.Hosts, host) }

// recoveryFailed counts a failed recovery against its taker's host. Only time in which the leader has had the store counts.
func (o *Fleet) recoveryFailed(order Order) {
	s, host := &order.Subject.Stalls, order.Peer.Host
	if s.host != host || order.Peer.Gone() {
		s.host, s.since = host, o.Now
	}
	patience := timing.Recovering.After(len(s.Hosts)+1) + o.Trips(timing.OrderTrips)
	if min(o.Since(s.since), o.StoreSteady) >= patience && !s.On(host) {
		s.Hosts = append(s.Hosts, host)
	}
}
