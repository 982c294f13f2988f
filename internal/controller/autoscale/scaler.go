package autoscale

import (
	"fmt"
	"math"
	"slices"
	"time"

	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/fleet"
)

const (
	// smoothing is the time constant of the average that evens out samples.
	smoothing = 2 * time.Second
	// growAfter is how long the fleet must have been too small.
	growAfter = 4 * time.Second
	// surgeAfter takes the place of growAfter once the average node is overloaded. The fleet then grows for the
	// load that it will have after surgeAhead, if that goes on rising as it has, but to at most timing.MostDemand times its size.
	surgeAfter, surgeAhead = 2 * time.Second, 4 * time.Second
	// longestGap between complete samples still counts as unbroken evidence.
	longestGap = 5 * time.Second
	// The fleet grows to fit growMargin times its load, and shrinks only as far as
	// fits shrinkMargin times its peak. The difference is what stops flapping.
	growMargin   = 1.1
	shrinkMargin = 1.25
	// queueMemory, in periods of ShrinkAfter, is how long a rate that caused queueing is avoided.
	queueMemory = 12
)

// Recommendation is a size for a fleet, and why.
type Recommendation struct {
	Size   int
	Reason string
}

// Scaler remembers what a fleet's load has been. The zero value knows nothing, and
// so will not shrink the fleet for a whole ShrinkAfter.
type Scaler struct {
	// Zone is the share of the fleet that one zone's loss would take, or zero.
	Zone float64
	// Grace is how long a task may go on after its cell has moved.
	Grace time.Duration
	// Most, unless zero, is the size for which the hosts have cores.
	Most int
	// Warming says that the samples leave out some nodes' warm-up, and so are no reason to shrink.
	Warming bool
	current Recommendation
	// nodes and load are as of the last complete samples.
	nodes     int
	sampledAt time.Duration
	load      load

	short, surging, queued, ample streak
	// peak is the largest size that the ample streak has needed.
	peak Recommendation
	// longTasks says that a task has outlasted Grace during the ample streak, and heldByTasks that a shrink is due and waits.
	longTasks, heldByTasks bool
	// A node last queued at queueRate requests a second. That matters until queueUntil.
	queueRate  float64
	queueUntil time.Duration
}

// streak times how long something has been true without a break.
type streak struct {
	on    bool
	since time.Duration
}

func (s *streak) extend(holds bool, now time.Duration) time.Duration {
	if !holds || !s.on {
		*s = streak{holds, now}
	}
	return now - s.since
}

// load is a whole fleet's. CPU, demand and memory are in whole nodes.
type load struct{ cpu, demand, memory, cells, rate float64 }

func loadOf(samples []Sample) load {
	var l load
	for _, s := range samples {
		l = load{l.cpu + s.cpu(), l.demand + s.demand(), l.memory + s.memory(), l.cells + float64(s.After.Storage.Cells), l.rate + s.requests()/s.interval().Seconds()}
	}
	return l
}

func (l load) towards(next load, elapsed time.Duration) load {
	share := 1 - math.Exp(-float64(elapsed)/float64(smoothing))
	mix := func(from, to float64) float64 { return from + share*(to-from) }
	return load{mix(l.cpu, next.cpu), mix(l.demand, next.demand), mix(l.memory, next.memory), next.cells, mix(l.rate, next.rate)}
}

func wholeNodes(nodes float64) int { return int(math.Ceil(min(nodes, math.MaxInt32) - 1e-9)) }

