package routes

import (
	"context"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/protocol/lease"
)

// This file tells the leader what only gateways can know: whether users' requests get to the nodes.

const (
	// probeAfter lets a range that is only moving arrive, before its holder is called.
	probeAfter = 500 * time.Millisecond
	// probePatience allows for one lost packet.
	probePatience = 2 * time.Second
	// A complaint stands for complaintTime, in which its gateway would have repeated it.
	complaintTime = 2*watchTime + watchTime/2
	// removedAfter allows for the restart of a cluster's only gateway.
	removedAfter = 5 * time.Minute
)

// watchOrder asks for what has changed since a version.
type watchOrder struct {
	Version
	// Gateway is as in its greetings.
	Gateway string `json:"gateway,omitempty"`
	// Unreached names the nodes for which requests wait, and to which the gateway can open no connection.
	Unreached []string `json:"unreached,omitempty"`
	// FrontDoors is always true. A leader of 0.6.0 would otherwise have the gateway refuse fleets with routes or assets.
	FrontDoors bool `json:"frontDoors,omitempty"`
}

// prober is a gateway's side. Its zero value calls nobody.
type prober struct {
	dial func(ctx context.Context, addr string) (net.Conn, error)

	mu sync.Mutex
	// failed has each node that is being called, and whether the last call has failed.
	failed map[string]bool
}

// doubt has a hint's node called, until it can be reached or the hint has changed.
func (p *prober) doubt(hint *Hint) {
	name := hint.Node.Name
	if p.dial == nil || name == "" {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if _, called := p.failed[name]; !called {
		p.failed[name] = false
		go p.follow(hint.Current, hint.Node)
	}
}

func (p *prober) follow(ctx context.Context, node lease.Node) {
	for clock.Sleep(ctx, clock.System(), probeAfter) == nil && !p.reaches(ctx, node.Addr) && ctx.Err() == nil {
		p.mu.Lock()
		p.failed[node.Name] = true
		p.mu.Unlock()
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.failed, node.Name)
}

// reaches asks whether a connection gets as far as the node's key, which is its fleet's own. A network can pass small packets
// and lose large ones. A paused node fails this too, so the leader heeds it only of a node that it hears itself.
func (p *prober) reaches(ctx context.Context, addr string) bool {
	ctx, cancel := context.WithTimeout(ctx, probePatience)
	defer cancel()
	conn, err := p.dial(ctx, addr)
	if err == nil {
		_ = conn.Close() // Nothing was sent on it.
	}
	return err == nil
}

func (p *prober) unreached() (names []string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for name, failed := range p.failed {
		if failed {
			names = append(names, name)
		}
	}
	return names
}

// Reach is what a leader has heard from gateways.
type Reach struct {
	// Unreached names, in order, the nodes that some gateway cannot reach.
	Unreached []string
	// By names one such gateway for each of those nodes.
	By map[string]string
	// CutOff names the gateways that reach no node while others do. Their complaints are left out of Unreached.
	// Failing has those that reach no node, may still get users' requests, and are in CutOff or do not follow the leader.
	CutOff, Failing []string
	// Silent is for how long no gateway has been following the leader. It is zero if the cluster has none.
	Silent time.Duration
}

// followers is the leader's side.
type followers struct {
	mu sync.Mutex
	// watching counts the watches under way. The last ended at left.
	watching int
	left     time.Time
	gateways map[string]*watcher
	// complaints has when each was last made.
	complaints map[complaint]time.Time
	// cutOff and failing are as in Reach.
	cutOff, failing []string
}

// complaint says that a gateway cannot reach a node.
type complaint struct{ gateway, node string }

// watcher is one gateway. Its watching and left are as those of all.
type watcher struct {
	watching int
	left     time.Time
	// reached has when it last said that it had got through to each node.
	reached map[string]time.Time
}

func (g *watcher) follows() bool { return g.watching > 0 || time.Since(g.left) < followTime }

// gateway adds one that is new. The caller has the lock.
func (f *followers) gateway(id string) *watcher {
	if f.gateways[id] == nil {
		f.gateways[id] = &watcher{left: time.Now(), reached: map[string]time.Time{}}
	}
	return f.gateways[id]
}

// hear takes in a watch. The caller calls ended once it has answered that.
func (f *followers) hear(order watchOrder) (ended func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	maps.DeleteFunc(f.gateways, func(_ string, g *watcher) bool { return !g.follows() })
	g := f.gateway(order.Gateway)
	maps.DeleteFunc(g.reached, func(_ string, at time.Time) bool { return time.Since(at) >= greetingTime })
	f.watching, g.watching = f.watching+1, g.watching+1
	for _, name := range order.Unreached {
		f.complaints[complaint{order.Gateway, name}] = time.Now()
	}
	return func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.watching, f.left = f.watching-1, time.Now()
		g.watching, g.left = g.watching-1, f.left
	}
}

// ExpectGateways says whether the store lists any. If so, their silence counts from now if none has been heard yet, and however long
// it lasts: one that is cut off still takes users' requests. If not, they count as removed once they have been silent for removedAfter.
func (p *Publisher) ExpectGateways(listed bool) {
	f := &p.followers
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case listed && f.left.IsZero():
		f.left = time.Now()
	case !listed && time.Since(f.left) >= removedAfter:
		f.left = time.Time{}
	}
}

// Reach returns what gateways have lately said.
func (p *Publisher) Reach() (r Reach) {
	f := &p.followers
	f.mu.Lock()
	defer f.mu.Unlock()
	r.By, r.CutOff, r.Failing = map[string]string{}, f.cutOff, f.failing
	for c := range f.standing() {
		if !slices.Contains(f.cutOff, c.gateway) {
			r.By[c.node] = max(r.By[c.node], c.gateway)
		}
	}
	r.Unreached = slices.Sorted(maps.Keys(r.By))
	if f.watching == 0 && !f.left.IsZero() {
		r.Silent = time.Since(f.left)
	}
	return r
}

// standing drops the complaints that have not been repeated, and returns the rest. The caller has the lock.
func (f *followers) standing() map[complaint]time.Time {
	maps.DeleteFunc(f.complaints, func(_ complaint, at time.Time) bool { return time.Since(at) >= complaintTime })
	return f.complaints
}

// Following returns, for each gateway that follows the leader, the nodes that it cannot reach.
func (p *Publisher) Following() map[string][]string {
	f := &p.followers
	f.mu.Lock()
	defer f.mu.Unlock()
	following := map[string][]string{}
	for name, g := range f.gateways {
		if g.follows() {
			following[name] = nil
		}
	}
	for c := range f.standing() {
		if unreached, follows := following[c.gateway]; follows {
			following[c.gateway] = append(unreached, c.node)
		}
	}
	return following
}

// SetCutOff sets Reach.CutOff and Reach.Failing.
func (p *Publisher) SetCutOff(gateways, failing []string) {
	f := &p.followers
	f.mu.Lock()
	defer f.mu.Unlock()
	f.cutOff, f.failing = gateways, failing
}
