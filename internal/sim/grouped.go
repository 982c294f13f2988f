package sim

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/controller"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// team is an operator whose fleet has two groups that go first, and two that are held now and then.
type team struct {
	*operator
	policy fleet.Policy
	groups fleet.Groups
	// unlucky says that processes are struck, and that the store misbehaves.
	unlucky bool
}

// runGrouped is one seeded run of a team that deploys, queues, holds and rolls back while groups' ranges are split and gathered.
func runGrouped(s *simulation) error { return runTeam(s, team.act) }

// runHeld is runGrouped with more holds, and with all that could take a held group along: rollbacks that are undone, programs that stop starting, and lost nodes.
func runHeld(s *simulation) error {
	s.set(func() { s.spoil = map[string]string{} })
	return runTeam(s, team.tryHolds)
}

func runTeam(s *simulation, act func(team)) error {
	s.set(func() { s.rate = 50 })
	c := team{operator: newOperator(s, 4), policy: fleet.DefaultSpec().Rollout, groups: fleet.Groups{
		"staff": fleet.Members("c0", "absent"), "beta": fleet.Members("c1"), "acme": fleet.Members("c2", "c3"), "bank": fleet.Members("c4"),
	}}
	c.policy.Watch, c.policy.Rehearse = pick(c.random, []time.Duration{0, 500 * time.Millisecond}), between(c.random, 0, 300*time.Millisecond)
	staff, beta := fleet.Stage{Group: "staff", Watch: time.Second}, fleet.Stage{Group: "beta", Manual: true}
	c.policy.Stages = pick(c.random, [][]fleet.Stage{nil, {staff}, {staff, beta}, {staff, {Percent: 50}}})
	c.resize(2 + c.random.IntN(3))
	s.Run(100 * time.Millisecond)
	c.release(good)
	if !s.RunUntil(10*time.Second, func() bool { return len(s.exposure.finished) > 0 }) {
		return errors.New("the first release did not finish")
	}

	c.unlucky = c.random.IntN(2) == 0
	if w := randomWeather(c.random); c.unlucky {
		s.setWeather(weather{w.storeTrip, w.slow / 5, w.lost / 5, w.lostReply / 5, w.late / 5, w.broken / 5})
	}
	cells, client := cellNames(12), s.Spawn("client", "client")
	go s.traffic(client, cells, c.depth, 200*time.Millisecond)
	c.hold("acme")
	for gap := pick(c.random, []time.Duration{2 * time.Second, 5 * time.Second}); s.Now() < 60*time.Second && s.oracle.err() == nil; {
		c.reviveControllers()
		act(c)
		if s.Run(between(c.random, time.Millisecond, gap)); c.unlucky && c.random.IntN(4) == 0 {
			c.strikeAnyone()
		}
		c.promote()
		s.groups.believe(c.leadersStatus)
	}
	s.setWeather(calm)
	s.Run(longestFault)
	client.Kill()
	for deadline := s.Now() + convergeWithin; c.record().Newest().Digest != "mended" && s.Now() < deadline; s.Run(2 * time.Second) {
		c.reviveControllers()
		c.release("mended")
	}
	if err := s.oracle.err(); err != nil {
		return err
	}
	err := c.converge(cells) // The holds that are left run out meanwhile.
	return errors.Join(s.oracle.err(), err)
}

func (c team) resize(nodes int) {
	file := fleet.File{Name: fleetName, Spec: fleet.DefaultSpec(), Limits: fleet.DefaultLimits()}
	file.Nodes, file.Rollout, file.Groups = fleet.Nodes{Min: nodes, Max: nodes}, c.policy, c.groups
	c.applyFile(file)
}

func (c team) hold(group string) {
	lasts := between(c.random, 5*time.Second, time.Minute)
	c.change("hold", func(f fleet.Fleet) (fleet.Fleet, error) {
		return f.Hold(fleet.Hold{Group: group, Until: c.wall().Add(lasts)}, c.wall())
	})
}

// leadersStatus is the zero status if no controller gives one at once.
func (c team) leadersStatus() fleet.Status {
	answers := make(chan fleet.Status, len(c.seats))
	c.tell("status", func(ctx context.Context, leader *controller.Controller) error {
		status, err := leader.Status(ctx, fleetName, 0)
		if err == nil {
			select {
			case answers <- status:
			default:
			}
		}
		return err
	})
	if !c.RunUntil(50*time.Millisecond, func() bool { return len(answers) > 0 }) {
		return fleet.Status{}
	}
	return <-answers
}

func (c team) tryHolds() {
	f := c.record()
	holder := func(cell string) *node {
		l, _ := c.leaseOf(cell, c.depth) // With no lease there is no node.
		return c.node(l.Holder.Name)
	}
	switch n := holder(pick(c.random, []string{"c0", "c2", "c4", "c9"})); c.random.IntN(10) {
	case 0:
		until := c.wall().Add(between(c.random, 10*time.Second, 40*time.Second))
		for _, group := range []string{"acme", "bank"} {
			c.change("hold "+group, func(f fleet.Fleet) (fleet.Fleet, error) {
				return f.Hold(fleet.Hold{Group: group, Until: until}, c.wall())
			})
		}
	case 1, 2:
		to := max(f.Newest().Number-1, 1) // Twice in a row, that undoes a rollback.
		c.change("rollback", func(f fleet.Fleet) (fleet.Fleet, error) { return f.Rollback(to, c.wall()) })
	case 3:
		if n != nil {
			c.set(func() { c.spoil[n.digest], c.cutsAndSpoils = abort, c.unlucky })
			n.kill()
			c.release(fmt.Sprint("fix", c.Now()))
		}
	case 4:
		if n != nil {
			n.kill()
		}
	case 5:
		c.release(fmt.Sprint("program", c.Now()))
	default:
		c.act()
	}
}

func (c team) act() {
	program, group := fmt.Sprint("program", c.Now()), pick(c.random, []string{"acme", "bank"})
	switch c.random.IntN(16) {
	case 0, 1, 2:
		c.release(program)
	case 3:
		c.release(pick(c.random, []string{failing, crashing}))
	case 4, 5, 6:
		c.change("queue", func(f fleet.Fleet) (fleet.Fleet, error) {
			return fleet.Order{}.Queue(f, f.Deploy(program, "queued", fleet.Options{}, c.wall()), program, c.present()), nil
		})
	case 7, 8:
		c.hold(group)
	case 9:
		c.change("unhold", func(f fleet.Fleet) (fleet.Fleet, error) { return f.Unhold(group, c.present()) })
	case 10, 11:
		to := c.random.IntN(2) * (1 + c.random.IntN(c.record().Newest().Number))
		c.change("rollback", func(f fleet.Fleet) (fleet.Fleet, error) { return f.Rollback(to, c.wall()) })
	case 12:
		edit := fleet.Edit{Set: map[string]string{"MODE": strconv.Itoa(c.random.IntN(3))}}
		c.change("env", func(f fleet.Fleet) (fleet.Fleet, error) { return f.EditEnv(edit, c.wall()) })
	case 13:
		c.resize(1 + c.random.IntN(5))
	case 14:
		c.drain("h0", c.random.IntN(3) > 0)
	case 15:
		pick(c.random, c.seats[:]).Kill()
	}
}

func (c *controlled) present() clock.Reading { return clock.Reading{At: c.wall()} }
