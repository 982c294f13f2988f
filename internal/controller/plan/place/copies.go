package place

import "sluice.dev/sluice/internal/controller/diagnose"

// This file sends nodes to where their cells have a warm copy.

// share is how many of the fleet's nodes a host in service has at most, if they are spread evenly.
func share(f *diagnose.Fleet, nodes int) int { return (nodes + f.InService - 1) / max(f.InService, 1) }

// atCopy returns the host with the warm copy of the cells that a need is for, if it can be used. A repair goes there
// even if that crowds the host, since requests are waiting. Any other node would only have to move again.
func (p *Pool) atCopy(need Need) *host {
	if need.Source == nil {
		return nil
	}
	h := p.host(p.f.Copies.HostOf(need.Source.Ranges))
	crowds := !need.Urgent && h.Own >= share(p.f, p.bounds.Size)
	if h.Name == need.Avoid || crowds || !p.usable(h, need) {
		return nil
	}
	return h
}

// OtherHosts says where each of some holders is to go, when all must leave their hosts. That is where its warm copy
// is, unless more would end up there than the host's share and one. Then it is the next host.
func OtherHosts(f *diagnose.Fleet, leaving []*node) map[*node]string {
	to, coming := make(map[*node]string, len(leaving)), map[string]int{}
	for _, n := range f.Holders {
		if f.IsNew(n) {
			coming[n.Host]++
		}
	}
	for _, n := range leaving {
		to[n] = f.Copies.HostOf(n.Ranges)
		coming[to[n]]++
	}
	for _, n := range leaving {
		if h := f.Host(to[n]); h.State == diagnose.Silent || !h.Sound() || h.Name == n.Host || coming[h.Name] > share(f, len(f.Holders))+1 {
			to[n] = NextHost(f, n.Host)
		}
	}
	return to
}
