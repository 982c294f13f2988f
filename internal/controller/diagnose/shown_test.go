package diagnose

import (
	"testing"

	"sluice.dev/sluice/internal/controller/observe"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

// A new leader knows from the leases of a holder that may have died while nobody led.
func TestAHolderIsNotCalledWellUntilItHasBeenHeard(t *testing.T) {
	holder := &observe.Node{Ranges: []keyspace.Range{keyspace.Root}}
	holder.Name = "n1"
	d := &Fleet{Fleet: &observe.Fleet{Surveyed: true}, Holders: []*Node{{Node: holder}}}
	d.Record.Releases = []fleet.Release{{Number: 1}}
	if health, _ := d.Health(); health != fleet.HealthUnknown || d.Shown(holder) != fleet.NodeSuspect {
		t.Errorf("unheard, it is %s, and the fleet %s", d.Shown(holder), health)
	}
	holder.Report = &control.Report{}
	if health, _ := d.Health(); health != fleet.Healthy || d.Shown(holder) != fleet.NodeServing {
		t.Errorf("heard, it is %s, and the fleet %s", d.Shown(holder), health)
	}
}

func TestAFleetWhoseTimersWaitForABackupIsNotHealthy(t *testing.T) {
	holder := &observe.Node{Ranges: []keyspace.Range{keyspace.Root}, Report: &control.Report{}}
	d := &Fleet{Fleet: &observe.Fleet{Surveyed: true}, Holders: []*Node{{Node: holder}}}
	d.Record.Releases, d.Record.Loading = []fleet.Release{{Number: 1}}, &fleet.Load{Backup: "b1"}
	if health, problems := d.Health(); health != fleet.Degraded || len(problems) != 1 {
		t.Errorf("it is %s, with the problems %q", health, problems)
	}
}
