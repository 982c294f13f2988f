package autoscale

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/testkit"
)

func testSpec(least, most int) fleet.Spec {
	return fleet.Spec{
		Nodes:     fleet.Nodes{Min: least, Max: most},
		Autoscale: fleet.Autoscale{CPU: 0.6, Memory: 0.75, Cells: 100_000, Queue: 5 * time.Millisecond, ShrinkAfter: time.Minute},
	}
}

// demand is what clients ask of a whole fleet. A node can serve nodeRate requests a second.
type demand struct {
	rate, memory float64
	cells        int
	// cpuShare is the CPU that a node uses at nodeRate. It is low if handlers mostly wait.
	cpuShare float64
}

const nodeRate = 1000

func busy(nodes float64) demand { return demand{rate: nodes * nodeRate, cpuShare: 1} }

func sampleOf(name string, span time.Duration, d demand) Sample {
	served := min(d.rate, nodeRate) * span.Seconds()
	after := control.Report{Node: name, Uptime: span}
	after.Traffic.Requests, after.Storage.Cells = uint64(served), d.cells
	after.Usage = control.Usage{
		CPU: time.Duration(served / nodeRate * d.cpuShare * float64(time.Second)), Cores: 1,
		MemoryBytes: int64(d.memory * (1 << 30)), MemoryLimit: 1 << 30,
		Shed: uint64(d.rate*span.Seconds() - served),
	}
	return Sample{name, control.Report{Node: name}, after}
}

func spreadOver(nodes int, d demand) (samples []Sample) {
	for i := range nodes {
		share := demand{d.rate / float64(nodes), d.memory / float64(nodes), d.cells / nodes, d.cpuShare}
		samples = append(samples, sampleOf(fmt.Sprint("n", i), time.Second, share))
	}
	return samples
}

// closedLoop follows each recommendation at once, and returns the size at each second.
func closedLoop(spec fleet.Spec, size, seconds int, at func(second int) demand) (sizes []int, last Recommendation) {
	var s Scaler
	for second := range seconds {
		s, last = s.Next(time.Duration(second)*time.Second, spec, size, spreadOver(size, at(second)))
		size = last.Size
		sizes = append(sizes, size)
	}
	return sizes, last
}

func reversals(sizes []int) (count int) {
	steps := slices.Compact(slices.Clone(sizes))
	for i := 2; i < len(steps); i++ {
		if (steps[i] > steps[i-1]) != (steps[i-1] > steps[i-2]) {
			count++
		}
	}
	return count
}

func TestSettledSize(t *testing.T) {
	for _, c := range []struct {
		name       string
		from, want int
		load       demand
		reason     string
	}{
		{"idle", 8, 1, demand{}, "one node"},
		{"cpu", 3, 4, busy(2), "CPU"},
		{"memory", 5, 6, demand{memory: 4}, "memory"},
		{"cells", 1, 3, demand{cells: 250_000}, "250000 cells"},
		{"room to lose a node", 8, 3, demand{memory: 1.1}, "lose one"},
		{"capped", 2, 20, busy(50), "nodes.max"},
	} {
		t.Run(c.name, func(t *testing.T) {
			sizes, last := closedLoop(testSpec(1, 20), c.from, 600, func(int) demand { return c.load })
			if last.Size != c.want || !strings.Contains(last.Reason, c.reason) || reversals(sizes) > 0 {
				t.Errorf("went through %v to %+v, want %d for %q", slices.Compact(sizes), last, c.want, c.reason)
			}
		})
	}
}

func TestGrowsInASurgeButNotForASpike(t *testing.T) {
	for _, c := range []struct{ seconds, least, most int }{{2, 4, 4}, {15, 9, 12}} {
		sizes, _ := closedLoop(testSpec(4, 20), 4, 35, func(second int) demand {
			if second >= 20 && second < 20+c.seconds {
				return busy(5)
			}
			return busy(2)
		})
		if got := sizes[34]; got < c.least || got > c.most {
			t.Errorf("after %d s of load: %v, want %d to %d nodes", c.seconds, sizes, c.least, c.most)
		}
	}
}

