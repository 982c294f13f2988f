package observe

import (
	"context"
	"slices"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/host"
	"sluice.dev/sluice/internal/protocol/lease"
)

func TestANodeThatWaitsForItsTasksDoesNotHangWhileStopping(t *testing.T) {
	o, n := &Fleet{}, &Node{}
	for o.Now = time.Second; o.Now < time.Hour; o.Now += time.Minute {
		o.Answered(n, control.ReportOrder{}, o.Now, &control.Report{Finishing: 1}, nil)
		if n.Retiring != o.Now || n.Finishing != time.Second {
			t.Fatalf("at %v, it counts as stopping since %v, and as finishing since %v", o.Now, n.Retiring, n.Finishing)
		}
	}
}

func TestOnlyNodesThatHaveJustReportedTasksAreVouchedFor(t *testing.T) {
	const now = time.Hour
	busy := &control.Report{Traffic: control.Traffic{OldestTask: time.Second}}
	o := &Fleet{}
	o.Now, o.Nodes = now, []*Node{
		{Report: busy, Asked: now},
		{Report: busy, Asked: now - time.Minute},
		{Report: busy, Asked: now, Exited: now},
		{Report: &control.Report{}, Asked: now},
		{Finishing: time.Second, Retiring: now},
		{Report: busy, Finishing: time.Second, Retiring: now - time.Minute},
	}
	names := []string{"a", "b", "c", "d", "e", "f", "unknown"}
	for i, n := range o.Nodes {
		n.Name = names[i]
	}
	holder := &Node{Report: &control.Report{TaskNodes: names}}
	if got := o.Asking(holder, control.Order{}).LiveTaskNodes; !slices.Equal(got, []string{"a", "e"}) {
		t.Errorf("got %q", got)
	}
}

func TestANodeThatWasGivenUpWhileItWaitedForItsTasksIsNotStoppedWhenItReturns(t *testing.T) {
	for finishing, stopped := range map[time.Duration]bool{0: true, time.Second: false} {
		o, listing := New(fleet.Fleet{}, Policy{}, time.Minute), []host.Process{{Node: lease.Node{Name: "a"}}}
		o.Listed("host", listing)
		n := o.Node("a")
		n.Finishing, n.Condemned = finishing, time.Minute
		o.Forget(n)
		if o.Listed("host", listing); o.Node("a").Gone() != stopped {
			t.Errorf("finishing since %v, it is gone: %t", finishing, !stopped)
		}
	}
}

func TestANodesTasksCountAsLostFromAHoldersWordUntilItAnswers(t *testing.T) {
	o := New(fleet.Fleet{}, Policy{}, time.Minute)
	o.Listed("host", []host.Process{{Node: lease.Node{Name: "holder"}}, {Node: lease.Node{Name: "retired"}}})
	retired, word := o.Node("retired"), &control.Report{DeadTaskNodes: []string{"retired", "unknown"}}
	word.Storage.RangesVersion = 1
	o.Answered(o.Node("holder"), control.ReportOrder{}, o.Now, word, nil)
	if o.Answered(retired, control.ReportOrder{}, o.Now, nil, context.DeadlineExceeded); !retired.TasksLost {
		t.Fatal("the holder's word is not kept")
	}
	if o.Answered(retired, control.ReportOrder{}, o.Now, &control.Report{Finishing: 1}, nil); retired.TasksLost {
		t.Error("the holder's word outlasts the node's answer")
	}
}
