package observe

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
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
