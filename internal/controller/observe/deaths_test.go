package observe

import (
	"slices"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/protocol/lease"
)

func TestNodesWithRunsHearOfDeathsAndOfNoRetirement(t *testing.T) {
	o := New(fleet.Fleet{}, Policy{}, time.Minute)
	o.Now = time.Minute
	var listing []host.Process
	for _, name := range []string{"crashed", "killed in its grace", "retired", "holder"} {
		listing = append(listing, host.Process{Node: lease.Node{Name: name}})
	}
	o.Listed("host", listing)
	o.Node("killed in its grace").Retiring, o.Node("retired").Retiring = o.Now, o.Now
	listing[0].Exited, listing[1].Exited, listing[1].Killed, listing[2].Exited = true, true, true, true
	o.Listed("host", listing)
	holder := o.Node("holder")
	expect := func(want ...string) {
		t.Helper()
		if got := o.Asking(holder, control.Order{}).DeadNodes; !slices.Equal(got, want) {
			t.Errorf("it hears of %q, want %q", got, want)
		}
	}
	expect()
	holder.Report = &control.Report{Schema: control.Schema{Runs: true}}
	expect("crashed", "killed in its grace")
	o.Now += deathTold
	expect()
}
