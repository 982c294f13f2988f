package sim

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/controller"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/sim/world"
)

// The fleet that the oracle watches.
const fleetName, fleetID = "notes", "id"

// sessionSeconds is how long a preview's store credentials last.
const sessionSeconds = 900

// controlled is a whole cluster: a simulation with real controllers, and hosts for them to run nodes on.
type controlled struct {
	*simulation
	// services, unless nil, answers what controllers send outside the cluster. The simulation's mu guards it.
	services func(*http.Request) (*http.Response, error)
	// depth is that of the fleet's first ranges.
	depth int
	// controllers has every one that was started, dead ones too.
	controllers []*controllerProcess

	// The simulation's mu guards these.
	hosts   []*supervisor
	revoked []string
	// refusedStarts counts those of each of the watched fleet's releases.
	refusedStarts map[int]int
	// ahead has the nodes that were told to hand over before that was claimed, with the steps that the record then had.
	ahead map[string]int
	// overhear, if set, is shown each report that reaches a controller.
	overhear func(control.ReportOrder, control.Report)
}

type controllerProcess struct {
	*world.Process
	*controller.Controller
	heard *hearsay
}

func newControlled(s *simulation, depth int) *controlled {
	s.prefix = cluster.DataPrefix(fleetID)
	return &controlled{simulation: s, depth: depth, refusedStarts: map[int]int{}, ahead: map[string]int{}}
}

func (c *controlled) root() record.Store { return record.Store{Bucket: c.objects, Clock: c.store} }

func (s *simulation) wall() time.Time { return time.Unix(1e9, 0).Add(s.Now()) }

// record reads the fleet straight from the store. It is the zero Fleet if there is none.
func (c *controlled) record() fleet.Fleet {
	found, _ := record.Read[fleet.Fleet](context.Background(), c.root(), fleet.Key(fleetName))
	return found.Value
}

var errNoStatus = errors.New("gives no status within a minute")

// statusAt asks a controller for a fleet's status. The answer waits for a plan that has seen the latest record, so time goes on until then.
func (c *controlled) statusAt(p *controllerProcess, name string) (fleet.Status, error) {
	var status fleet.Status
	answered := make(chan error, 1)
	go func() {
		var err error
		status, err = p.Status(p.Context(), name, 0)
		answered <- err
	}()
	if !c.RunUntil(time.Minute, func() bool { return len(answered) > 0 }) {
		return fleet.Status{}, fmt.Errorf("%s %w", p.Name, errNoStatus)
	}
	return status, <-answered
}

func (c *controlled) addHost() *supervisor {
	name := fmt.Sprint("h", len(c.hosts))
	h := &supervisor{Process: c.Spawn(name, name), cluster: c, version: 1, changed: make(chan struct{})}
	h.calendar = c.calendarOf(h.Process, 0)
	h.keepCopies()
	c.set(func() { c.hosts = append(c.hosts, h) })
	if err := cluster.Announce(context.Background(), c.root(), cluster.HostsPrefix, cluster.Member{Name: name, Addr: name, Host: name, Protocol: rpc.Protocol}); err != nil {
		c.oracle.violate("%s cannot announce itself: %v", name, err)
	}
	return h
}

// host returns nil if there is none of that name.
func (c *controlled) host(name string) (h *supervisor) {
	c.set(func() {
		if i := slices.IndexFunc(c.hosts, func(h *supervisor) bool { return h.Name == name }); i >= 0 {
			h = c.hosts[i]
		}
	})
	return h
}

// startController runs one on a machine whose calendar is wrong by so much.
func (c *controlled) startController(machine string, wrongBy time.Duration) *controllerProcess {
	name := fmt.Sprint("c", len(c.controllers))
	p := c.Spawn(name, machine)
	heard := newHearsay(p)
	running := &controllerProcess{p, controller.New(c.withPulses(p, controller.Config{
		Self:    cluster.Leader{Member: cluster.Member{Name: name, Addr: name}},
		Cluster: cluster.Config{Secret: "secret", Store: bucket.Config{STS: bucket.STS{RoleARN: "previews", SessionSeconds: sessionSeconds}}},
		Bucket:  gateAudit{bucket.Capped(c.bucketFor(p), cluster.DataCap()), c, heard}, Credentials: c, Log: c.controllerLog.With("controller", name),
		Clock: p, Calendar: c.calendarOf(p, wrongBy),
		Outside: outside{c}, Seal: c.sealer(p), HostExpiry: hostExpiry,
		DialHost: func(addr string) host.Host { return hostAudit{remoteHost{p, c.host(addr)}, c, heard} },
		CarriedTime: func(ctx context.Context, addr string) (clock.Reading, error) {
			return remoteHost{p, c.host(addr)}.carriedTime(ctx)
		},
		DialNode: func(id, addr string, _ bool) control.Node {
			if c.node(addr) == nil {
				c.oracle.violate("%s dials %s, which no host has reported", name, addr)
			}
			if id == fleetID {
				return orderAudit{c.dial(p, addr), c, heard}
			}
			return c.dial(p, addr)
		},
	})), heard}
	c.set(func() { c.controllers = append(c.controllers, running) })
	go func() {
		if err := running.Run(p.Context()); err != nil {
			c.oracle.violate("%s stopped: %v", name, err)
		}
		p.Kill()
	}()
	return running
}

// Issue implements bucket.Issuer.
func (c *controlled) Issue(_ context.Context, prefix string, _ bucket.Trust) (bucket.Config, error) {
	return bucket.Config{Prefix: prefix}, nil
}

// Revoke implements bucket.Issuer.
func (c *controlled) Revoke(_ context.Context, prefix string) error {
	c.set(func() { c.revoked = append(c.revoked, prefix) })
	return nil
}

// hostExpiry is shorter than a real controller's, which would take a minute to simulate.
const hostExpiry = time.Hour
