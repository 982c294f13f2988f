package sim

import (
	"context"
	"slices"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/fleet"
)

// The hosts' last answers reach the leader only when it wakes. They must not pass for news.
func TestALeaderThatWakesDeposedAnswersNoOperator(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.serve(2, "")
		old := b.leader()
		old.Pause(10 * time.Second)
		b.await("new leader", 8*time.Second, func() bool { return b.leader() != nil })
		b.Cut(old.Host, b.store.Host, time.Minute) // It would soon learn the truth there.
		if b.RunUntil(15*time.Second, func() bool { _, leads := old.Leader(); return leads && !old.Paused() }) {
			t.Error("the deposed leader says that it leads")
		}
	})
}

func TestANewLeaderGivesAllTheEventsOrNone(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.serve(2, "")
		b.deploy("good", fleet.Options{})
		b.Run(5 * time.Second)
		b.leader().Kill()
		b.await("new leader", 5*time.Second, func() bool { return b.leader() != nil })
		b.Run(time.Second)
		b.store.Pause(5 * time.Second)
		b.call(func(ctx context.Context, c *controllerProcess) error {
			events, err := c.Events(ctx, "notes", 0)
			if err == nil && !slices.ContainsFunc(events, func(e fleet.Event) bool { return e.Kind == "step" }) {
				t.Errorf("the earlier leader's events are left out of %+v", events)
			}
			return nil
		})
	})
}
