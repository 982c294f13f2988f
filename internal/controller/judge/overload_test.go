package judge

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/evidence"
)

// queue is a node of one core, as a fluid: work that it has no time for waits up to a second, and the rest is refused.
type queue struct {
	name    string
	release int
	// share is its part of the requests, and movedAt when it got them.
	share   float64
	movedAt time.Duration
	// retries are offered in the next slice.
	backlog, retries float64
	total            effort
}

// weather is what the world does to a fleet for a while. Each field multiplies something.
type weather struct {
	from, until          time.Duration
	traffic, cores, cost float64
	// node is the one that it is for, by its place in the fleet, or every.
	node int
}

// strainedFleet rolls a release out, one node after another.
type strainedFleet struct {
	*rand.Rand
	nodes []*queue
	// rate is the requests a second, and costs has the seconds that one takes on each release.
	rate  float64
	costs [3]float64
	// retried is the share of refused requests that come again.
	retried float64
	weather []weather
	now     time.Duration
	Case
}

func newStrainedFleet(random *rand.Rand, nodes int, busy float64) *strainedFleet {
	f := &strainedFleet{Rand: random, now: time.Second, Case: Case{Ready: true, Trial: NewTrial(newRelease, oldRelease)}}
	cost := (&world{Rand: random}).scaled(200e-6, 3e-3)
	f.costs, f.rate, f.New.All.Requests = [3]float64{oldRelease: cost, newRelease: cost}, busy*float64(nodes)/cost, 1000
	for i := range nodes {
		f.nodes = append(f.nodes, &queue{name: fmt.Sprint("old", i), release: oldRelease, share: (0.7 + 0.6*random.Float64()) / float64(nodes)})
	}
	return f
}

func (f *strainedFleet) pass() Finding {
	const idle, refusing, cold = 0.01, 0.1, 2 * time.Second
	f.now += slice
	for i, n := range f.nodes {
		span, cost := slice.Seconds(), f.costs[n.release]*(0.9+0.2*f.Float64())
		offered, capacity := f.rate*n.share*span*(0.8+0.4*f.Float64()), span*(1-idle)
		for _, w := range f.weather {
			if w.from <= f.now && f.now < w.until && (w.node == every || w.node == i) {
				offered, capacity, cost = offered*w.traffic, capacity*w.cores, cost*w.cost
			}
		}
		if n.release == newRelease && f.now-n.movedAt < cold {
			cost *= 2
		}
		offered += n.retries
		refused := max(n.backlog+offered-(capacity+capacity/span)/cost, 0)
		overhead := min(refused*refusing*f.costs[oldRelease], capacity/2)
		served := min(n.backlog+offered-refused, (capacity-overhead)/cost)
		n.backlog, n.retries = n.backlog+offered-refused-served, f.retried*refused
		n.total = n.total.plus(effort{span, idle*span + overhead + served*cost, n.backlog * span, served, refused, offered})
		f.Trial.Add(n.name, n.release, &control.Report{
			Uptime: seconds(n.total.span), Evidence: &evidence.Report{}, Traffic: control.Traffic{
				Requests: uint64(n.total.served), Users: evidence.Share{Of: uint64(n.total.served)}, Refused: uint64(n.total.refused),
				Arrived: uint64(n.total.arrived),
			},
			Usage: control.Usage{CPU: seconds(n.total.cpu), QueueTime: seconds(n.total.waited), Shed: uint64(n.total.refused)},
		}, f.now, limits)
	}
	return Judge(f.Case, limits)
}

// stand lets time pass, and longer while a verdict may be near. It returns any verdict.
func (f *strainedFleet) stand(span time.Duration) string {
	for began := f.now; ; {
		if found := f.pass(); found.Outcome == Bad || f.now-began >= span && !found.Urgent {
			return found.Verdict()
		}
	}
}

func (f *strainedFleet) move(i int) {
	old := f.nodes[i]
	f.Trial.Forget(old.name)
	f.nodes[i] = &queue{name: fmt.Sprint("new", i), release: newRelease, share: old.share, movedAt: f.now}
}

func (f *strainedFleet) rollOut() string {
	verdict := f.stand(15 * time.Second)
	for i := 0; i < len(f.nodes) && verdict == ""; i++ {
		f.move(i)
		verdict = f.stand(slice)
	}
	if verdict != "" {
		return verdict
	}
	return f.stand(timing.Aftercare)
}

