package clock

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/testkit"
)

// The node hears the same as after a pause of an hour.
func TestK2_4TwoClocksThatStepWithNoLeaderMisdateCommits(t *testing.T) {
	var ahead time.Duration
	synctest.Test(t, func(t *testing.T) {
		machine := &stepping{origin: time.Now()}
		node := afterALeader(machine, 0)
		node.AskStoreBy(func(context.Context) (Span, error) { return dateAhead(time.Hour), nil })
		machine.step = time.Hour
		testkit.Must(0, node.CatchUp(t.Context()))
		ahead = node.Now().Sub(time.Now().Round(0))
	})
	testkit.KnownIssue(t, ahead > transit, "commits are dated %v ahead", ahead)
}

func TestK2_3AJumpOfTheStoresClockAndTheLeadersFiresNoTimerEarly(t *testing.T) {
	var early time.Duration
	synctest.Test(t, func(t *testing.T) {
		machine := &stepping{origin: time.Now()}
		leader := NewCalendar(machine, machine.wall, slog.New(slog.DiscardHandler))
		node := NewCalendar(machine, machine.wall, slog.New(slog.DiscardHandler))
		for _, machine.step = range []time.Duration{0, 0, day, day, day} {
			leader.Lead(dateAhead(machine.step))
			node.Follow(leader.Tell())
			time.Sleep(time.Second)
		}
		early = node.ForTimers().Sub(time.Now().Round(0))
	})
	testkit.KnownIssue(t, early > Tolerance, "a timer on the leader's host fires %v early", early)
}
