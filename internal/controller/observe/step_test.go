package observe

import (
	"fmt"
	"testing"

	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/protocol/keyspace"
)

func TestLagIsAFloodOnlyIfWritesCauseIt(t *testing.T) {
	for _, written := range []bool{false, true} {
		o := newFleet()
		o.answer(o.list("a", 1, host.Process{}), 0, control.Report{Storage: control.Storage{
			LogLag: timing.Lag, FallenBehind: written, Ranges: []control.Held{{Range: keyspace.Root, Epoch: 1}},
		}})
		if o.Lagged[1] == 0 || (o.Flooded[1] != 0) != written || !o.Step.Troubled {
			t.Errorf("with writes %t, the release lagged at %s and flooded at %s, and the step is %+v", written, o.Lagged[1], o.Flooded[1], o.Step)
		}
	}
}

func TestOnlyALargeFleetsNewsWaitsForMoreAndNeverTheEndOfAStep(t *testing.T) {
	o := newFleet()
	grow := func(size int) {
		for i := len(o.Nodes); i < size; i++ {
			o.answer(o.list(fmt.Sprint("a", i), 1, host.Process{}), 0, control.Report{Storage: control.Storage{
				Ranges: []control.Held{{Range: keyspace.Level(7)[i], Epoch: 1}},
			}})
		}
		o.Survey(nil, true)
	}
	if grow(timing.PlanNodes); o.Batching() > 0 {
		t.Errorf("a small fleet waits %s", o.Batching())
	}
	if grow(timing.PlanNodes + 20); o.Batching() != 20*timing.PlanPerNode {
		t.Errorf("a larger one waits %s", o.Batching())
	}
	if o.raiseBarrier(false, true); o.Batching() > 0 {
		t.Error("the end of a step waits")
	}
	o.Survey(nil, true)
	for _, n := range o.Nodes {
		if o.Batching() <= 0 {
			t.Fatalf("a plan is made before %s has answered", n.Name)
		}
		o.answer(n, 0, *n.Report)
	}
	if o.Batching() > 0 {
		t.Error("the last answer waits")
	}
}
