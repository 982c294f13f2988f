package place

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/plan/wait"
	"sluice.dev/sluice/internal/controller/timing"
)

// This file says which host gets a node.

func byName(h host, name string) int { return cmp.Compare(h.Name, name) }

func (p *Pool) host(name string) *host {
	if i, found := slices.BinarySearchFunc(p.hosts, name, byName); found {
		return &p.hosts[i]
	}
	return p.f.Host(name)
}

// pickHost returns the preferred host, or else the best with the fewest of the fleet's nodes, in the zone with the fewest. Or it says why there is none.
func (p *Pool) pickHost(need Need) (*host, wait.Reason) {
	if _, known := p.f.Release(need.Release); !known {
		return nil, forgotten{need.Release}
	}
	if p.f.Turn.Barred != "" {
		return nil, barred{p.f.Turn.Barred}
	}
	// Safeguard: a release that fails to start is tried on other hosts.
	if h := cmp.Or(p.untried(need), p.preferred(need)); h != nil {
		return h, nil
	}
	inZone := byZone(p.hosts, func(h *host) int { return h.Own })
	better := func(a, b *host) bool {
		return cmp.Or(cmp.Compare(need.stateOf(a), need.stateOf(b)), cmp.Compare(a.Own, b.Own), cmp.Compare(inZone[a.Zone], inZone[b.Zone]), cmp.Compare(a.Nodes, b.Nodes)) < 0
	}
	var best, lastResort *host
	var none noHost
	for i := range p.hosts {
		h := &p.hosts[i]
		switch objection := objectionOf(p.f, h, need); {
		case objection == diagnose.NoObjection && h.Name != need.Avoid:
			if best == nil || better(h, best) {
				best = h
			}
		case need.Urgent && (objection == diagnose.NoObjection || objection == diagnose.IsDrained):
			lastResort = h
		case objection != diagnose.NoObjection && (none.example == nil || none.example.State == diagnose.Silent):
			none = noHost{example: h, objection: objection, source: need.Source}
		}
	}
	if h := cmp.Or(best, lastResort); h != nil {
		return h, nil
	}
	return nil, none
}

// preferred returns the host that a need prefers, or else the one with a warm copy of its cells, if either can be used.
func (p *Pool) preferred(need Need) *host {
	if need.Only != "" {
		return p.host(need.Only)
	}
	if h := p.host(need.Prefer); p.usable(h, need) {
		return h
	}
	// Safeguard: a node that starts at its warm copy.
	return p.atCopy(need)
}

// untried returns a host on which to try a release that keeps failing to start, or nil. A repair, a drain or a release
// that has yet to run must know whether it starts anywhere, and a host that has cells of the fleet shows the most.
func (p *Pool) untried(need Need) (best *host) {
	mustKnow := need.Urgent || need.Source != nil && need.Source.On.Drained || p.f.Ready[need.Release] == 0
	if need.Only != "" || !mustKnow || p.f.YetToTry(p.host(need.Prefer), need.Release) && p.usable(p.host(need.Prefer), need) {
		return nil
	}
	better := func(a, b *host) bool {
		return cmp.Or(cmp.Compare(need.stateOf(a), need.stateOf(b)), cmp.Compare(min(b.Holders, 1), min(a.Holders, 1)), cmp.Compare(a.Own, b.Own)) < 0
	}
	var avoided *host
	for i := range p.hosts {
		switch h := &p.hosts[i]; {
		case !p.f.YetToTry(h, need.Release) || objectionOf(p.f, h, need) != diagnose.NoObjection:
		case h.Name == need.Avoid:
			avoided = h
		case best == nil || better(h, best):
			best = h
		}
	}
	return cmp.Or(best, avoided)
}

func (p *Pool) usable(h *host, need Need) bool {
	return need.stateOf(h) == diagnose.Up && objectionOf(p.f, h, need) == diagnose.NoObjection
}

// objectionOf says why a host cannot meet a need. It wants room for the cells that the node is to take, unless they cannot wait for that.
func objectionOf(f *diagnose.Fleet, h *host, need Need) diagnose.Objection {
	switch objection := h.Objection(f.Confined); {
	case objection != diagnose.NoObjection:
		return objection
	case h.Drained:
		return diagnose.IsDrained
	case need.succeeds():
		return h.ObjectionToCellsOf(need.Source)
	}
	return diagnose.NoObjection
}

// hasRoom reports whether a sound host could take one more node.
func hasRoom(f *diagnose.Fleet, h *host) bool {
	return h.Sound() && objectionOf(f, h, Need{}) == diagnose.NoObjection
}

// crowdingAllowed returns from when a host may be given more than its share. Hosts come
// back from a power cut one by one, and the first must not be buried under every node.
// Three in five are enough, as when one zone of three is lost.
func (p *Pool) crowdingAllowed(h *host) (from time.Duration) {
	f := p.f
	share := (p.bounds.Size+f.InService-1)/max(f.InService, 1) + 1
	if !mostHosts(f, f.Absent) || h.Own < share {
		return 0
	}
	for _, other := range f.Hosts {
		if other.State != diagnose.Silent && !other.Drained {
			from = max(from, other.Arrived)
		}
	}
	return from + min(time.Duration(h.Own-share+1)*timing.Crowding, timing.MostCrowding)
}

// Overcrowded reports whether a host has two more of the fleet's nodes than another that could take one.
func Overcrowded(f *diagnose.Fleet, h *host) bool {
	return h.Holders > 1 && slices.ContainsFunc(f.Hosts, func(other host) bool { return other.Own+2 <= h.Holders && hasRoom(f, &other) })
}

// NextHost returns the first host in service after the given one, going round. Moving
// every node on by one host keeps a fleet as evenly spread as it was.
func NextHost(f *diagnose.Fleet, after string) string {
	at, found := slices.BinarySearchFunc(f.Hosts, after, byName)
	for i := 1; found && i < len(f.Hosts); i++ {
		if next := &f.Hosts[(at+i)%len(f.Hosts)]; next.Sound() && (next.State != diagnose.Silent || next.SoonBack()) {
			return next.Name
		}
	}
	return ""
}

// The reasons for which a need is refused.
type (
	forgotten struct{ release int }
	barred    struct{ why string }
	// noHost has one host's objection as an example, unless no host has any.
	noHost struct {
		example   *host
		objection diagnose.Objection
		source    *node
	}
)

func (r forgotten) String() string {
	return fmt.Sprintf("release %d is no longer in the fleet's history", r.release)
}
func (r barred) String() string { return r.why }

func (r noHost) String() string {
	const none = "no host can take a node"
	if r.example == nil {
		return none
	}
	text := fmt.Sprintf("%s: %s %s", none, r.example.Name, r.objection)
	switch r.objection {
	case diagnose.CannotConfine:
		return text + ": " + r.example.CannotConfine
	case diagnose.NoMemoryForCells, diagnose.NoDiskForCells:
		return text + " of " + r.source.Name
	}
	return text
}
