package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// runLoaded is one seeded run of a fleet that scales by itself, while its load changes and faults strike. Once both have ended, it must come to rest:
// first with any rollout at its manual stage, and again when that has ended.
func runLoaded(s *simulation) error {
	c := newOperator(s, 4)
	load := newCosts(0)
	load.gets = pick(c.random, []float64{1, 1, 0.9})
	s.set(func() { s.tamper = load.report })
	file := fleet.File{Name: fleetName, Spec: fleet.DefaultSpec(), Limits: fleet.DefaultLimits()}
	file.Nodes, file.Autoscale.ShrinkAfter, file.Rollout.Watch = fleet.Nodes{Min: 1 + c.random.IntN(2), Max: 4 + c.random.IntN(5)}, 5*time.Second, 0
	file.Rollout.Stages = []fleet.Stage{{Percent: 40, Manual: true}}
	c.applyFile(file)
	s.Run(100 * time.Millisecond)
	c.deploy()
	s.Run(2 * time.Second)

	cells, client := cellNames(12), s.Spawn("client", "client")
	go s.traffic(client, cells, c.depth, 400*time.Millisecond)
	for s.Now() < 40*time.Second && s.oracle.err() == nil {
		s.set(func() { load.draw(c.random) })
		s.Run(between(c.random, time.Second, 12*time.Second))
		c.reviveControllers()
		if c.strikeAnyone(); c.random.IntN(6) == 0 {
			c.deploy()
		}
	}
	s.Run(longestFault + 2*time.Second)
	client.Kill()
	c.reviveControllers()
	err := s.awaitRest(restTime, 2*convergeWithin)
	if err == nil && !c.record().RolloutEnded() {
		for deadline := s.Now() + convergeWithin; !c.record().RolloutEnded(); s.Run(2 * time.Second) {
			if c.helpOn(c.record()); s.Now() > deadline {
				return errors.Join(s.oracle.err(), errors.New("the rollout did not end"))
			}
		}
		err = s.awaitRest(restTime, 2*convergeWithin)
	}
	if err != nil {
		return errors.Join(s.oracle.err(), fmt.Errorf("%w, under %.2f cores and the cells' %v", err, load.even, load.cells))
	}
	return errors.Join(c.readAll(cells), s.oracle.err())
}

// draw makes up a load. Its hot cells are neighbours in the key space, or are strewn over it.
func (c *costs) draw(random *rand.Rand) {
	all := keyspace.Level(12)
	c.even, c.cells = 2*random.Float64()*random.Float64(), map[keyspace.Hash]float64{}
	at, stride, most := random.IntN(modelledCells), pick(random, []int{1, 1, 37, 1001}), pick(random, []float64{0.3, 0.6, 1.2})
	for i := range random.IntN(7) {
		c.cells[all[(at+i*stride)%modelledCells].First()] = most * (0.5 + random.Float64()/2)
	}
}

func init() {
	flapping := removal{"a shrink leaves more room than a growth asks for", "aim, shrinkMargin,", "aim, 1/shrinkMargin,"}
	circling := removal{"spreading only if the fleet ends more even", "more > 1 ||", "more > 0 ||"}
	mutants = append(mutants, flapping, circling)
	scripted[flapping.safeguard], scripted[circling.safeguard] = "TestSeeds/Loaded", "TestSeeds/Loaded"
}
