package plan

import (
	"sluice.dev/sluice/internal/controller/action"
	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// This file divides the store and the network among the nodes that take in cells.

func restoring(n *node) bool { return !n.Gone() && n.Said().Storage.Restoring > 0 }

// storeShare is control.Order's StoreRequests. A holder that is about to be replaced counts for its replacement.
func storeShare(f *diagnose.Fleet) int {
	takers := f.Nodes.Count(func(n *node) bool {
		return n.Holds() && n.State >= diagnose.Suspect || restoring(n)
	})
	if takers < 2 {
		return 0
	}
	return max(timing.RequestsPerNode*max(f.Record.Progress.Size, takers), timing.LeastRequests) / takers
}

// byteShare divides the byte budget among the nodes that are warming or copying over the network, or are about to.
// They all get the same, which also keeps each host to its own budget.
func byteShare(f *diagnose.Fleet, actions []action.Action) (bytesPerSecond int64, peerFactor int) {
	active := map[string]bool{}
	remote := func(n *node, from string) bool { return f.Node(from) == nil || f.Node(from).Host != n.Host }
	for _, n := range f.Nodes {
		lost := f.Node(n.For)
		takingOver := lost != nil && lost.Gone() && !n.Current() // It has yet to say that it restores.
		copying := n.Orders[action.Prepare].UnderWay && remote(n, n.For)
		if working := !n.Gone() && (takingOver || copying); working || restoring(n) {
			active[n.Name] = true
		}
	}
	recoveries := f.Nodes.Count((*node).BeingFenced)
	for _, a := range actions {
		if a.Kind == action.Recover {
			recoveries++
		}
		if a.Kind == action.Prepare && remote(f.Node(a.Node), a.Other) {
			active[a.Node] = true
		}
		for _, move := range a.Moves {
			active[move.To.Name] = true
		}
	}
	budget, peerFactor := f.Record.Spec.Rollout.ByteBudget(min(f.InService, f.Record.Progress.Size))
	if f.Restoring {
		budget -= RestoreBudget(f.Record)
	}
	if recoveries > 1 {
		budget /= timing.WarmingParts
	}
	ofHost := hostBytesPerSecond / mostOnOneHost(f, active)
	bytesPerSecond = max(min(budget/int64(max(len(active), 1)), ofHost), 1)
	return bytesPerSecond, min(peerFactor, int(ofHost/bytesPerSecond))
}

// hostBytesPerSecond is for all the nodes on one host together, whatever the store's budget. It leaves requests a fifth of a link of 10 Gbit/s.
const hostBytesPerSecond = 1e9

// mostOnOneHost returns how many of some nodes share a host at most, and at least one.
func mostOnOneHost(f *diagnose.Fleet, names map[string]bool) int64 {
	most, counts := int64(1), map[string]int64{}
	for name := range names {
		if n := f.Node(name); n != nil {
			counts[n.Host]++
			most = max(most, counts[n.Host])
		}
	}
	return most
}

// RestoreBudget is the part of the byte budget that goes to a restore. The rest is kept for repairs and rollouts.
func RestoreBudget(f fleet.Fleet) int64 {
	budget, _ := f.Spec.Rollout.ByteBudget(0)
	return budget / 2
}
