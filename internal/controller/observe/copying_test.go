package observe

import (
	"slices"
	"testing"

	"sluice.dev/sluice/internal/controller/action"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/host"
)

func TestARecoveryExcusesItsTakersHostWhileItLasts(t *testing.T) {
	o := newFleet()
	o.list("lost", 1, host.Process{Exited: true})
	taker := o.list("taker", 1, host.Process{})
	taker.Host = "busy"
	order := o.Begin(action.Action{Kind: action.Recover, Node: "lost", Other: "taker", Moves: []control.Move{{To: taker.Node}}})
	if got := o.CopyingHosts(); !slices.Equal(got, []string{"busy"}) {
		t.Errorf("%v are excused", got)
	}
	if o.End(order, nil); len(o.CopyingHosts()) > 0 {
		t.Errorf("after it, %v are excused", o.CopyingHosts())
	}
}

func TestARecoveryThatAnEarlierLeaderOrderedExcusesItsTakersHost(t *testing.T) {
	o := newFleet()
	taker := o.list("taker", 1, host.Process{})
	taker.Host, taker.Report = "busy", &control.Report{Storage: control.Storage{Abandoned: 1}}
	if got := o.CopyingHosts(); !slices.Equal(got, []string{"busy"}) {
		t.Errorf("%v are excused", got)
	}
}