func TestShrinksSlowly(t *testing.T) {
	sizes, _ := closedLoop(testSpec(2, 20), 16, 200, func(int) demand { return demand{} })
	if got := []int{sizes[59], sizes[61], sizes[120], sizes[123], sizes[199]}; !slices.Equal(got, []int{16, 8, 8, 4, 2}) {
		t.Errorf("got sizes %v", got)
	}
}

func TestNoisyDayTurnsOnce(t *testing.T) {
	testkit.Slow(t)
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		sizes, _ := closedLoop(testSpec(2, 200), 2, 2400, func(second int) demand {
			return busy((0.5 + 30*math.Pow(math.Sin(math.Pi*float64(min(second, 1800))/1800), 2)) * (0.85 + 0.3*random.Float64()))
		})
		if reversals(sizes) != 1 || slices.Max(sizes) < 50 || sizes[len(sizes)-1] > 3 {
			t.Fatalf("seed %d: went through %v", seed, slices.Compact(sizes))
		}
	}
}

func TestQueueingWithIdleCPUGrowsAndStays(t *testing.T) {
	sizes, last := closedLoop(testSpec(2, 20), 2, 600, func(int) demand { return demand{rate: 4 * nodeRate, cpuShare: 0.05} })
	if sizes[15] < 4 || last.Size > 6 || reversals(sizes) > 0 {
		t.Errorf("went through %v to %+v", slices.Compact(sizes), last)
	}
}

func TestHoldsWithoutCompleteSamples(t *testing.T) {
	for name, spoil := range map[string]func([]Sample) []Sample{
		"missing":   func(s []Sample) []Sample { return s[1:] },
		"twice":     func(s []Sample) []Sample { return append(s[1:], s[1]) },
		"empty":     func(s []Sample) []Sample { s[0].After = control.Report{}; return s },
		"replayed":  func(s []Sample) []Sample { s[0].Before = s[0].After; return s },
		"another's": func(s []Sample) []Sample { s[0].After = s[1].After; return s },
	} {
		for _, load := range []demand{{}, busy(9)} {
			var s Scaler
			var r Recommendation
			for second := range 300 {
				s, r = s.Next(time.Duration(second)*time.Second, testSpec(1, 20), 4, spoil(spreadOver(4, load)))
			}
			if r.Size != 4 || !strings.Contains(r.Reason, "waiting for a fresh sample") {
				t.Errorf("with a report %s: %+v", name, r)
			}
		}
	}
}

func TestGapRestartsTheWaitToShrink(t *testing.T) {
	var s Scaler
	var r Recommendation
	for _, second := range []int{0, 1, 2, 100, 101} {
		s, r = s.Next(time.Duration(second)*time.Second, testSpec(1, 20), 4, spreadOver(4, demand{}))
	}
	if r.Size != 4 {
		t.Errorf("shrank on five samples: %+v", r)
	}
}

// world is cells with steady rates, in ranges on nodes.
type world struct {
	nodes   int
	rates   map[keyspace.Hash]float64
	holders map[keyspace.Range]int
}

func newWorld(nodes, depth, cells int, rate func(cell int) float64) world {
	w := world{nodes, map[keyspace.Hash]float64{}, map[keyspace.Range]int{}}
	for i, r := range keyspace.Level(depth) {
		w.holders[r] = i % nodes
	}
	for cell := range cells {
		w.rates[keyspace.HashOf(fmt.Sprint(cell))] = rate(cell)
	}
	return w
}

func (w world) samples() []Sample {
	loads := map[keyspace.Range]control.RangeLoad{}
	for hash, rate := range w.rates {
		r, _, _ := keyspace.Lookup(w.holders, hash, keyspace.MaxDepth)
		loads[r] = control.RangeLoad{Cells: loads[r].Cells + 1, Requests: loads[r].Requests + uint64(rate*Window.Seconds())}
	}
	samples := make([]Sample, w.nodes)
	for i := range samples {
		samples[i] = sampleOf(fmt.Sprint(i), Window, demand{})
	}
	for r, node := range w.holders {
		load, after := loads[r], &samples[node].After
		load.Range = r
		after.Storage.Loads = append(after.Storage.Loads, load)
		after.Traffic.Requests += load.Requests
		after.Usage.CPU += time.Duration(load.Requests) * time.Second / nodeRate
	}
	return samples
}

