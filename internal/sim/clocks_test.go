package sim

import (
	"context"
	"testing"
	"time"

	"sluice.dev/sluice/internal/engine/patch"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// confide makes a text all that a cell has, and returns a true time at which it had that.
func (b *testbed) confide(n *node, cell, text string) cellops.Point {
	b.t.Helper()
	p := patch.Patch{Size: int64(len(text)), Extents: []patch.Extent{{Data: []byte(text)}}}
	b.call(func(ctx context.Context, _ *controllerProcess) error { return b.commitTo(ctx, n.engine, cell, p) })
	b.Run(3 * time.Second)
	then := cellops.Point{At: b.wall()}
	b.Run(3 * time.Second)
	return then
}

func TestWrongClocksNeitherMisleadAReadOfThePastNorDeleteIt(t *testing.T) {
	stepAll := func(b *testbed, by time.Duration) {
		b.storeAhead.Add(int64(by))
		b.leader().StepWall(by)
		b.holders()[0].StepWall(by)
	}
	for name, c := range map[string]struct {
		step func(*testbed, time.Duration)
		by   []time.Duration
	}{
		"a node's":     {func(b *testbed, by time.Duration) { b.holders()[0].StepWall(by) }, []time.Duration{5 * time.Minute, 10 * day, -10 * day}},
		"the leader's": {func(b *testbed, by time.Duration) { b.leader().StepWall(by) }, []time.Duration{10 * day, -10 * day}},
		"the store's":  {func(b *testbed, by time.Duration) { b.storeAhead.Add(int64(by)) }, []time.Duration{10 * day, -10 * day}},
		"all at once":  {stepAll, []time.Duration{-95 * time.Second}},
	} {
		for _, by := range c.by {
			t.Run(name+" by "+by.String(), func(t *testing.T) {
				scenario(t, 2, func(b *testbed) {
					b.serve(1, "")
					b.apply("history: 1h\nnodes: {min: 1, max: 1}\nrollout: {watch: 0s}")
					s := &script{simulation: b.simulation, t: t, client: b.Spawn("client", "client")}
					pasts := map[string]cellops.Point{"first": b.confide(b.holders()[0], "y", "first")}
					c.step(b, by)
					pasts["second"] = b.confide(b.holders()[0], "y", "second")
					c.step(b, -by)
					pasts["third"] = b.confide(b.holders()[0], "y", "third")

					// A new leader and a new node go on from the same clock.
					old := b.leader()
					c.step(b, by)
					old.Kill()
					b.startController("next", old.WallSteps())
					b.await("a leader", time.Minute, func() bool { return b.leader() != nil })
					b.nodesWrongBy = by
					b.deploy("good", fleet.Options{})
					b.awaitDone("notes", time.Minute)
					pasts["fourth"] = b.confide(b.holders()[0], "y", "fourth")
					s.writeMany(b.holders()[0], 100)
					b.confide(b.holders()[0], "y", "last")
					b.Run(6 * time.Minute)
					for want, then := range pasts {
						s.expectPast(b.holders()[0], "y", then, want)
					}
				})
			})
		}
	}
}

func TestTheHostsSetRightAFirstLeaderWhoseClockIsBehind(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.leader().Kill()
		b.remove(cluster.LeaderKey)
		first := b.startController("behind", -day)
		b.await("the right time", 10*time.Second, func() bool {
			told := first.Time()
			return told.Dispute == "" && told.At.Sub(b.wall()).Abs() < 2*time.Second
		})
	})
}

func TestTheClusterKeepsTimeThroughALeadersPauseBesideAClockThatIsBehind(t *testing.T) {
	for name, step := range map[string]func(*testbed){
		"the leader's": func(b *testbed) { b.leader().StepWall(-20 * time.Minute) },
		"the store's":  func(b *testbed) { b.storeAhead.Store(int64(-20 * time.Minute)) },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 2, func(b *testbed) {
				step(b)
				for _, pause := range []time.Duration{time.Second, time.Second, 7 * time.Second, 5 * time.Minute} {
					b.Run(2 * time.Second)
					for _, c := range b.controllers {
						c.Suspend(pause)
					}
					b.Run(pause + 2*time.Second)
					if told := b.leader().Time(); told.Dispute != "" || told.At.Sub(b.wall()).Abs() > 1500*time.Millisecond {
						t.Fatalf("after a pause of %v the leader says %+v at %v", pause, told, b.wall())
					}
				}
			})
		})
	}
}

func TestOneWrongClockEndsNoPreview(t *testing.T) {
	for name, step := range map[string]func(*testbed){
		"the leader's": func(b *testbed) { b.leader().StepWall(day) },
		"the store's":  func(b *testbed) { b.storeAhead.Store(int64(day)) },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 1, func(b *testbed) {
				b.apply("previews: {idle: 5s}")
				b.createPreview("pr", "p1", 3*time.Minute)
				lives := func() bool {
					f, err := b.leader().Fleet(pr)
					return err == nil && !f.Deleted
				}
				step(b)
				if b.Run(2 * time.Minute); !lives() {
					t.Fatal("the preview has ended early")
				}
				b.await("its end", 2*time.Minute, func() bool { return !lives() })
			})
		})
	}
}

func TestAPreviewSleepsWhileTheStoresClockIsBehind(t *testing.T) {
	scenario(t, 1, func(b *testbed) {
		b.tuning.ExpiryLag = time.Minute
		b.apply("history: 240s\npreviews: {idle: 5s}")
		b.createPreview("pr", "p1", time.Hour)
		b.awaitServing(pr, time.Second)
		n := b.liveNodes()[0]
		for _, text := range []string{"a deleted row", "what is left"} {
			p := patch.Patch{Size: int64(len(text)), Extents: []patch.Extent{{Data: []byte(text)}}}
			b.call(func(ctx context.Context, _ *controllerProcess) error { return b.commitTo(ctx, n.engine, "x", p) })
			b.Run(time.Second)
		}
		b.awaitSleep(pr)
		b.storeAhead.Store(int64(-13 * time.Hour))
		b.Run(6 * time.Minute)
		if b.awaitSleep(pr); len(b.mentions("a deleted row")) > 0 {
			t.Error("its history has not expired")
		}
	})
}