// need is the least size that carries margin times the load within the aims. Any
// size above one also has room for it with a node or a zone lost, at full stretch.
func (l load) need(aim fleet.Autoscale, margin, zone float64) Recommendation {
	need := Recommendation{1, "the load fits one node"}
	atLeast := func(nodes float64, reason string, args ...any) {
		if size := wholeNodes(nodes); size > need.Size {
			need = Recommendation{size, fmt.Sprintf(reason, args...)}
		}
	}
	atLeast(margin*l.cpu/float64(aim.CPU), "the fleet uses the CPU of %.1f nodes, and aims for %.0f%% of each", l.cpu, 100*float64(aim.CPU))
	atLeast(margin*l.memory/float64(aim.Memory), "the fleet uses the memory of %.1f nodes, and aims for %.0f%% of each", l.memory, 100*float64(aim.Memory))
	atLeast(margin*l.cells/float64(aim.Cells), "the fleet has %.0f cells, and aims for %d a node", l.cells, aim.Cells)
	if full := max(l.cpu, l.memory); need.Size > 1 {
		atLeast(margin*full+1, "the load fills %.1f nodes, and there must be room to lose one", full)
		atLeast(margin*full/(1-zone), "the load fills %.1f nodes, and there must be room to lose a zone", full)
	}
	return need
}

// Next takes a sample from each of the nodes that now serve, about once a second.
// Without one from every node, it holds to its last recommendation.
func (s Scaler) Next(now time.Duration, spec fleet.Spec, nodes int, samples []Sample) (Scaler, Recommendation) {
	if s.current.Size == 0 {
		s.current = Recommendation{nodes, "the load has not called for another size"}
	}
	s.current = bounded(s.current, spec.Nodes)
	samples = usable(samples, 0)
	ok := len(samples) >= max(nodes, 1)
	if !ok || spec.Nodes.Min == spec.Nodes.Max {
		return s, s.explained(spec.Nodes, ok)
	}
	latest := loadOf(samples)
	if s.nodes == 0 || now-s.sampledAt > longestGap {
		s.load, s.short, s.surging, s.queued, s.ample = latest, streak{}, streak{}, streak{}, streak{}
	}
	if s.nodes != nodes {
		s.queued = streak{}
	}
	s.load, s.nodes, s.sampledAt = s.load.towards(latest, now-s.sampledAt), nodes, now

	present := s.current.Size
	if surge := s.withinRoom(bounded(s.surge(now, spec.Autoscale, latest, samples), spec.Nodes), present, spec.Autoscale); surge.Size > s.current.Size {
		s.current, s.short, s.ample = surge, streak{}, streak{}
		return s, surge
	}
	s.growForLoad(now, spec.Autoscale, latest)
	queueing := s.growForQueues(now, spec.Autoscale, samples)
	s.current = s.withinRoom(bounded(s.current, spec.Nodes), present, spec.Autoscale)
	s.shrink(now, spec.Autoscale, queueing || s.Warming, oldestTask(samples))
	s.current = bounded(s.current, spec.Nodes)
	return s, s.explained(spec.Nodes, true)
}

func (s *Scaler) growForLoad(now time.Duration, aim fleet.Autoscale, latest load) {
	tooFew := func(l load) bool { return l.need(aim, 1, s.Zone).Size > s.current.Size }
	// The average bridges a dip, and the latest sample shows that this is not a spike's echo.
	if s.short.extend(tooFew(s.load), now) >= growAfter && tooFew(latest) {
		s.current, s.short = s.load.need(aim, growMargin, s.Zone), streak{}
	}
}

// surge returns the size that an overloaded fleet is about to need, or none. Such nodes cannot use more processor time, so that understates their load.
func (s *Scaler) surge(now time.Duration, aim fleet.Autoscale, latest load, samples []Sample) Recommendation {
	lasted := s.surging.extend(latest.need(aim, 1, s.Zone).Size > s.current.Size, now)
	if lasted < surgeAfter || latest.cpu < timing.Overloaded*float64(s.nodes) {
		return Recommendation{}
	}
	// The average is behind a steady rise by the time constant of its smoothing.
	expected := latest
	expected.cpu = latest.demand + max(latest.cpu-s.load.cpu, 0)*float64(surgeAhead)/float64(smoothing)
	need := expected.need(aim, growMargin, s.Zone)
	return Recommendation{min(need.Size, timing.MostDemand*s.nodes), "the nodes were overloaded, and by the trend " + need.Reason}
}

