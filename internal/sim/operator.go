package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/controller"
	"sluice.dev/sluice/internal/controller/leader"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/sim/world"
)

// operator runs a cluster of three hosts, changes their mind, and has no luck.
type operator struct {
	*controlled
	random  *rand.Rand
	process *world.Process
	// seats has the latest controller of each of two machines.
	seats [2]*controllerProcess
}

// convergeWithin is how long a fleet may take to finish its rollout once the faults have stopped.
const convergeWithin = 3 * time.Minute

func newOperator(s *simulation, depth int) *operator {
	s.tuning.CheckpointSlots = 12
	s.keepTails()
	s.nodesWrongBy = 240 * time.Hour
	c := &operator{controlled: newControlled(s, depth), random: s.Rand("controlled"), process: s.Spawn("admin", "admin")}
	s.setWeather(calm)
	for range 3 {
		c.addHost().memory = 64 << 30
	}
	// The controllers' clocks are wrong from the start, so the first one leads only on an operator's word.
	go func() {
		if err := leader.TrustClock(c.process.Context(), record.Store{Bucket: c.root().Bucket, Clock: c.process}, "", time.Second); err != nil && !errors.Is(err, leader.ErrNobodyWaits) {
			s.oracle.violate("the store's clock cannot be trusted: %v", err)
		}
	}()
	c.reviveControllers()
	s.Run(time.Second)
	return c
}

// runControlled is one seeded run of the controller and the engine together.
func runControlled(s *simulation) error { return newOperator(s, 3).run() }

// runRefusing is runControlled with two more hosts, which refuse every start.
func runRefusing(s *simulation) error {
	c := newOperator(s, 3)
	for range 2 {
		h := c.addHost()
		c.set(func() { h.cannotFetch = true })
	}
	c.moreNodes = 3
	return c.run()
}

func (c *operator) run() error {
	s := c.simulation
	c.resize(2 + c.random.IntN(2))
	s.Run(100 * time.Millisecond)
	c.deploy()
	// An operator's command may be lost to the weather, and a run without a release would show nothing.
	if !s.RunUntil(time.Second, func() bool { return c.record().Newest().Number > 0 }) {
		return errors.New("the first deploy was not recorded")
	}

	s.setWeather(randomWeather(c.random))
	s.marks.struck = func(giver, heir *node) {
		if random := s.Rand("marks"); random.IntN(3) == 0 {
			s.strikeAtMark(random, giver, heir, (*node).kill)
		}
	}
	cells, client := cellNames(12), s.Spawn("client", "client")
	go s.traffic(client, cells, c.depth, 80*time.Millisecond)
	for gap := pick(c.random, []time.Duration{2 * time.Second, 5 * time.Second, 10 * time.Second}); s.Now() < 40*time.Second && s.oracle.err() == nil; {
		s.Run(between(c.random, time.Millisecond, gap))
		c.reviveControllers()
		c.operate()
		s.Run(spread(c.random, 2*time.Second))
		c.strikeAnyone()
	}
	s.marks.struck = nil
	s.setWeather(calm)
	s.Run(longestFault + 2*time.Second)
	client.Kill()
	if err := s.oracle.err(); err != nil {
		return err
	}
	err := c.converge(cells)
	if err == nil {
		err = s.awaitTidy(c.depth, tidyWithin)
	}
	if err == nil {
		err = s.awaitRest(restTime, convergeWithin)
	}
	return errors.Join(s.oracle.err(), err)
}

func (c *operator) reviveControllers() {
	for i, old := range c.seats {
		if old == nil || old.Dead() {
			c.seats[i] = c.startController(fmt.Sprint("control", i), between(c.random, -time.Hour, time.Hour))
		}
	}
}

// tell gives an operator's command to both controllers. Only a leader takes it, and it may be lost.
func (c *operator) tell(what string, command func(context.Context, *controller.Controller) error) {
	for _, to := range c.seats {
		go func() {
			ctx, cancel := clock.WithTimeout(c.process.Context(), c.process, 10*time.Second)
			defer cancel()
			_ = world.Command(ctx, world.Message{From: c.process, To: to.Process, Verb: what}, func(ctx context.Context) error {
				return command(ctx, to.Controller)
			})
		}()
	}
}

func (c *operator) change(what string, change func(fleet.Fleet) (fleet.Fleet, error)) {
	request := fmt.Sprint(what, c.Now())
	c.tell(what, func(ctx context.Context, leader *controller.Controller) error {
		_, err := leader.Update(ctx, fleetName, func(f fleet.Fleet) (fleet.Fleet, error) { return f.Once(request, change) })
		return err
	})
}

func (c *operator) resize(nodes int) {
	policy := fleet.DefaultSpec().Rollout
	policy.Watch, policy.Width = pick(c.random, []time.Duration{0, time.Second}), 1+c.random.IntN(2)
	policy.Rehearse = policy.Watch
	c.apply(nodes, policy)
}

func (c *operator) apply(nodes int, policy fleet.Policy) {
	nodes += c.moreNodes
	file := fleet.File{Name: fleetName, Spec: fleet.DefaultSpec(), Limits: fleet.DefaultLimits()}
	file.Nodes, file.Rollout = fleet.Nodes{Min: nodes, Max: nodes}, policy
	c.applyFile(file)
}

