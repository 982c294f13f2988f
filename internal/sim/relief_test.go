package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/sim/remote"
	"sluice.dev/sluice/internal/sim/world"
)

// costs models what cells ask of their nodes, each of which has one core. The simulation's mu guards it.
type costs struct {
	// even is the cores that are spread over the key space, and cells has those of single cells.
	even  float64
	cells map[keyspace.Hash]float64
	// gets is the most of its core that a node gets. If that is not all, the node refuses the rest.
	gets float64
	// restoring says which nodes report cells that are restoring.
	restoring func(*node) bool
	meters    map[*node]*meter
}

// meter is what one node has used.
type meter struct {
	at, cpu, refused time.Duration
	busy             map[keyspace.Range]time.Duration
}

// modelledCells is how many cells the ranges share, so that a range of depth 12 has one.
const modelledCells = 4096

func newCosts(even float64) *costs {
	return &costs{even: even, gets: 1, cells: map[keyspace.Hash]float64{}, restoring: func(*node) bool { return false }, meters: map[*node]*meter{}}
}

func (b *testbed) modelCosts(even float64) *costs {
	c := newCosts(even)
	b.set(func() { b.tamper = c.report })
	return c
}

func (c *costs) of(r keyspace.Range) float64 {
	cores := c.even * r.Share()
	for hash, cost := range c.cells {
		if r.Contains(hash) {
			cores += cost
		}
	}
	return cores
}

// report gives every range as many requests as any other, so that only their time tells them apart.
func (c *costs) report(n *node, r *control.Report) error {
	if c.meters[n] == nil {
		c.meters[n] = &meter{at: r.Uptime, busy: map[keyspace.Range]time.Duration{}}
	}
	m, asked := c.meters[n], 0.0
	elapsed := float64(r.Uptime - m.at)
	for i := range r.Storage.Loads {
		l := &r.Storage.Loads[i]
		asked += c.of(l.Range)
		m.busy[l.Range] += time.Duration(c.of(l.Range) * elapsed)
		l.Busy, l.Requests, l.Cells = m.busy[l.Range], uint64(r.Uptime.Seconds()), int(modelledCells*l.Range.Share())
	}
	m.at, m.cpu = r.Uptime, m.cpu+time.Duration(min(asked, c.gets)*elapsed)
	if c.gets < 1 {
		m.refused += time.Duration(max(asked-c.gets, 0) * elapsed)
		r.Traffic.Requests, r.Usage.Shed = r.Traffic.Requests+uint64(m.cpu.Microseconds()), uint64(m.refused.Microseconds())
	}
	if r.Usage.CPU = m.cpu; c.restoring(n) && asked > 0 {
		r.Storage.Restoring = 1
	}
	return nil
}

// heat spreads some cores over the first few ranges of a node, in eight cells of each.
func (b *testbed) heat(c *costs, n *node, ranges int, cores float64) {
	held := b.leasesOf(n)[:ranges]
	b.set(func() {
		for _, l := range held {
			for i, found := 0, 0; found < 8; i++ {
				if hash := keyspace.HashOf(fmt.Sprint(i)); l.Range.Contains(hash) {
					c.cells[hash], found = cores/8/float64(ranges), found+1
				}
			}
		}
	})
}

func (b *testbed) leasesOf(n *node) []lease.Lease {
	return slices.DeleteFunc(b.leases(), func(l lease.Lease) bool { return l.Holder.Name != n.Name })
}

// busiest returns the most cores that any node is asked for.
func (b *testbed) busiest(c *costs) (most float64) {
	leases, asked := b.leases(), map[string]float64{}
	b.set(func() {
		for _, l := range leases {
			asked[l.Holder.Name] += c.of(l.Range)
			most = max(most, asked[l.Holder.Name])
		}
	})
	return most
}

// turnover is how many times the whole key space has moved since the first deploy.
func (b *testbed) turnover() (share float64) {
	for _, l := range b.leases() {
		share += float64(l.Epoch-1) * l.Range.Share()
	}
	return share
}

func (b *testbed) expectStill(lasting time.Duration) {
	b.t.Helper()
	before := b.turnover()
	if b.Run(lasting); b.turnover() != before {
		b.t.Fatalf("another %.3f of the cells moved", b.turnover()-before)
	}
}

// neverCopy has each copy that a node is told to make take an hour, as one from an overloaded node may.
func (b *testbed) neverCopy() {
	b.delay(time.Hour, func(m world.Message) bool { return m.Verb == "prepare" })
}

func TestNodesThatAreHotFromCostlyRequestsAreRelievedTogether(t *testing.T) {
	quietScenario(t, 6, func(b *testbed) {
		b.depth = 7
		c := b.modelCosts(0.6)
		b.serve(6, "")
		b.neverCopy()
		b.heat(c, b.holders()[0], 8, 1)
		b.heat(c, b.holders()[1], 8, 1)
		b.await("a move", 15*time.Second, func() bool { return b.turnover() > 0 })
		b.await("relief of both nodes", time.Second, func() bool { return b.busiest(c) < 0.65 })
		if b.Run(time.Second); b.turnover() > 12.0/128 {
			t.Errorf("%.2f of the cells moved, though a few ranges had all the cost", b.turnover())
		}
		b.expectStill(time.Minute)
	})
}

