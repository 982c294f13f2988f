package lane

import (
	"fmt"
	"maps"
	"slices"
	"testing"
)

func TestAReplacedHostIsNoStandbyForItsSuccessor(t *testing.T) {
	hosts := []Host{{Name: "old", Addr: "h:1", Unfit: true}, {Name: "new", Addr: "h:1"}}
	if chosen := Choose("fleet", "node", LeastNodes, hosts); !slices.Equal(chosen, []string{"h:1"}) {
		t.Errorf("got %v", chosen)
	}
}

func TestALargeFleetsRelaysAreSpreadOverTheZones(t *testing.T) {
	all, zoneOf := hosts(56), map[string]string{}
	for i := range all {
		all[i].Zone = fmt.Sprint("z", i%3)
		zoneOf[all[i].Addr] = all[i].Zone
	}
	for fleet := range 100 {
		relays, inZone := map[string]bool{}, map[string]int{}
		for node := range 40 {
			relays[Choose(fmt.Sprint(fleet), fmt.Sprint("n", node), 1000, all)[0]] = true
		}
		for addr := range relays {
			inZone[zoneOf[addr]]++
		}
		if !slices.Equal(slices.Sorted(maps.Values(inZone)), []int{1, 1, 2}) {
			t.Errorf("the relays of fleet %d are spread as %v", fleet, inZone)
		}
	}
}
