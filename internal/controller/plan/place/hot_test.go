package place

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
)

func drawHeat(t *rapid.T) HeatOf {
	heat := rapid.MapOf(rapid.SampledFrom(keyspace.Level(8)), rapid.IntRange(1, 16)).Draw(t, "heat")
	return func(r keyspace.Range) float64 { return float64(heat[r]) / 16 }
}

func TestSkimMakesNoNodeHotterThanTheHottestDonor(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		_, donors := drawNodes(t)
		heatOf, holder, heat := drawHeat(t), map[keyspace.Range]string{}, map[string]float64{}
		for _, n := range donors {
			for _, r := range n.Ranges {
				holder[r] = n.Name
			}
		}
		newcomer := func(name string) *node { return &node{Node: &observe.Node{Node: lease.Node{Name: name}}} }
		for _, transfer := range Skim(donors, heatOf, 1/float64(len(donors)+2), newcomer("x"), newcomer("y")) {
			for _, r := range transfer.Ranges {
				if holder[r] != transfer.From {
					t.Fatalf("%s gives %s, which %s has", transfer.From, r, holder[r])
				}
				holder[r], heat[transfer.To] = transfer.To, heat[transfer.To]+heatOf(r)
			}
		}
		if hottest := slices.MaxFunc(handsOf(heatOf, donors...), byHeat).heat; hottest > 0 && max(heat["x"], heat["y"]) >= hottest {
			t.Fatalf("the new nodes have %v, and the hottest donor had %v", heat, hottest)
		}
		for _, n := range donors {
			if !slices.ContainsFunc(n.Ranges, func(r keyspace.Range) bool { return holder[r] == n.Name }) {
				t.Fatalf("%s has nothing left", n.Name)
			}
		}
	})
}

func TestDisperseGivesEachRangeOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		held, takers := drawNodes(t)
		var given []keyspace.Range
		for _, transfer := range Disperse(&node{Node: &observe.Node{Ranges: held}}, takers, drawHeat(t)) {
			given = append(given, transfer.Ranges...)
		}
		if slices.Sort(given); !slices.Equal(given, held) {
			t.Fatalf("gave %v of %v", given, held)
		}
	})
}
