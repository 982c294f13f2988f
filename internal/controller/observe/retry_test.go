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

func TestFailedWorkIsRetriedWhileTheReleaseIsJudgedAndAfterAChangeOfLeader(t *testing.T) {
	wall := time.Unix(1e9, 0)
	deployed := fleet.Fleet{Releases: []fleet.Release{{Number: 1}, {Number: 2}}}
	deployed.Progress.Rollout.Release, deployed.Progress.Rollout.Ended = 2, wall
	for name, c := range map[string]struct {
		found       fleet.Fleet
		led, rolled time.Duration
		want        int
	}{
		"a leader since the rollout":     {found: deployed, want: 2},
		"a leader since just before it":  {found: fleet.Fleet{Releases: deployed.Releases[:1]}, led: time.Minute, want: 2},
		"a leader since long before it":  {found: fleet.Fleet{Releases: deployed.Releases[:1]}, led: timing.Retried},
		"a leader since the fleet began": {},
		"a rollout long before":          {found: deployed, rolled: timing.Retried},
	} {
		o := New(c.found, Policy{}, time.Hour)
		o.Record, o.Now, o.Wall = deployed, time.Hour+c.led, wall.Add(c.rolled)
		if got := o.mayMendWork(); got != c.want {
			t.Errorf("%s: got release %d, want %d", name, got, c.want)
		}
	}
}

func nodeOf(release int) *Node {
	n := new(Node)
	n.Release = release
	return n
}
