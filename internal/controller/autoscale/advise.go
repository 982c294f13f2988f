package autoscale

import (
	"maps"
	"slices"
	"time"

	"sluice.dev/sluice/internal/controller/action"
	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// Advice is what the autoscaler recommends. Its zero value recommends nothing.
type Advice struct {
	Recommendation
	// Relief is for nodes that are overloaded, and Balance for the rest.
	Relief, Balance Changes
	// Heat is for the steps that add or remove a node.
	Heat Heat
}

// Changes are moves and splits of ranges.
type Changes struct {
	Moves  []Move
	Splits []keyspace.Range
}

// Advisor keeps the advice on one fleet up to date.
type Advisor struct {
	Advice
	scaler Scaler
	warmth warmth
	// hot has the ranges that were too busy when the calm nodes were last weighed.
	hot                []keyspace.Range
	sizedAt, weighedAt time.Duration
}

// Next returns the advisor once it has seen what is known now.
func (a Advisor) Next(d *diagnose.Fleet) Advisor {
	f := &d.Record
	if a.sizedAt < d.Settled {
		a.Relief, a.Balance, a.hot = Changes{}, Changes{}, nil
	}
	if f.Progress.Size == 0 || d.Sleeps || d.Now-a.sizedAt < timing.Sample {
		return a
	}
	serving := d.Nodes.Filter(func(n *node) bool { return n.Serving() && !n.Apart })
	found, nodes := samples(serving, func(n *node) (observe.Pair, bool) { return n.Usage, isRecent(d, n.Usage) }), len(serving)
	a.Heat = a.Heat.with(samples(serving, func(n *node) (observe.Pair, bool) { return newLoads(d, n) }), meanDemand(found)*float64(nodes))
	if a.sizedAt == 0 {
		// The size in the record stands until the load says otherwise, however many nodes happen to be up.
		found, nodes = nil, f.Progress.Size
	}
	a.scaler.Zone, a.scaler.Grace = largestZone(d.Fleet.Hosts), d.Newest.Config.Limits.Grace
	a.scaler.Most = mostNodes(d.Fleet.Hosts, found)
	found, a.scaler.Warming, a.warmth = a.warmth.discount(found, f.Spec.Autoscale, func(name string) bool { return d.Node(name) == nil })
	a.scaler, a.Recommendation = a.scaler.Next(d.Now, f.Spec, nodes, found)

	staying := serving.Filter(d.Staying)
	if a.sizedAt = d.Now; f.Progress.Rollout.Ended.IsZero() {
		a.Relief, a.Balance, a.hot = reliefWithinReleases(d, staying), Changes{}, nil
		return a
	}
	a.Relief = adviseRelief(d, staying)
	// Moves stand until they are made, so that their targets' copying is not wasted.
	if len(a.Balance.Moves) == 0 && d.Now-a.weighedAt >= Window || d.Now-a.weighedAt >= timing.CopyStale && !copying(d, a.Balance.Moves) {
		a.weigh(d, staying)
	}
	a.Balance.Splits = slices.Concat(a.hot, SplitsForSize(a.Size, counted(d, staying), d.Since(d.Settled) >= Window))
	return a
}

type node = diagnose.Node

func isRecent(d *diagnose.Fleet, p observe.Pair) bool { return d.Since(p.Asked) < timing.Evidence }

// newLoads returns the newest two reports with the loads of a node's ranges, and whether they have just come and show one set of ranges.
func newLoads(d *diagnose.Fleet, n *node) (observe.Pair, bool) {
	p := n.Loads
	if n.Spans(n.Strain.Costs) {
		p = n.Strain.Costs
	}
	return p, n.Spans(p) && isRecent(d, p)
}

// unmoved reports whether no range has moved to or from a node for some time. A move distorts a node's load while its caches fill.
func unmoved(d *diagnose.Fleet, n *node, calm time.Duration) bool {
	return d.Since(max(n.Strain.Moved, n.Born)) >= calm
}

// copying reports whether a target of the moves is copying files.
func copying(d *diagnose.Fleet, moves []Move) bool {
	return slices.ContainsFunc(moves, func(m Move) bool {
		to := d.Node(m.To)
		return to != nil && to.Orders[action.Prepare].UnderWay
	})
}

// adviseRelief waits until some node's overload has outlasted a burst. It then takes along those that were noticed a moment later, so that they move together.
func adviseRelief(d *diagnose.Fleet, nodes diagnose.Nodes) Changes {
	overloadedFor := func(n *node, least time.Duration) bool {
		// Safeguard: no relief for a burst.
		return d.Since(n.Strain.Began) >= least && unmoved(d, n, least)
	}
	if !nodes.Any(func(n *node) bool { return overloadedFor(n, timing.Burst) }) {
		return Changes{}
	}
	overloaded := samples(nodes, func(n *node) (observe.Pair, bool) {
		return n.Strain.Costs, overloadedFor(n, timing.Burst-timing.Sample) && n.Spans(n.Strain.Costs) && isRecent(d, n.Strain.Costs)
	})
	others := samples(nodes, func(n *node) (observe.Pair, bool) {
		return n.Usage, !n.Overloaded() && n.Spans(n.Usage) && isRecent(d, n.Usage)
	})
	return Changes{Relieve(d.Record.Spec.Autoscale, overloaded, others), SplitsForHeat(d.Record.Spec, overloaded)}
}

// reliefWithinReleases is adviseRelief for a rollout, in which cells stay on their release.
func reliefWithinReleases(d *diagnose.Fleet, nodes diagnose.Nodes) (all Changes) {
	byRelease := map[int]diagnose.Nodes{}
	for _, n := range nodes {
		byRelease[n.Release] = append(byRelease[n.Release], n)
	}
	for _, release := range slices.Sorted(maps.Keys(byRelease)) {
		one := adviseRelief(d, byRelease[release])
		all = Changes{append(all.Moves, one.Moves...), append(all.Splits, one.Splits...)}
	}
	return all
}

// weigh looks for moves among the nodes that have been calm, and for their hot ranges.
func (a *Advisor) weigh(d *diagnose.Fleet, nodes diagnose.Nodes) {
	calm := samples(nodes, func(n *node) (observe.Pair, bool) {
		return n.Loads, !n.Overloaded() && unmoved(d, n, timing.Calm) && n.Spans(n.Loads) && d.Since(n.Loads.Asked) < 2*Window
	})
	a.hot, a.Balance.Moves = SplitsForHeat(d.Record.Spec, calm), Rebalance(d.Record.Spec.Autoscale, d.Newest.Config.Limits, calm)
	if len(calm) > 0 {
		a.weighedAt = d.Now
	}
}

// counted returns the ranges of the nodes that have counted theirs since they last changed, and have not just had a move.
func counted(d *diagnose.Fleet, nodes diagnose.Nodes) (loads []control.RangeLoad) {
	for _, n := range nodes {
		if n.Census != nil && n.Census.Nonce > n.Changed && unmoved(d, n, Window) {
			loads = append(loads, n.Census.Storage.Loads...)
		}
	}
	return loads
}

// largestZone returns its share of the hosts in service, or zero if they are all in one. Silent ones count, or a lost
// zone would make the fleet grow on the hosts that are left. It counts as half at most: a few hosts could not make up for all the rest.
func largestZone(hosts []observe.Host) float64 {
	sizes, most, all := map[string]int{}, 0, 0
	for _, h := range hosts {
		if !h.Drained {
			sizes[h.Zone]++
			most, all = max(most, sizes[h.Zone]), all+1
		}
	}
	if len(sizes) < 2 {
		return 0
	}
	return min(float64(most)/float64(all), 0.5)
}

// samples returns a sample for each of the nodes that has a pair to give.
func samples(nodes diagnose.Nodes, pairOf func(*node) (observe.Pair, bool)) (found []Sample) {
	for _, n := range nodes {
		if p, ok := pairOf(n); ok && p.Before != nil {
			found = append(found, Sample{Node: n.Name, Before: *p.Before, After: *p.After})
		}
	}
	return found
}
