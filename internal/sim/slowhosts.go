package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"sluice.dev/sluice/internal/controller"
	"sluice.dev/sluice/internal/controller/slowhost"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/sim/world"
)

// The ways in which a machine can be slow.
const (
	notSlow = "no"
	// delayed adds 50 ms to each message, and lossy loses three packets in ten, which TCP sends again.
	delayed, lossy = "delay", "loss"
	// stopping pauses its processes for four fifths of each second.
	stopping = "stops"
	// failingDisk shows only in its vitals.
	failingDisk = "eio"
	// saturated has no idle time left. That shows only in what it measures, so a test adds the waits.
	saturated = "saturated"
	// overworked is a controller whose own work takes its cores.
	overworked = "overworked"
)

// ailments has how each machine is slow that ever was. The simulation's mu guards it.
// Controllers take pulses only if it is not nil, which keeps the other runs quick.
type ailments map[string]string

func (s *simulation) ailmentOf(machine string) (how string, ever bool) {
	s.set(func() { how, ever = s.ailments[machine] })
	return how, ever
}

// withPulses lets a controller time the hosts.
func (c *controlled) withPulses(from *world.Process, config controller.Config) controller.Config {
	if c.ailments == nil {
		return config
	}
	if err := cluster.Announce(context.Background(), c.root(), cluster.ControllersPrefix, config.Self.Member); err != nil {
		c.oracle.violate("%s cannot announce itself: %v", from.Name, err)
	}
	config.Pulse = func(ctx context.Context, addr string) (host.Vitals, error) {
		h := c.host(addr)
		return world.Call(ctx, world.Message{From: from, To: h.Process, Verb: "pulse"}, func(context.Context) (host.Vitals, error) {
			vitals := host.Vitals{Uptime: h.Now(), Cores: 8}
			switch how, _ := c.ailmentOf(h.Name); how {
			case failingDisk:
				vitals.DiskError = "input/output error"
			case saturated:
				vitals.Sampled, vitals.Own = vitals.Uptime, 8*vitals.Uptime
			}
			return vitals, nil
		})
	}
	config.Strain = func() func() slowhost.Strain {
		return func() (strain slowhost.Strain) {
			how, _ := c.ailmentOf(from.Host)
			if strain.Busy = how == saturated; how == overworked {
				strain.Own = 1
			}
			return strain
		}
	}
	config.Sound = func(ctx context.Context, addr string, hosts []string) ([]slowhost.Reading, error) {
		var other *controllerProcess
		c.set(func() {
			other = c.controllers[slices.IndexFunc(c.controllers, func(p *controllerProcess) bool { return p.Name == addr })]
		})
		return world.Call(ctx, world.Message{From: from, To: other.Process, Verb: "sound"}, func(ctx context.Context) ([]slowhost.Reading, error) {
			return other.Sound(ctx, hosts)
		})
	}
	return config
}

// allowAilments must follow the setting of the weather.
func (s *simulation) allowAilments() {
	usual := s.Fate
	s.Fate = func(m world.Message, random *rand.Rand) world.Fate {
		f := usual(m, random)
		if m.From.Host == m.To.Host {
			return f
		}
		for _, machine := range []string{m.From.Host, m.To.Host} {
			switch how, _ := s.ailmentOf(machine); how {
			case delayed:
				f.There += 50 * time.Millisecond
			case lossy:
				for timeout := 200 * time.Millisecond; random.Float64() < 0.3 && timeout < 2*time.Second; timeout *= 2 {
					f.There += timeout
				}
			}
		}
		return f
	}
}

// slowDown makes a machine slow in one way, in place of any other.
func (c *controlled) slowDown(machine, how string) {
	if c.set(func() { c.ailments[machine] = how }); how != stopping {
		return
	}
	// A second series of pauses could fill the gaps of the first.
	h, already := c.host(machine), false
	if c.set(func() { already, h.stopping = h.stopping, true }); !already {
		c.keepStopping(h)
	}
}

func (c *controlled) keepStopping(h *supervisor) {
	if how, _ := c.ailmentOf(h.Name); how != stopping {
		c.set(func() { h.stopping = false })
		return
	}
	for _, p := range append(processesOf(c.nodesWhere(func(n *node) bool { return n.on == h && !n.Dead() })), h.Process) {
		p.Pause(800 * time.Millisecond)
	}
	c.After(time.Second, "stop "+h.Name, func() { c.keepStopping(h) })
}

// excused returns whether the gate may do without a holder's report, for a step. It may only if the step is a drain that keeps cells on their
// release and takes them all off machines that were made slow, and the holder is on such a machine.
func (c *controlled) excused(step *fleet.Claim) func(holder string) bool {
	onSlowMachine := func(name string) bool {
		n := c.node(name)
		if n == nil {
			return false
		}
		_, ever := c.ailmentOf(n.Host)
		return ever
	}
	evicts := step != nil && step.Purpose == fleet.ForDrain && !c.changesRelease(step) &&
		!slices.ContainsFunc(step.Transfers, func(t fleet.Transfer) bool { return !onSlowMachine(t.From) })
	return func(holder string) bool { return evicts && onSlowMachine(holder) }
}

// runSick is one seeded run in which one host of four is slow, on and off, while an operator deploys, scales and drains another.
// With the host slow for good, everything that the operator asked for must come about, and the cells must then stay where they are.
func runSick(s *simulation) error {
	const sick = "h1"
	s.ailments = ailments{}
	c := newOperator(s, 4)
	c.addHost()
	s.allowAilments()
	c.moreNodes = c.random.IntN(6)
	c.resize(4)
	s.Run(2 * time.Second)
	c.deploy()
	s.Run(2 * time.Second)

	cells, client := cellNames(12), s.Spawn("client", "client")
	go s.traffic(client, cells, c.depth, 200*time.Millisecond)
	how := pick(c.random, []string{delayed, lossy, lossy, stopping, failingDisk})
	for s.Now() < 40*time.Second && s.oracle.err() == nil {
		c.slowDown(sick, pick(c.random, []string{how, how, how, notSlow}))
		s.Run(between(c.random, 0, 4*time.Second))
		c.reviveControllers()
		c.operate()
	}
	c.slowDown(sick, how)
	s.Run(20 * time.Second)
	client.Kill()
	if err := errors.Join(s.oracle.err(), c.converge(cells)); err != nil {
		return err
	}
	return errors.Join(c.awaitEmptying(sick), s.oracle.err())
}

// awaitEmptying expects a long time in which no node starts, and after which only one host is named, and neither that nor a drained one has cells.
func (c *operator) awaitEmptying(sick string) error {
	const rest = 40 * time.Second
	for started, deadline := -1, c.Now()+convergeWithin; started != len(c.allNodes()); c.Run(rest) {
		if started = len(c.allNodes()); c.Now() > deadline {
			return errors.New("nodes keep being started")
		}
	}
	for _, seat := range c.seats {
		hosts, _ := seat.Hosts() // The standby has none.
		for _, h := range hosts {
			holds := slices.ContainsFunc(c.holderNames(nil), func(name string) bool { return c.node(name).Host == h.Name })
			if (h.Slow != "") != (h.Name == sick) || holds && (h.Drained || h.Name == sick) {
				return fmt.Errorf("a host ends as %+v, and that it has cells is %v", h, holds)
			}
		}
	}
	return nil
}
