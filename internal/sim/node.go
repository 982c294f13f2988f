package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/owner"
	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/sim/remote"
	"sluice.dev/sluice/internal/sim/world"
)

// node is a real engine under a model of an app. Its address and its directory are its name.
type node struct {
	*world.Process
	lease.Node
	Name string
	born time.Duration
	// ready is closed once engine is set.
	ready  chan struct{}
	engine *owner.Engine
	// on is nil if no supervisor started the node.
	on       *supervisor
	confined bool

	// The simulation's mu guards the rest.
	listing host.Process
	removed bool
	// fenced says that its log has been closed to it.
	fenced bool
	// starved is as in host.State.
	starved time.Duration
	// queues serialises each cell's transactions, as a real node does.
	queues map[string]chan struct{}
	app
}

func (s *simulation) newNode(name, host string, release int) *node {
	return &node{
		Process: s.Spawn(name, host), Node: lease.Node{Name: name, Addr: name, Release: release}, Name: name, born: s.Now(),
		ready: make(chan struct{}), queues: map[string]chan struct{}{}, app: app{active: s.Now()},
	}
}

// startNode runs a node of the watched fleet, with no supervisor.
func (s *simulation) startNode(name, host string, release int) *node {
	n := s.newNode(name, host, release)
	s.set(func() { s.nodes = append(s.nodes, n) })
	go s.runNode(n, s.prefix, good)
	return n
}

// runNode is the life of a node's process.
func (s *simulation) runNode(n *node, prefix, program string) {
	if program == unready || clock.Sleep(n.Context(), n, s.pace.start) != nil || s.compute(n, s.workToStart(program)) != nil {
		return
	}
	if program == abort {
		n.exit(false)
		return
	}
	e, err := owner.Start(n.Context(), owner.Config{
		Node: n.Node, Store: record.Store{Bucket: bucket.Within(s.bucketFor(n.Process), prefix), Clock: n.Process},
		Disk: s.disk(n.Host).Dir(n.Name), Log: s.log.With("node", n.Name), Tuning: s.tuning, Calendar: s.nodeCalendar(n), Confined: n.confined, StrictReads: s.strictReads, DialRelay: s.relayDialer(n),
		Dial: func(to lease.Node) owner.Peer {
			if n.confined {
				s.oracle.violate("promise 5: the confined %s dials %s", n.Name, to.Name)
			}
			return giverSide{s.dial(n.Process, to.Addr), s, n}
		},
	})
	if err == nil {
		n.engine = e
		close(n.ready)
		<-e.Context().Done()
		err = context.Cause(e.Context())
	}
	if prefix == s.prefix {
		s.oracle.unexpected(n.Name, err)
	}
	if program != clinging && !errors.Is(err, world.ErrKilled) {
		n.AfterFunc(s.pace.exit, func() { n.exit(false) })
	}
}

func (n *node) name() string { return n.Name }

// kill ends the node from outside, in its supervisor's sight.
func (n *node) kill() { n.exit(true) }

func (n *node) exit(killed bool) {
	if n.Dead() {
		return
	}
	n.Kill()
	if n.on != nil {
		n.on.noteExit(n, killed)
	}
}

// nodesWhere returns nodes in order of starting.
func (s *simulation) nodesWhere(keep func(*node) bool) (nodes []*node) {
	s.set(func() { nodes = slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return !keep(n) }) })
	return nodes
}

func (s *simulation) allNodes() []*node { return s.nodesWhere(func(*node) bool { return true }) }

func (s *simulation) liveNodes() []*node {
	return s.nodesWhere(func(n *node) bool { return !n.Dead() })
}

// node returns nil if none was started under that name.
func (s *simulation) node(name string) *node {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := slices.IndexFunc(s.nodes, func(n *node) bool { return n.Name == name }); i >= 0 {
		return s.nodes[i]
	}
	return nil
}

// engineOf fails if the node is not ready.
func (s *simulation) engineOf(n *node) (*owner.Engine, error) {
	select {
	case <-n.ready:
		return n.engine, nil
	default:
		return nil, fmt.Errorf("%s is not ready", n.Name)
	}
}

func (s *simulation) dial(from *world.Process, addr string) remote.Node {
	return s.reach(from, s.node(addr))
}

// reach returns a node as another process sees it. A call waits until the node is ready, as at a port that is already open.
func (s *simulation) reach(from *world.Process, to *node) remote.Node {
	if to == nil {
		return remote.Node{}
	}
	return remote.Node{From: from, To: to.Process, Reporter: s.reporter(to), Engine: func(ctx context.Context) (*owner.Engine, error) {
		select {
		case <-to.ready:
		case <-ctx.Done():
		}
		return s.engineOf(to)
	}}
}
