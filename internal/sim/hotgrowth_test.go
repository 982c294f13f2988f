package sim

import (
	"fmt"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/keyspace"
)

// heatNeighbours gives some cores to each of the last few cells of the key space, and waits until relief has spread them.
func (b *testbed) heatNeighbours(c *costs, cells int, cores float64) {
	b.set(func() {
		for _, r := range keyspace.Level(12)[modelledCells-cells:] {
			c.cells[r.First()] = cores
		}
	})
	b.await("a node for each hot cell", time.Minute, func() bool { return b.busiest(c) < 2*cores })
}

// resizeWithin fails if a node is asked for more than so many cores, while the fleet changes its size or just after.
func (b *testbed) resizeWithin(c *costs, nodes int, most float64) {
	b.t.Helper()
	b.apply(fmt.Sprintf("nodes: {min: %d, max: %d}", nodes, nodes))
	for range 100 {
		if b.Run(100 * time.Millisecond); b.busiest(c) > most {
			b.t.Fatalf("on the way to %d nodes, one is asked for %.2f cores", nodes, b.busiest(c))
		}
	}
	b.expectTidy(nodes)
}

func TestGrowthGathersNoHotCellsThatReliefHasSpread(t *testing.T) {
	for name, then := range map[string]float64{"at leisure": 0.45, "while their nodes are overloaded": 0.9} {
		t.Run(name, func(t *testing.T) {
			quietScenario(t, 5, func(b *testbed) {
				b.depth = 7
				c := b.modelCosts(0.2)
				b.serve(4, "")
				b.heatNeighbours(c, 4, 0.45)
				b.set(func() {
					for hash := range c.cells {
						c.cells[hash] = then
					}
				})
				b.Run(2 * time.Second)
				b.resizeWithin(c, 5, then+0.1)
			})
		})
	}
}

func TestAShrinkGathersNoHotCells(t *testing.T) {
	quietScenario(t, 6, func(b *testbed) {
		b.depth = 7
		c := b.modelCosts(0.2)
		b.serve(6, "")
		b.heatNeighbours(c, 4, 0.45)
		b.resizeWithin(c, 4, 0.55)
	})
}

func TestGrowthPartsCellsThatEachNeedANode(t *testing.T) {
	quietScenario(t, 4, func(b *testbed) {
		b.depth = 6
		c := b.modelCosts(0.2)
		b.serve(2, "")
		held := b.leasesOf(b.holders()[0])
		b.set(func() {
			for _, l := range held[:3] {
				c.cells[l.Range.First()] = 0.8
			}
		})
		b.Run(4 * time.Second)
		b.apply("nodes: {min: 4, max: 4}")
		b.await("a node for each", 5*time.Second, func() bool { return b.busiest(c) < 1 })
	})
}

func TestANodeThatRefusesOnABusyHostIsRelievedAndItsFleetDoesNotShrink(t *testing.T) {
	quietScenario(t, 3, func(b *testbed) {
		b.depth = 6
		c := b.modelCosts(0)
		b.serve(3, "")
		b.set(func() { c.gets = 0.5 })
		b.heat(c, b.holders()[0], 8, 1.1)
		b.apply("nodes: {min: 1, max: 3}\nautoscale: {shrinkAfter: 5s}")
		b.await("relief", 15*time.Second, func() bool {
			if size := len(b.holders()); size < 3 {
				t.Fatalf("the fleet has shrunk to %d nodes", size)
			}
			return b.busiest(c) < c.gets
		})
	})
}

func init() {
	const safeguard = "heat that outlasts a move"
	mutants = append(mutants, removal{safeguard, "maps.Copy(next, h)", "maps.Copy(next, h)\n\tclear(next)"})
	scripted[safeguard] = "TestGrowthGathersNoHotCellsThatReliefHasSpread"
}