func TestBurstsThatWanderAreNotChased(t *testing.T) {
	quietScenario(t, 4, func(b *testbed) {
		b.depth = 6
		c := b.modelCosts(0.4)
		b.serve(4, "")
		b.neverCopy()
		for i := range 12 {
			b.set(func() { clear(c.cells) })
			b.heat(c, b.holders()[i%4], 8, 1)
			b.expectStill(4 * time.Second)
		}
	})
}

func TestReliefMakesNoOtherNodeHot(t *testing.T) {
	quietScenario(t, 2, func(b *testbed) {
		c := b.modelCosts(1.3)
		b.serve(2, "")
		taker := b.holders()[1]
		b.heat(c, b.holders()[0], 8, 0.4)
		for range 60 {
			b.Run(time.Second)
			var asked float64
			for _, l := range b.leasesOf(taker) {
				b.set(func() { asked += c.of(l.Range) })
			}
			if asked > 0.87 {
				t.Fatalf("the taker is asked for %.2f cores, of the fleet's 1.7", asked)
			}
		}
	})
}

func TestAViralCellGetsANodeToItselfAndKeepsIt(t *testing.T) {
	quietScenario(t, 4, func(b *testbed) {
		b.depth = 6
		c, viral := b.modelCosts(0.6), keyspace.HashOf("viral")
		b.serve(4, "")
		b.set(func() { c.cells[viral] = 3 })
		leases := b.leases()
		holder := b.node(leases[slices.IndexFunc(leases, func(l lease.Lease) bool { return l.Range.Contains(viral) })].Holder.Name)
		alone := func() bool {
			held := b.leasesOf(holder)
			return len(held) == 1 && held[0].Range.Contains(viral) && held[0].Range.Share()*modelledCells <= 1
		}
		t.Logf("alone after %s", b.await("a node for the cell alone", 30*time.Second, alone))
		b.Run(time.Second)
		b.expectStill(time.Minute)
		b.apply("nodes: {min: 3, max: 3}")
		if b.expectTidy(3); !alone() {
			t.Errorf("after a shrink its node has %v", b.leasesOf(holder))
		}
	})
}

// serveBetween is serve for a fleet that may grow.
func (b *testbed) serveBetween(least, most int, rollout string) {
	b.apply(fmt.Sprintf("nodes: {min: %d, max: %d}\nrollout: {%s}", least, most, rollout))
	b.deploy(good, fleet.Options{})
	b.awaitDone("notes", 3*time.Second)
}

func TestASpikeGetsManyNodesAtOnceAndThenHoldsARollout(t *testing.T) {
	quietScenario(t, 12, func(b *testbed) {
		b.depth = 8
		c := b.modelCosts(0.6)
		b.serveBetween(2, 12, "watch: 0s")
		first := b.holders()
		b.set(func() { c.restoring = func(n *node) bool { return !slices.Contains(first, n) } })
		b.Run(5 * time.Second)
		for range 10 {
			b.set(func() { c.even += 0.54 })
			b.Run(time.Second)
		}
		b.await("room for the load", 3*time.Second, func() bool { return b.busiest(c) < 1 })
		if moved := b.turnover(); moved > 1.5 {
			t.Errorf("the cells moved %.1f times", moved)
		}
		b.deploy("next", fleet.Options{})
		b.Run(10 * time.Second)
		b.awaitReason("no_cells_restoring", time.Second)
		b.expectShare(2, 0)
		b.set(func() { c.restoring = func(*node) bool { return false } })
		b.awaitDone("notes", time.Minute)
	})
}

func TestASpikeInARolloutMovesNoCellToTheNewRelease(t *testing.T) {
	quietScenario(t, 8, func(b *testbed) {
		b.depth = 7
		c := b.modelCosts(0.3)
		b.serveBetween(2, 8, "watch: 1h")
		b.deploy("next", fleet.Options{})
		b.await("a canary", time.Minute, func() bool { return b.shareOn(2) > 0 })
		b.Run(10 * time.Second)
		canary := b.shareOn(2)
		b.neverCopy()
		b.set(func() { c.even = 3 })
		b.await("room for the load", 10*time.Second, func() bool { return b.busiest(c) < 1 })
		b.expectShare(2, canary)
	})
}

func TestReliefGivesNothingToAHostThatIsBeingDrained(t *testing.T) {
	quietScenario(t, 4, func(b *testbed) {
		b.depth = 6
		c := b.modelCosts(0.3)
		b.serve(3, "")
		b.neverCopy()
		leaving := b.holders()[1]
		had := len(b.leasesOf(leaving))
		b.drain(leaving.Host, true)
		b.heat(c, b.holders()[0], 8, 0.9)
		b.await("relief", 15*time.Second, func() bool { return b.busiest(c) < 0.75 })
		if b.Run(time.Second); len(b.leasesOf(leaving)) != had {
			t.Errorf("the drained node had %d ranges, and has %d", had, len(b.leasesOf(leaving)))
		}
	})
}

