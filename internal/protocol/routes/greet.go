package routes

import (
	"context"
	"slices"
	"sync"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/protocol/lease"
)

// A node that holds nothing gets no request, so no gateway would find it out of reach until it had cells. The leader
// therefore introduces the nodes that are about to get some. Each gateway calls them, and tells the leader how that went.

const (
	greetedPath = "/routes/greeted"
	// A node is called at each greetPace for as long as it is introduced, and one success stands for greetingTime.
	greetPace, greetingTime = time.Second, 2 * time.Second
	// A gateway that is alive begins its next watch well within followTime of the last one's end.
	followTime = time.Second
)

// greetings is what has become of a gateway's calls since it last told of any.
type greetings struct {
	Gateway string `json:"gateway"`
	// Reached says of each node that was called whether the network let the call through.
	Reached map[string]bool `json:"reached"`
}

// greeter is a gateway's side.
type greeter struct {
	// gateway is this process's name.
	gateway string
	reaches func(ctx context.Context, addr string) bool
	news    clock.Bell

	mu      sync.Mutex
	reached map[string]bool
}

// calls has the means to end each of those that one fleet's nodes get.
type calls map[lease.Node]context.CancelFunc

// greet has the introduced nodes called until ctx ends, in place of those that were before.
func (g *greeter) greet(ctx context.Context, before calls, introduced []lease.Node) calls {
	after := make(calls, len(introduced))
	for _, n := range introduced {
		if after[n] = before[n]; after[n] == nil {
			calling, cancel := context.WithCancel(ctx)
			after[n] = cancel
			go g.call(calling, n)
		}
	}
	for n, cancel := range before {
		if after[n] == nil {
			cancel()
		}
	}
	return after
}

func (g *greeter) call(ctx context.Context, n lease.Node) {
	for {
		began := time.Now()
		reached := g.reaches(ctx, n.Addr)
		if ctx.Err() != nil {
			return
		}
		g.note(n.Name, reached)
		if clock.Sleep(ctx, clock.System(), greetPace-time.Since(began)) != nil {
			return
		}
	}
}

func (g *greeter) note(node string, reached bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.reached == nil {
		g.reached = map[string]bool{}
	}
	g.reached[node] = reached
	g.news.Ring()
}

// tell passes on each outcome at once, until ctx ends. One that is lost is made up for by the next call.
func (g *greeter) tell(ctx context.Context, send func(greetings)) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-g.news:
		}
		g.mu.Lock()
		news := greetings{g.gateway, g.reached}
		g.reached = nil
		g.mu.Unlock()
		if len(news.Reached) > 0 {
			send(news)
		}
	}
}

// Introduce has the gateways call some of a fleet's nodes, in place of those that it last named. It returns the names of
// those that are not known to be in reach of every gateway, in order. That includes any which are to be introduced later.
func (p *Publisher) Introduce(fleetID string, nodes []lease.Node, later ...lease.Node) (awaited []string) {
	p.mu.Lock()
	if f := p.byID[fleetID]; f != nil && !slices.Equal(f.introduced, nodes) {
		f.introduced = nodes
		p.record(change{fleet: f.Name})
	}
	p.mu.Unlock()
	awaited = p.followers.awaited(slices.Concat(nodes, later))
	slices.Sort(awaited)
	return awaited
}

func (f *followers) greeted(_ context.Context, news greetings) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	g := f.gateway(news.Gateway)
	for node, reached := range news.Reached {
		if delete(g.reached, node); reached {
			g.reached[node] = time.Now()
		} else {
			f.complaints[complaint{news.Gateway, node}] = time.Now()
		}
	}
	return nil
}

// awaited names the nodes that some gateway has not lately reached. That is all of them while the cluster has gateways and none follows the leader.
// One that is cut off has no node to lose, and does not count.
func (f *followers) awaited(nodes []lease.Node) (names []string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	var following []*watcher
	for name, g := range f.gateways {
		if g.follows() && !slices.Contains(f.cutOff, name) {
			following = append(following, g)
		}
	}
	unknown, stale := len(following) == 0 && !f.left.IsZero(), time.Now().Add(-greetingTime)
	for _, n := range nodes {
		if unknown || slices.ContainsFunc(following, func(g *watcher) bool { return !g.reached[n.Name].After(stale) }) {
			names = append(names, n.Name)
		}
	}
	return names
}
