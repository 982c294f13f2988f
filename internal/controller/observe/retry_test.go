package observe

import (
	"testing"
	"time"

	"sluice.dev/sluice/internal/controller/timing"
	"sluice.dev/sluice/internal/protocol/fleet"
)

func TestFailedWorkIsRetriedOnceALaterReleaseHasEveryCell(t *testing.T) {
	o := &Fleet{}
	o.Now, o.Wall, o.Confined = time.Hour, time.Unix(1e9, 0), true
	o.Record.Releases = []fleet.Release{{Number: 1}, {Number: 2}}
	o.Record.Progress.Rollout.Release = 2
	expect := func(want int, when string) {
		t.Helper()
		if got := o.mayMendWork(); got != want {
			t.Errorf("%s: got release %d, want %d", when, got, want)
		}
	}
	o.noteFailedWork(nodeOf(1))
	expect(0, "in the rollout")
	o.Record.Progress.Rollout.Ended = o.Wall
	expect(2, "after it")
	o.Now += timing.Retried
	o.noteFailedWork(nodeOf(2))
	expect(0, "once only its own work has failed")
}

func nodeOf(release int) *Node {
	n := new(Node)
	n.Release = release
	return n
}
