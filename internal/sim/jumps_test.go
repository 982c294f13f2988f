package sim

import (
	"context"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// jumpsAhead are the ways in which the cluster's clock comes to follow the store's and the leader's ten days ahead.
var jumpsAhead = map[string]func(*testbed){
	"under one leader": func(b *testbed) {
		b.storeAhead.Add(int64(10 * day))
		b.leader().StepWall(10 * day)
		b.Run(5 * time.Second)
	},
	"between two leaders": func(b *testbed) {
		b.storeAhead.Add(int64(10 * day))
		b.replaceLeader("ahead", 10*day)
	},
}

func (b *testbed) replaceLeader(name string, wrongBy time.Duration) {
	b.leader().Kill()
	b.startController(name, wrongBy)
	b.await("a leader", time.Minute, func() bool { return b.leader() != nil })
}

func TestAJumpOfTheClustersClockDeletesNoHistory(t *testing.T) {
	for name, jump := range jumpsAhead {
		t.Run(name, func(t *testing.T) {
			scenario(t, 2, func(b *testbed) {
				b.tuning.ExpiryLag = time.Minute
				b.serve(1, "")
				b.apply("history: 600s\nnodes: {min: 1, max: 1}\nrollout: {watch: 0s}")
				then := b.confide(b.holders()[0], "y", "a deleted row")
				b.confide(b.holders()[0], "y", "what is left")
				jump(b)
				b.Run(2 * time.Minute)

				// Neither the next leader nor the next node has seen the jump.
				b.replaceLeader("next", 10*day)
				b.deploy("good", fleet.Options{})
				b.awaitDone("notes", time.Minute)
				b.Run(3 * time.Minute)
				s := &script{simulation: b.simulation, t: t, client: b.Spawn("client", "client")}
				s.expectPast(b.holders()[0], "y", then, "a deleted row")
				b.call(func(_ context.Context, c *controllerProcess) error {
					restorer, err := c.Restorer("notes")
					if err != nil {
						return err
					}
					f, _ := restorer.Fleet.Record()
					return f.CheckPoint(then, c.Time().At)
				})
				if b.Run(10 * time.Minute); len(b.mentions("a deleted row")) > 0 {
					t.Error("the history has not expired once its time had really passed")
				}
			})
		})
	}
}

func TestAJumpOfTheClustersClockEndsNoPreview(t *testing.T) {
	for name, jump := range jumpsAhead {
		t.Run(name, func(t *testing.T) {
			scenario(t, 1, func(b *testbed) {
				b.apply("previews: {idle: 5s}")
				b.createPreview("pr", "p1", 3*time.Minute)
				b.awaitSleep(pr)
				lives := func() bool {
					f, err := b.leader().Fleet(pr)
					return err == nil && !f.Deleted
				}
				jump(b)
				b.replaceLeader("next", 10*day)
				if b.Run(2 * time.Minute); !lives() {
					t.Fatal("the preview has ended early")
				}
				b.await("its end", 2*time.Minute, func() bool { return !lives() })
			})
		})
	}
}

func TestThePresentIsNotInTheFutureJustAfterALeadersPause(t *testing.T) {
	scenario(t, 1, func(b *testbed) {
		b.serve(1, "")
		b.Run(5 * time.Second)
		f, leader := b.record(), b.leader()
		check := func(at time.Time) error {
			s := &script{simulation: b.simulation, t: t, client: b.Spawn("client", "client")}
			s.must(s.wait(background(func() error { return leader.AwaitTime(leader.Context(), at) })))
			return f.CheckPoint(cellops.Point{At: at}, leader.Time().At)
		}
		leader.Suspend(30 * time.Second)
		b.Run(30*time.Second + time.Millisecond)
		if !leader.Time().Unsure {
			t.Error("the leader does not say that it may have missed a pause")
		}
		if err := check(b.wall().Add(-2 * time.Second)); err != nil { // The cluster's time is exact only to about a second.
			t.Error(err)
		}
		if check(b.wall().Add(time.Minute)) == nil {
			t.Error("a time in the future is accepted")
		}
	})
}