func TestNoReliefAddsToTheReadsOfAFailover(t *testing.T) {
	quietScenario(t, 4, func(b *testbed) {
		b.depth = 6
		c := b.modelCosts(0.4)
		b.serve(4, "")
		lost := b.holders()[3]
		b.heat(c, b.holders()[0], 8, 1)
		lost.exit(true)
		b.awaitRecovery(5*time.Second, lost)
		b.expectStill(9 * time.Second)
		b.await("relief", 5*time.Second, func() bool { return b.busiest(c) < 0.75 })
	})
}

func TestRangesSplitAsFastAsAGrownFleetNeeds(t *testing.T) {
	quietScenario(t, 4, func(b *testbed) {
		b.serve(1, "")
		b.apply("nodes: {min: 16, max: 16}")
		t.Logf("split after %s", b.await("16 ranges for each node", 20*time.Second, func() bool { return len(b.leases()) == 256 }))
	})
}

func TestAHandoffOnDemandWaitsForNoCopy(t *testing.T) {
	playHeavy(t, 0, func(f *heavyFleet) {
		f.readHot(f.a)
		usual := f.Fate
		f.Fate = func(m world.Message, random *rand.Rand) world.Fate {
			fate := usual(m, random)
			if m.Verb == "read" {
				fate.There = time.Hour
			}
			return fate
		}
		began, move := f.Now(), control.Move{To: f.b.Node, Ranges: keyspace.Level(heavyDepth), OnDemand: true}
		f.must(f.wait(f.order(f.a, func(n remote.Node, o control.Order) error {
			return n.Handoff(f.client.Context(), control.HandoffOrder{Order: o, Moves: []control.Move{move}})
		})))
		if took := f.Now() - began; took > time.Second {
			t.Errorf("the handoff took %s", took)
		}
		if f.readHot(f.b); f.fetched(f.b) > heavyDisk {
			t.Errorf("the taker read %d bytes from the store", f.fetched(f.b))
		}
	})
}

func init() {
	for _, m := range []struct {
		removal
		foundBy string
	}{
		{removal{"relief waits for no copy", " && !s.Relieves()", ""}, "TestNodesThatAreHotFromCostlyRequestsAreRelievedTogether"},
		{removal{"a handoff on demand waits for no copy", "move.OnDemand", "false"}, "TestAHandoffOnDemandWaitsForNoCopy"},
		{removal{"no relief for a burst", "d.Since(n.Strain.Began) >= least", "n.Overloaded()"}, "TestBurstsThatWanderAreNotChased"},
		{removal{"relief overloads no taker", "t.cpu+p.cpu <= ceiling", "ceiling > 0"}, "TestReliefMakesNoOtherNodeHot"},
		{removal{"a viral cell keeps its node", "len(others) > 0", "false"}, "TestAViralCellGetsANodeToItselfAndKeepsIt"},
		{removal{"only relief passes any number of restoring nodes", "step.Relieves()", "step != nil"}, "TestASpikeGetsManyNodesAtOnceAndThenHoldsARollout"},
		{removal{"no balancing on a host that is being emptied", " && n.On.Sound()", ""}, "TestReliefGivesNothingToAHostThatIsBeingDrained"},
		{removal{"no relief just after a failover", "n.Strain.TookOver != 0", "false"}, "TestNoReliefAddsToTheReadsOfAFailover"},
	} {
		mutants, scripted[m.safeguard] = append(mutants, m.removal), m.foundBy
	}
}

// busiestAtACanary heats a node of the old release during a long watch, and returns what b.busiest does after 30 s.
func busiestAtACanary(t *testing.T, paused bool) (cores float64) {
	quietScenario(t, 4, func(b *testbed) {
		b.depth = 6
		c := b.modelCosts(0.4)
		b.serve(4, "watch: 1h")
		b.deploy("next", fleet.Options{})
		b.await("a canary", time.Minute, func() bool { return b.shareOn(2) > 0 })
		b.update("notes", func(f fleet.Fleet) (fleet.Fleet, error) { f.Paused = paused; return f, nil })
		b.heat(c, slices.MaxFunc(b.holders(), func(m, n *node) int { return len(b.leasesOf(m)) - len(b.leasesOf(n)) }), 8, 1)
		canary := b.shareOn(2)
		if b.Run(30 * time.Second); paused && b.shareOn(2) != canary {
			t.Errorf("the canary has gone from %.3f of the cells to %.3f", canary, b.shareOn(2))
		}
		cores = b.busiest(c)
	})
	return cores
}

func TestAHotNodeIsRelievedInAPausedRollout(t *testing.T) {
	if cores := busiestAtACanary(t, true); cores > 1 {
		t.Errorf("a node of one core is asked for %.2f, of the fleet's 1.4", cores)
	}
}
