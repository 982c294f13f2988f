package sim

import (
	"errors"
	"fmt"
	"time"

	"sluice.dev/sluice/internal/protocol/fleet"
)

// runRolling is one seeded run of a fleet with many nodes. Rollouts
// follow each other closely, so that most faults and most changes of mind come in the middle of one.
func runRolling(s *simulation) error {
	s.set(func() { s.rate = 50 })
	c, policy := newOperator(s, 6), fleet.DefaultSpec().Rollout
	nodes := pick(c.random, []int{20, 21, 40})
	policy.Watch, policy.Rehearse = pick(c.random, []time.Duration{0, 200 * time.Millisecond}), 0
	policy.Width, policy.Stages = 1+c.random.IntN(4)/3, pick(c.random, [][]fleet.Stage{nil, nil, {{Percent: 50}}})
	c.apply(nodes, policy)
	s.Run(100 * time.Millisecond)
	c.release(good)
	if !s.RunUntil(10*time.Second, func() bool { return len(s.exposure.finished) > 0 }) {
		return errors.New("the first release did not finish")
	}

	// With so many messages, the usual chances of trouble would leave hardly a step.
	w := randomWeather(c.random)
	s.setWeather(weather{w.storeTrip, w.slow / 20, w.lost / 20, w.lostReply / 20, w.late / 20, w.broken / 20})
	cells, client := cellNames(12), s.Spawn("client", "client")
	go s.traffic(client, cells, c.depth, 300*time.Millisecond)
	for end := s.Now() + 10*time.Second; s.Now() < end && s.oracle.err() == nil; s.Run(spread(c.random, time.Second)) {
		c.reviveControllers()
		if f := c.record(); f.RolloutEnded() || f.Progress.Verdict(f.Newest().Number) != "" {
			c.release(fmt.Sprint("program", c.Now()))
			s.Run(between(c.random, 500*time.Millisecond, time.Second))
		}
		c.interrupt(nodes, policy)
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
	err := c.converge(cells)
	return errors.Join(s.oracle.err(), err)
}

// interrupt mostly causes the small troubles that leave a rollout going.
func (c *operator) interrupt(nodes int, policy fleet.Policy) {
	live := c.liveNodes()
	switch choice := c.random.IntN(30); {
	case len(live) == 0:
	case choice < 10:
		pick(c.random, live).Pause(spread(c.random, time.Second))
	case choice < 12:
		pick(c.random, live).kill()
	case choice < 14:
		pick(c.random, c.seats[:]).Pause(spread(c.random, time.Second))
	case choice == 14:
		c.apply(nodes+c.random.IntN(3), policy)
	case choice == 15:
		c.drain("h0", c.random.IntN(2) == 0)
	case choice == 16:
		c.change("rollback", func(f fleet.Fleet) (fleet.Fleet, error) { return f.Rollback(0, c.wall()) })
	case choice == 17:
		c.strikeAnyone()
	}
}
