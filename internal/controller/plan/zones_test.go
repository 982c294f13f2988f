package plan

import (
	"fmt"
	"testing"

	"sluice.dev/sluice/internal/controller/diagnose"
	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/controller/plan/place"
	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// zoned has a host in each of the zones. The first three run a node each.
func zoned(zones ...string) func() *scene {
	return func() *scene {
		s := steady(3, 4)
		s.Hosts = nil
		for i, zone := range zones {
			s.Hosts = append(s.Hosts, observe.Host{Name: fmt.Sprint("h", i), Zone: zone})
		}
		return s
	}
}

func TestNodesSpreadOverZones(t *testing.T) {
	calm := func(s *scene) { s.Settled, s.Disturbed = now-timing.Calm, now-timing.Calm }
	check(t, zoned("a", "a", "b", "a", "b", "c"), []row{
		{"a new node goes to the zone with the fewest", func(s *scene) { s.Record.Spec.Nodes = fleet.Nodes{Min: 4, Max: 4} }, "start r1 on h5", ""},
		{"a zone with two more than another gives one up", calm, "start r1 on h5", ""},
		{"a repair passes over a host that is about to fall silent", func(s *scene) {
			silence(s.node("a2"), timing.Suspect, false)
			s.Hosts[2].Silent, s.Hosts[5].Late = timing.HostSilent, true
		}, "start r1 on h4", ""},
	})
	check(t, zoned("a", "a", "b", "b"), []row{{"one more is no reason to move", calm, "", ""}})
	check(t, zoned("a", "a", "b"), []row{{"nor is a zone whose hosts are as full", func(s *scene) { calm(s); s.Hosts[2].Zone = "a" }, "", ""}})
}

func TestAZoneThatTheOthersCouldNotReplaceIsNamed(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*observe.Host)
		want   fleet.ZoneRisk
	}{
		"no limits":       {func(*observe.Host) {}, fleet.ZoneRisk{}},
		"room for two":    {func(h *observe.Host) { h.MaxNodes, h.Trusted = 3, 1 }, fleet.ZoneRisk{}},
		"room for one":    {func(h *observe.Host) { h.MaxNodes, h.Trusted = 2, 1 }, fleet.ZoneRisk{Zone: "a", Nodes: 1}},
		"short of memory": {func(h *observe.Host) { h.MemoryBytes, h.MemoryFree = 1<<30, 1<<20 }, fleet.ZoneRisk{Zone: "a", Nodes: 2}},
	} {
		s := zoned("a", "a", "b")()
		c.change(&s.Hosts[2])
		if got := place.ZoneAtRisk(diagnose.Of(&s.Fleet, 0)); got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}