func changesFor(spec fleet.Spec, samples []Sample) Changes {
	var loads []control.RangeLoad
	for _, s := range samples {
		loads = append(loads, s.After.Storage.Loads...)
	}
	splits := slices.Concat(SplitsForHeat(spec, samples), SplitsForSize(len(samples), loads, true))
	return Changes{Rebalance(spec.Autoscale, fleet.Limits{Disk: 1 << 30}, samples), slices.Compact(slices.Sorted(slices.Values(splits)))}
}

// settle applies splits and moves until there are none, and counts the moves.
func (w world) settle(t *testing.T, spec fleet.Spec) (moves int) {
	for range 200 {
		samples := w.samples()
		advised, shuffled := changesFor(spec, samples), w.samples()
		splits := advised.Splits
		if slices.Reverse(shuffled); !reflect.DeepEqual(advised, changesFor(spec, shuffled)) {
			t.Fatal("the order of samples changed the answer")
		}
		for _, r := range splits {
			w.holders[r.Halves()[0]], w.holders[r.Halves()[1]] = w.holders[r], w.holders[r]
			delete(w.holders, r)
		}
		if len(splits) > 0 {
			continue
		} else if len(advised.Moves) == 0 {
			return moves
		}
		for _, move := range advised.Moves {
			moves++
			for _, r := range move.Ranges {
				w.holders[r] = slices.IndexFunc(samples, func(s Sample) bool { return s.Node == move.To })
			}
		}
	}
	t.Fatal("the ranges never settled")
	return 0
}

func TestBalancedOrIdleFleetIsLeftAlone(t *testing.T) {
	even := newWorld(4, 8, 10_000, func(int) float64 { return 0.2 })
	idle := newWorld(4, 8, 100, func(cell int) float64 { return 10 / float64(1+cell*cell) })
	for _, w := range []world{even, idle} {
		if moves := w.settle(t, testSpec(4, 4)); moves > 0 || len(w.holders) != 256 {
			t.Errorf("%d moves, and %d ranges", moves, len(w.holders))
		}
	}
}

func TestHotCellGetsItsOwnRange(t *testing.T) {
	w := newWorld(4, 6, 5000, func(cell int) float64 {
		if cell == 0 {
			return 500
		}
		return 0.3
	})
	moves := w.settle(t, testSpec(4, 4))
	hot, _, _ := keyspace.Lookup(w.holders, keyspace.HashOf("0"), keyspace.MaxDepth)
	for hash := range w.rates {
		if hash != keyspace.HashOf("0") && hot.Contains(hash) {
			t.Errorf("the hot cell shares range %s", hot)
		}
	}
	for _, s := range w.samples() {
		if s.cpu() > 0.65 || moves > 3 {
			t.Errorf("after %d moves node %s uses %.2f of its CPU, and the mean is 0.5", moves, s.Node, s.cpu())
		}
	}
}

func TestOneRangeSplitsForManyNodes(t *testing.T) {
	w := newWorld(10, 0, 4000, func(int) float64 { return 1 })
	if moves := w.settle(t, testSpec(1, 10)); len(w.holders) != 256 || moves > 15 {
		t.Errorf("%d ranges after %d moves", len(w.holders), moves)
	}
	for _, s := range w.samples() {
		if s.cpu() > 0.4*tolerance {
			t.Errorf("node %s uses %.2f of its CPU, and the mean is 0.4", s.Node, s.cpu())
		}
	}
}

func TestLoneNodeSplitsOnlyForSize(t *testing.T) {
	for cells, want := range map[int]int{500: 1, 3000: 4} {
		w := newWorld(1, 0, cells, func(int) float64 { return 1 })
		if w.settle(t, testSpec(1, 1)); len(w.holders) != want {
			t.Errorf("%d cells ended in %d ranges, want %d", cells, len(w.holders), want)
		}
	}
}

func TestShrinksThatAreHeldBackDoNotPileUp(t *testing.T) {
	var s Scaler
	var last Recommendation
	for second := range 350 {
		nodes := 16
		if second >= 300 {
			nodes = 8
		}
		if s, last = s.Next(time.Duration(second)*time.Second, testSpec(1, 20), nodes, spreadOver(nodes, demand{})); last.Size < 8 {
			t.Fatalf("after %d s, %d nodes are to become %d", second, nodes, last.Size)
		}
	}
	if last.Size != 8 {
		t.Errorf("the size is to be %d", last.Size)
	}
}