// Each fleet meets three troubles, which may begin at any time from before the first step to the end of the aftercare.
func TestAnOverloadThatIsNotTheReleasesIsSeldomHeldAgainstIt(t *testing.T) {
	stopped, overloaded := 0, 0
	for seed := *firstSeed; seed < *firstSeed+uint64(*rollouts); seed++ {
		dice := &world{Rand: rand.New(rand.NewPCG(seed, 17))}
		f := newStrainedFleet(dice.Rand, 1+dice.IntN(12), dice.between(0.05, 1.2))
		for range 3 {
			w := weather{from: seconds(dice.between(0, 75)), traffic: 1, cores: 1, cost: 1, node: []int{every, dice.IntN(len(f.nodes))}[dice.IntN(2)]}
			w.until = w.from + seconds(dice.scaled(1, 120))
			switch dice.IntN(4) {
			case 0: // Far more requests come.
				w.traffic = dice.scaled(1.5, 30)
			case 1: // Other programs take the processor.
				w.cores = dice.between(0.05, 0.7)
			case 2: // A cell with costly requests becomes busy. If the fleet has one node, nothing can tell that from the release for long.
				w.node, w.cost = dice.IntN(len(f.nodes)), dice.scaled(1.5, 10)
				if len(f.nodes) <= 2 {
					w.until = min(w.until, w.from+5*time.Second)
				}
			case 3: // All requests become costlier, while the old release serves.
				w.node, w.cost, w.from = every, dice.scaled(1.5, 10), seconds(dice.between(0, 12))
				w.until = w.from + seconds(dice.scaled(1, 120))
			}
			f.weather = append(f.weather, w)
		}
		verdict := f.rollOut()
		if slices.ContainsFunc(f.nodes, func(n *queue) bool { return n.release == newRelease && n.total.refused > 0 }) {
			overloaded++
		}
		if verdict != "" {
			stopped++
			t.Logf("seed %d, %d nodes, at %s: %s\n%+v", seed, len(f.nodes), f.now, verdict, f.weather)
		}
	}
	t.Logf("%d of %d were stopped; %d refused requests", stopped, *rollouts, overloaded)
	if float64(stopped) > float64(*rollouts)*FalseAlarms || overloaded < *rollouts/2 {
		t.Fail()
	}
}

func TestAReleaseThatOverloadsItsNodesIsStopped(t *testing.T) {
	for seed := range uint64(200) {
		dice := &world{Rand: rand.New(rand.NewPCG(seed, 19))}
		busy, needs := dice.between(0.05, 0.5), dice.scaled(1.5, 10)
		f := newStrainedFleet(dice.Rand, 1+dice.IntN(12), busy)
		f.costs[newRelease] *= needs / busy
		if verdict := f.rollOut(); !strings.HasPrefix(verdict, "refusals: ") {
			t.Errorf("seed %d: %d nodes went from %.2f of their cores to needing %.2f, and the verdict is %q", seed, len(f.nodes), busy, needs, verdict)
		}
	}
}

func TestACostlierReleaseThatFitsIsNotStopped(t *testing.T) {
	f := newStrainedFleet(rand.New(rand.NewPCG(1, 1)), 4, 0.05)
	f.costs[newRelease] *= 10
	if verdict := f.rollOut(); verdict != "" {
		t.Error(verdict)
	}
}

func TestTheNextLeaderKnowsWhatACallCostTheOldRelease(t *testing.T) {
	f := newStrainedFleet(rand.New(rand.NewPCG(1, 1)), 2, 0.2)
	f.stand(5 * time.Second)
	f.move(0)
	f.move(1)
	saved := f.Trial.Baseline()
	f.Trial = NewTrial(newRelease, oldRelease)
	f.Trial.Inherit(saved)
	f.costs[newRelease] *= 10
	if verdict := f.stand(10 * time.Second); !strings.HasPrefix(verdict, "refusals: ") {
		t.Errorf("the verdict is %q", verdict)
	}
}

func TestAReleaseThatGivesItsNodesTooLittleIsStopped(t *testing.T) {
	for _, c := range []struct {
		name     string
		busy     float64
		squeezed bool
		stopped  bool
	}{
		{"lower limits", 0.5, true, true},
		{"a busy host", 0.5, false, false},
		{"lower limits, in a fleet that was overloaded already", 3, true, false},
	} {
		f := newStrainedFleet(rand.New(rand.NewPCG(1, 1)), 2, c.busy)
		f.Trial.Squeezed, f.weather = c.squeezed, []weather{{from: 17 * time.Second, until: time.Hour, traffic: 1, cores: 0.1, cost: 1, node: every}}
		if verdict := f.rollOut(); strings.HasPrefix(verdict, "refusals: ") != c.stopped {
			t.Errorf("%s: the verdict is %q", c.name, verdict)
		}
	}
}

// Calls also get slow on a node that is short of processor, and that may be proved first.
func TestSlowCallsOnAnOverloadedNodeAreBlamedOnTheOverload(t *testing.T) {
	for needs, want := range map[float64]string{10: "refusals: ", 1: "latency: "} {
		f := newStrainedFleet(rand.New(rand.NewPCG(1, 1)), 2, 0.3)
		f.costs[newRelease] *= needs
		f.stand(5 * time.Second)
		f.move(0)
		tallies, verdict := map[int]*evidence.Tally{oldRelease: evidence.NewTally(), newRelease: evidence.NewTally()}, ""
		for began := f.now; verdict == "" && f.now-began < 10*time.Second; verdict = f.pass().Verdict() {
			for release, took := range []time.Duration{oldRelease: time.Millisecond, newRelease: time.Second} {
				if tally, node := tallies[release], fmt.Sprint("timed", release); tally != nil {
					for cell := range 20 {
						tally.Add(&evidence.Call{Cell: fmt.Sprint(cell), Route: "write", Took: took, At: f.now})
					}
					f.Trial.Add(node, release, &control.Report{Evidence: new(tally.Report(f.Trial.Known(node), nil))}, f.now, limits)
				}
			}
		}
		if !strings.HasPrefix(verdict, want) || !strings.Contains(verdict, "latency: ") {
			t.Errorf("at %v times the cost, the verdict is %q", needs, verdict)
		}
	}
}
