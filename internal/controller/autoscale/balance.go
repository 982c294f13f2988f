package autoscale

import (
	"cmp"
	"fmt"
	"slices"

	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// Window is the least span of the samples for Rebalance.
const Window = timing.Load

const (
	// A node sheds ranges only if it is this much heavier than the mean, and weighs at least busyWeight.
	tolerance  = 1.25
	busyWeight = 0.6
	// A move must take at least this share of its source's weight.
	worthwhile = 0.1
)

// Move sends ranges from one node to another.
type Move struct {
	fleet.Transfer
	Reason string
}

// scales puts one weight on each range, so that a move for one resource is never undone for another. A node is meant to carry a weight of 1
// in processor time, and 1 in cells or bytes. These are the amounts that weigh so much.
type scales struct{ cpu, cells, bytes float64 }

// scalesFor takes the mean node's bytes for a full load if they exceed the disk. Otherwise cold data would outweigh any processor time.
func scalesFor(aim fleet.Autoscale, limits fleet.Limits, samples []Sample) scales {
	var bytes int64
	for _, s := range samples {
		bytes += s.After.Storage.StoredBytes
	}
	return scales{float64(aim.CPU), float64(aim.Cells), max(float64(bytes)/float64(len(samples)), float64(limits.Disk), 1)}
}

func (s scales) weigh(p part) float64 {
	return p.cpu/s.cpu + max(float64(p.Cells)/s.cells, float64(p.Bytes)/s.bytes)
}

// holder is a node on the scales.
type holder struct {
	node        string
	parts       []part // heaviest first
	cpu, weight float64
}

func (s scales) holder(sample Sample) holder {
	h := holder{node: sample.Node, parts: sample.parts(), cpu: sample.demand()}
	slices.SortStableFunc(h.parts, func(a, b part) int { return cmp.Compare(s.weigh(b), s.weigh(a)) })
	for _, p := range h.parts {
		h.weight += s.weigh(p)
	}
	return h
}

// Rebalance returns the moves that even out some nodes. No node is in two of them. Each taker stays
// lighter than its giver was, so under a steady load the moves come to an end.
func Rebalance(aim fleet.Autoscale, limits fleet.Limits, samples []Sample) (moves []Move) {
	samples = usable(samples, Window)
	if len(samples) < 2 {
		return nil
	}
	scales, holders := scalesFor(aim, limits, samples), make([]holder, len(samples))
	var mean, meanCPU float64
	for i, sample := range samples {
		holders[i] = scales.holder(sample)
		mean, meanCPU = mean+holders[i].weight/float64(len(samples)), meanCPU+holders[i].cpu/float64(len(samples))
	}
	slices.SortStableFunc(holders, func(a, b holder) int { return cmp.Compare(b.weight, a.weight) })
	// A node with one viral cell weighs little in cells and bytes, and must still be given nothing.
	ceiling := takersCeiling(aim, meanCPU)
	takers := slices.DeleteFunc(slices.Clone(holders), func(h holder) bool { return h.cpu >= ceiling || h.weight > mean })
	for _, giver := range holders {
		if giver.weight < max(tolerance*mean, busyWeight) || len(takers) == 0 || len(moves) == timing.ReliefNodes {
			break
		}
		taker := takers[len(takers)-1]
		move := Move{Transfer: fleet.Transfer{From: giver.node, To: taker.node}}
		amount, moved := min(giver.weight-mean, (giver.weight-taker.weight)/2), 0.0
		for _, p := range giver.parts {
			// Stopping a little short saves moving many ranges that weigh next to nothing.
			if weight := scales.weigh(p); weight > 0 && moved+weight <= amount && moved < 0.9*amount && taker.cpu+p.cpu <= max(ceiling, giver.cpu-p.cpu) {
				move.Ranges, moved = append(move.Ranges, p.Range), moved+weight
				giver.cpu, taker.cpu = giver.cpu-p.cpu, taker.cpu+p.cpu
			}
		}
		if moved >= worthwhile*giver.weight {
			move.Reason = fmt.Sprintf("%s carries %.1f times the mean load", giver.node, giver.weight/mean)
			moves, takers = append(moves, move), takers[:len(takers)-1]
		}
	}
	return moves
}

// takersCeiling is the share of its cores up to which a node may be given more to do.
func takersCeiling(aim fleet.Autoscale, meanCPU float64) float64 {
	return min(max(float64(aim.CPU), meanCPU), timing.Relieved)
}
