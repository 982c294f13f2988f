package routes

import (
	"testing"

	"sluice.dev/sluice/internal/protocol/fleet"
)

func TestAnOlderGatewayServesNoFleetWithAFrontDoor(t *testing.T) {
	leader := NewPublisher()
	for range 2 {
		leader.SetFleet(Fleet{Name: "plain", ID: "1"})
		leader.SetFleet(Fleet{Name: "site", ID: "2", FrontDoor: &fleet.FrontDoor{Assets: "a"}})
	}
	for _, knows := range []bool{false, true} {
		delta, err := leader.watch(t.Context(), watchOrder{FrontDoors: knows})
		if err != nil || len(delta.Fleets) != 2 || delta.Version.Changes != 2 {
			t.Fatalf("got %+v, %v", delta, err)
		}
		for _, changed := range delta.Fleets {
			if f := changed.Fleet; (f.Unavailable != "") != (f.Name == "site" && !knows) {
				t.Errorf("a gateway that knows front doors (%t) is told %+v", knows, f)
			}
		}
	}
}
