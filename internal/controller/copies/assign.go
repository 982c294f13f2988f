package copies

import (
	"cmp"
	"slices"

	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// domain is what is lost together: a zone, or a single host if all that can keep copies are in its zone.
type domain struct{ zone, host string }

// candidate is a holder that needs a place for its copy.
type candidate struct {
	Holder
	domain domain
	// keeper has most of its copy now, or is nil. hosts has all that may keep it.
	keeper *Host
	hosts  []*Host
}

// load counts the copies that one host has been given: in all, of each domain, and of each other host.
type load struct {
	all      int
	ofDomain map[domain]int
	ofHost   map[string]int
	// bytes is the size of those that it has yet to fetch.
	bytes int64
	// whole has the ranges of which it has every pack.
	whole map[keyspace.Range]bool
}

type assignment struct {
	loads  map[*Host]*load
	orders map[string][]host.WantedCopy
}

// Assign returns the ranges that each host is to keep, by its name.
func Assign(w World) map[string][]host.WantedCopy {
	a := assignment{loads: map[*Host]*load{}, orders: map[string][]host.WantedCopy{}}
	for i := range w.Hosts {
		l := &load{ofDomain: map[domain]int{}, ofHost: map[string]int{}, whole: map[keyspace.Range]bool{}}
		for _, c := range w.Hosts[i].Ranges {
			l.whole[c.Range] = c.Revision != 0
		}
		a.loads[&w.Hosts[i]] = l
	}
	index, sizes := IndexOf(w.Hosts), map[domain]int{}
	var candidates []candidate
	for _, n := range slices.SortedFunc(slices.Values(w.Holders), byFirstRange) {
		c := candidateOf(n, index.keeper(n), w.Hosts)
		candidates = append(candidates, c)
		sizes[c.domain]++
	}
	var unplaced []candidate
	for _, c := range candidates {
		if a.mayStay(c, sizes[c.domain], w.Settled) {
			a.place(c, c.keeper)
		} else {
			unplaced = append(unplaced, c)
		}
	}
	for _, c := range unplaced {
		if h := a.best(c); h != nil {
			a.place(c, h)
		}
	}
	if !w.Settled {
		a.keepUnheld(w)
	}
	return a.orders
}

func candidateOf(n Holder, keeper *Host, hosts []Host) candidate {
	var otherZones, ownZone []*Host
	bytes := n.bytes()
	for i := range hosts {
		switch h := &hosts[i]; {
		case h.Name == n.Host:
		case h != keeper && (h.Away || h.Free <= bytes):
		// Safeguard: a warm copy in another zone.
		case h.Zone != n.Zone:
			otherZones = append(otherZones, h)
		default:
			ownZone = append(ownZone, h)
		}
	}
	if len(otherZones) > 0 {
		return candidate{n, domain{zone: n.Zone}, keeper, otherZones}
	}
	return candidate{n, domain{n.Zone, n.Host}, keeper, ownZone}
}

// mayStay reports whether a copy's host may keep it, and has not yet had its share of a domain of so many holders.
func (a assignment) mayStay(c candidate, holders int, settled bool) bool {
	switch {
	case c.keeper == nil:
		return false
	case c.Host == "": // It is lost, and its zone is unknown.
		return true
	case !slices.Contains(c.hosts, c.keeper):
		return false
	}
	share := (holders + len(c.hosts) - 1) / len(c.hosts)
	return !settled || a.loads[c.keeper].ofDomain[c.domain] < share
}

// best returns the host with room that has the fewest copies of the holder's domain, or nil.
func (a assignment) best(c candidate) *Host {
	bytes := c.bytes()
	hosts := slices.DeleteFunc(slices.Clone(c.hosts), func(h *Host) bool { return h != c.keeper && h.Free-a.loads[h].bytes <= bytes })
	if len(hosts) == 0 {
		return nil
	}
	moves := func(h *Host) int {
		if h == c.keeper {
			return 0
		}
		return 1
	}
	return slices.MinFunc(hosts, func(g, h *Host) int {
		x, y := a.loads[g], a.loads[h]
		return cmp.Or(x.ofDomain[c.domain]-y.ofDomain[c.domain], moves(g)-moves(h), x.ofHost[c.Host]-y.ofHost[c.Host], x.all-y.all)
	})
}

// place gives a copy to a host. If it was on another, it stays there too until the new one is whole.
func (a assignment) place(c candidate, h *Host) {
	l := a.loads[h]
	l.all++
	l.ofDomain[c.domain]++
	l.ofHost[c.Host]++
	a.order(c, h)
	if h == c.keeper {
		return
	}
	l.bytes += c.bytes()
	incomplete := slices.ContainsFunc(c.Ranges, func(r Range) bool { return !l.whole[r.Range] })
	// Safeguard: an old warm copy that outlasts the making of a new one.
	if incomplete && c.keeper != nil && c.keeper.Name != c.Host {
		a.order(c, c.keeper)
	}
}

func (a assignment) order(c candidate, h *Host) {
	for _, r := range c.Ranges {
		a.orders[h.Name] = append(a.orders[h.Name], host.WantedCopy{Range: r.Range, Revision: r.Revision, WorkingSet: r.WorkingSet})
	}
}

// keepUnheld leaves the copies of ranges where they are if no holder is known for those, or for any part of them.
func (a assignment) keepUnheld(w World) {
	held := map[keyspace.Range]bool{}
	for _, n := range w.Holders {
		for _, r := range n.Ranges {
			for span := r.Range; span.Valid() && !held[span]; span = span.Parent() {
				held[span] = true
			}
		}
	}
	for _, h := range w.Hosts {
		for _, c := range h.Ranges {
			if !held[c.Range] {
				a.orders[h.Name] = append(a.orders[h.Name], host.WantedCopy{Range: c.Range})
			}
		}
	}
}
