package observe

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/control"
)

func TestLooksAtLaggingLogsDoNotGrowWithTheFleet(t *testing.T) {
	var o Fleet
	o.Now = time.Minute
	answering, silent := &Node{}, &Node{SilentSince: o.Now - time.Second}
	for _, watched := range []int{1, 100, 4096} {
		if between := o.LookPause(answering, watched) / time.Duration(watched); between < timing.LookPerNode {
			t.Errorf("with %d nodes that lag, a log is looked at every %v", watched, between)
		}
		if pause := o.LookPause(silent, watched); pause > timing.LookSlow {
			t.Errorf("among %d, a silent node's log is looked at every %v", watched, pause)
		}
	}
}

func TestLooksAreHeldOnlyWhileMostLogsLagAndTheNodeAnswers(t *testing.T) {
	var o Fleet
	o.Now, o.Nodes = time.Minute, make([]*Node, 1000)
	report := &control.Report{}
	report.Storage.LogLag = timing.Lag
	lagging := &Node{Report: report}
	for name, c := range map[string]struct {
		node    *Node
		watched int
		since   time.Duration
		held    bool
	}{
		"all lag":              {lagging, 1000, 19 * time.Second, true},
		"its turn has come":    {lagging, 1000, 20 * time.Second, false},
		"a zone lags":          {lagging, 400, 0, false},
		"it has caught up":     {&Node{}, 1000, 0, false},
		"it has fallen silent": {&Node{Report: report, SilentSince: o.Now - time.Second}, 1000, 0, false},
	} {
		if o.LookHeld(c.node, c.watched, c.since) != c.held {
			t.Errorf("%s: want %t", name, c.held)
		}
	}
}
