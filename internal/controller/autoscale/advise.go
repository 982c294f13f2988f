package autoscale

import (
	"time"

	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// Advice is what the autoscaler recommends. Its zero value recommends nothing.
type Advice struct {
	Recommendation
	Move   Move
	Splits []keyspace.Range
}

// Advisor keeps the advice on one fleet up to date.
type Advisor struct {
	Advice
	scaler             Scaler
	sizedAt, weighedAt time.Duration
}

// Next returns the advisor once it has seen what is known now.
func (a Advisor) Next(o *observe.Fleet) Advisor {
	f := &o.Record
	if a.weighedAt < o.Settled {
		a.Move, a.Splits = Move{}, nil
	}
	if f.Progress.Size == 0 || o.Sleeps || o.Now-a.sizedAt < timing.Sample {
		return a
	}
	found, serving := samples(o, func(n *observe.Node) (observe.Pair, bool) { return n.Usage, o.Since(n.Usage.Asked) < timing.Evidence })
	if a.sizedAt == 0 {
		// The size in the record stands until the load says otherwise, however many nodes happen to be up.
		found, serving = nil, f.Progress.Size
	}
	a.scaler.Zone, a.scaler.Grace = largestZone(o.Hosts), f.Newest().Config.Limits.Grace
	a.scaler, a.Recommendation = a.scaler.Next(o.Now, f.Spec, serving, found)

	// A move stands until it is made, so that its target's copying is not wasted.
	if a.sizedAt = o.Now; a.Move.From != "" || o.Now-a.weighedAt < Window {
		return a
	}
	found, serving = samples(o, func(n *observe.Node) (observe.Pair, bool) {
		return n.Loads, n.Loads.Before != nil && n.Loads.Before.Nonce > n.Changed && o.Since(n.Loads.Asked) < 2*Window
	})
	if len(found) < serving {
		return a
	}
	if a.weighedAt, a.Splits = o.Now, Splits(f.Spec, serving, a.Size, found); len(a.Splits) == 0 {
		a.Move, _ = Rebalance(f.Spec, f.Newest().Config.Limits, serving, found)
	}
	return a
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

// samples returns a sample for each serving node that has a usable pair, and the number of serving nodes.
func samples(o *observe.Fleet, usable func(*observe.Node) (observe.Pair, bool)) (found []Sample, serving int) {
	for _, n := range o.Nodes {
		if !n.Serving() {
			continue
		}
		serving++
		if p, ok := usable(n); ok && p.Before != nil {
			found = append(found, Sample{Node: n.Name, Before: *p.Before, After: *p.After})
		}
	}
	return found, serving
}
