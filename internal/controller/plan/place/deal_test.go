package place

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

// drawNodes cuts a key space of 256 ranges into a loose part and some nodes' parts.
func drawNodes(t *rapid.T) (loose []keyspace.Range, nodes []*node) {
	cuts := rapid.SliceOfNDistinct(rapid.IntRange(1, 255), 1, 12, rapid.ID).Draw(t, "cuts")
	slices.Sort(cuts)
	ranges := keyspace.Level(8)
	for i, end := range append(cuts[1:], len(ranges)) {
		nodes = append(nodes, &node{Node: &observe.Node{Node: lease.Node{Name: fmt.Sprint(i)}}})
		nodes[i].Ranges, nodes[i].Share = ranges[cuts[i]:end], observe.ShareOf(ranges[cuts[i]:end])
	}
	return ranges[:cuts[0]], nodes
}

func TestDealGivesEachRangeOnceAndLevels(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		loose, nodes := drawNodes(t)
		var dealt []keyspace.Range
		counts := map[string]int{}
		for _, move := range Deal(loose, nodes) {
			dealt, counts[move.To.Name] = append(dealt, move.Ranges...), len(move.Ranges)
		}
		if !slices.Equal(dealt, loose) {
			t.Fatalf("dealt %v of %v", dealt, loose)
		}
		for _, taker := range nodes {
			for _, other := range nodes {
				if counts[taker.Name] > 0 && len(taker.Ranges)+counts[taker.Name] > len(other.Ranges)+counts[other.Name]+2 {
					t.Fatalf("%s was given ranges that %s should have had: %v", taker.Name, other.Name, counts)
				}
			}
		}
	})
}

func TestSkimEmptiesNoDonor(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		_, nodes := drawNodes(t)
		share := 1 / float64(rapid.IntRange(2, 64).Draw(t, "size"))
		var taken float64
		for _, transfer := range Skim(nodes, func(keyspace.Range) float64 { return 0 }, share, &node{Node: &observe.Node{}}) {
			donor := nodes[slices.IndexFunc(nodes, func(n *node) bool { return n.Name == transfer.From })]
			taken += observe.ShareOf(transfer.Ranges)
			if len(donor.Held(transfer.Ranges)) != len(transfer.Ranges) || len(transfer.Ranges) == len(donor.Ranges) {
				t.Fatalf("took %v of %v", transfer.Ranges, donor.Ranges)
			}
		}
		if taken > share+1.0/256 {
			t.Fatalf("took %v for a share of %v", taken, share)
		}
	})
}