// growForQueues goes by the median node: one hot node calls for a move, not for more nodes.
func (s *Scaler) growForQueues(now time.Duration, aim fleet.Autoscale, samples []Sample) (queueing bool) {
	pressures := make([]float64, len(samples))
	for i, sample := range samples {
		pressures[i] = sample.pressure(aim.Queue)
	}
	slices.Sort(pressures)
	pressure := pressures[(len(pressures)-1)/2]
	// A queue does not say how much is missing, so see the last growth take effect first.
	if s.queued.extend(pressure > 1 && s.nodes >= s.current.Size, now) >= growAfter {
		s.current = Recommendation{wholeNodes(float64(s.nodes) * min(pressure, 1.5)), "requests were queueing on most nodes"}
		s.queueRate, s.queueUntil, s.queued = s.load.rate/float64(s.nodes), now+queueMemory*aim.ShrinkAfter, streak{}
	}
	return pressure > 1
}

func (s *Scaler) shrink(now time.Duration, aim fleet.Autoscale, queueing bool, oldestTask time.Duration) {
	asked := s.load
	asked.cpu = asked.demand // Relief needs room for what is being refused.
	// Safeguard: a shrink leaves more room than a growth asks for.
	need := asked.need(aim, shrinkMargin, s.Zone)
	if now < s.queueUntil && s.queueRate > 0 {
		if size := wholeNodes(shrinkMargin * s.load.rate / s.queueRate); size > need.Size {
			need = Recommendation{size, fmt.Sprintf("requests queued at %.0f a second for each node", s.queueRate)}
		}
	}
	if !s.ample.on || need.Size >= s.peak.Size {
		s.peak = need
	}
	// The next shrink is timed from when the last has been carried out, or several would pile up behind a rollout.
	ample := need.Size < s.current.Size && s.nodes <= s.current.Size && !queueing
	if need.Size == s.current.Size {
		s.current = need
	}
	s.longTasks = s.ample.on && s.longTasks || oldestTask > s.Grace
	overdue := s.ample.extend(ample, now) - aim.ShrinkAfter
	due := ample && overdue >= 0
	// Tasks that began after the shrink fell due do not hold it, or a stream of short ones would for ever.
	// They have the grace, unless the fleet has shown that its tasks need longer.
	s.heldByTasks = due && oldestTask > 0 && (oldestTask >= overdue || s.longTasks)
	if !due || s.heldByTasks {
		return
	}
	if half := (s.current.Size + 1) / 2; s.peak.Size < half {
		s.peak = Recommendation{half, "shrinking by half at a time: " + s.peak.Reason}
	}
	if s.peak.Size < s.current.Size {
		s.current = s.peak
	}
	s.ample = streak{}
}

func bounded(r Recommendation, limits fleet.Nodes) Recommendation {
	switch {
	case r.Size > limits.Max:
		return Recommendation{limits.Max, "held at nodes.max: " + r.Reason}
	case r.Size < limits.Min:
		return Recommendation{limits.Min, "held at nodes.min"}
	}
	return r
}

func (s Scaler) explained(limits fleet.Nodes, sampled bool) Recommendation {
	r := s.current
	switch {
	case limits.Min == limits.Max:
		r.Reason = "nodes.min equals nodes.max"
	case !sampled:
		r.Reason += "; waiting for a fresh sample from every node"
	case s.heldByTasks && r.Size > limits.Min:
		r.Reason = "shrinks once running tasks have ended: " + s.peak.Reason
	case s.ample.on && r.Size > limits.Min:
		r.Reason = fmt.Sprintf("shrinks once fewer nodes have been enough for autoscale.shrinkAfter: %s", s.peak.Reason)
	case s.ample.on:
		r.Reason = "held at nodes.min"
	}
	return r
}