func (c *operator) applyFile(file fleet.File) {
	c.change("resize", func(f fleet.Fleet) (fleet.Fleet, error) {
		f, err := f.Apply(file, fleetID, c.wall())
		f.Depth = c.depth
		return f, err
	})
}

func (c *operator) deploy() {
	options := fleet.Options{ReplaceHosts: c.random.IntN(3) == 0}
	c.change("deploy", func(f fleet.Fleet) (fleet.Fleet, error) {
		return f.Deploy(fmt.Sprint("program", f.Newest().Number+1), "deploy", options, c.wall()), nil
	})
}

func (c *operator) drain(host string, drained bool) {
	c.tell("drain "+host, func(ctx context.Context, leader *controller.Controller) error {
		return leader.Drain(ctx, host, drained)
	})
}

func (c *operator) operate() {
	switch c.random.IntN(10) {
	case 0, 1, 2, 3:
		c.deploy()
	case 4:
		c.change("rollback", func(f fleet.Fleet) (fleet.Fleet, error) { return f.Rollback(0, c.wall()) })
	case 5, 6:
		c.resize(1 + c.random.IntN(4))
	case 7:
		c.drain("h0", c.random.IntN(3) > 0)
	case 9:
		// A change of mind in mid-rollout leaves nodes that can stay.
		c.deploy()
		c.Run(spread(c.random, 3*time.Second))
		c.change("rollback", func(f fleet.Fleet) (fleet.Fleet, error) { return f.Rollback(0, c.wall()) })
		if c.random.IntN(3) == 0 {
			c.forgetNumbers()
		}
	case 8:
		c.change("pause", func(f fleet.Fleet) (fleet.Fleet, error) {
			f.Paused = !f.Paused
			return f, nil
		})
	}
}

// forgetNumbers overtakes a rollback, and ends every process that knows which nodes it has renumbered.
func (c *operator) forgetNumbers() {
	c.Run(spread(c.random, 2*time.Second))
	c.deploy()
	c.Run(100 * time.Millisecond)
	for _, seat := range c.seats {
		seat.Kill()
	}
	for _, n := range c.liveNodes() {
		n.kill()
	}
}

func (c *operator) strikeAnyone() {
	switch h := pick(c.random, c.hosts); c.random.IntN(8) {
	case 0:
		h.Pause(spread(c.random, longestFault))
	case 1:
		d := between(c.random, 0, longestFault)
		for _, other := range []string{"h0", "h1", "h2", "control0", "control1", "client", "store"}[:6+c.random.IntN(2)] {
			if other != h.Name {
				c.Cut(h.Name, other, d)
				c.Cut(other, h.Name, d)
			}
		}
	case 2, 3:
		c.strike(c.random, []*world.Process{c.seats[0].Process, c.seats[1].Process})
	case 4:
		c.Cut(pick(c.random, c.seats[:]).Host, h.Name, between(c.random, 0, longestFault))
	default:
		c.strike(c.random, processesOf(c.liveNodes()))
	}
}

// converge expects the newest release on every cell, on the right number of nodes, with no help but resumes, promotions and acceptances.
func (c *operator) converge(cells []string) error {
	var problem error
	for deadline := c.Now() + convergeWithin; c.Now() < deadline; c.Run(2 * time.Second) {
		c.reviveControllers()
		f := c.record()
		c.helpOn(f)
		if problem = c.unsettled(f); problem == nil {
			return c.readAll(cells)
		}
	}
	for _, p := range c.seats {
		if status, err := c.statusAt(p, fleetName); err == nil {
			return fmt.Errorf("the fleet did not converge: %w; %s: %s", problem, status.Phase, status.Reason)
		}
	}
	return fmt.Errorf("the fleet did not converge: %w; nobody leads", problem)
}

// helpOn gives any order for which a sound release may be waiting.
func (c *operator) helpOn(f fleet.Fleet) {
	if f.Paused || f.Verdict(f.Newest()) != "" && c.faultsExcuse(f.Verdict(f.Newest())) {
		c.change("resume", func(f fleet.Fleet) (fleet.Fleet, error) { return f.Resume(true) })
	}
	if len(f.Spec.Rollout.Stages) > 0 {
		c.promote()
	}
	c.accept()
}

func (c *operator) readAll(cells []string) error {
	return c.await(time.Minute, func(p *world.Process) error { return c.readBack(p, cells, c.depth) })
}

// faultsExcuse reports whether a healthy release could rightly get the verdict: a node that is cut off looks like one that cannot start.
func (c *operator) faultsExcuse(verdict string) bool { return strings.Contains(verdict, "ready") }

func (c *operator) unsettled(f fleet.Fleet) error {
	release, live := f.Newest().Number, c.liveNodes()
	if !f.RolloutEnded() || f.Progress.Claim != nil || len(live) != f.Spec.Nodes.Min+len(f.Spec.Rollout.Stages)-len(f.Spec.Rollout.ShareStages()) {
		return fmt.Errorf("release %d has progress %+v, and %d nodes run", release, f.Progress, len(live))
	}
	for _, l := range c.leases(c.depth) {
		if holder := c.node(l.Holder.Name); holder == nil || holder.Dead() || c.releaseOf(l) != release {
			return fmt.Errorf("range %s is with %+v", l.Range, l.Holder)
		}
	}
	return nil
}
