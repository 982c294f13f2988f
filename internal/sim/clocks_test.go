package sim

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/controller/leader"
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

func (b *testbed) killControllers() {
	for _, c := range b.controllers {
		c.Kill()
	}
}

// expectRightTime waits for a leader.
func (b *testbed) expectRightTime() {
	b.t.Helper()
	b.await("a leader", 10*time.Second, func() bool { return b.leader() != nil })
	if told := b.leader().Time(); told.Dispute != "" || told.At.Sub(b.wall()).Abs() > 1500*time.Millisecond {
		b.t.Fatalf("the leader says %+v at %v", told, b.wall())
	}
}

func TestOneHostCarriesTheTimePastOneWrongClock(t *testing.T) {
	for _, away := range []time.Duration{4 * time.Second, 40 * time.Second, 100 * time.Second} {
		for _, wrong := range []time.Duration{-day, -90 * time.Second, -30 * time.Second, 30 * time.Second, day} {
			for whose, ahead := range map[string][2]time.Duration{"store": {wrong, 0}, "leader": {0, wrong}} {
				t.Run(fmt.Sprint(whose, " by ", wrong, " after ", away), func(t *testing.T) {
					scenario(t, 1, func(b *testbed) {
						b.Run(2 * time.Second)
						b.killControllers()
						b.storeAhead.Store(int64(ahead[0]))
						b.Run(away)
						b.startController("next", ahead[1])
						b.expectRightTime()
					})
				})
			}
		}
	}
}

func TestTwoClocksThatAgreeOutvoteAHostThatMissedAPause(t *testing.T) {
	scenario(t, 1, func(b *testbed) {
		b.Run(2 * time.Second)
		b.killControllers()
		b.hosts[0].Suspend(5 * time.Minute)
		b.Run(6 * time.Minute)
		b.startController("next", 0)
		b.expectRightTime()
	})
}

func TestAColdStartWithAWrongClockWaitsForItsCorrectionOrAWord(t *testing.T) {
	trust := func(b *testbed, controller string) error {
		s := &script{simulation: b.simulation, t: b.t, client: b.Spawn("operator", "operator")}
		return s.wait(background(func() error {
			return leader.TrustClock(b.t.Context(), record.Store{Bucket: b.root().Bucket, Clock: s.client}, controller, 3*time.Second)
		}))
	}
	for name, c := range map[string]struct {
		store, own time.Duration
		end        func(*testbed, *controllerProcess) error
	}{
		"its clock is set right":     {0, -day, func(_ *testbed, c *controllerProcess) error { c.StepWall(day); return nil }},
		"the store's is set right":   {10 * time.Second, 0, func(b *testbed, _ *controllerProcess) error { b.storeAhead.Store(0); return nil }},
		"the store's clock is named": {0, day, func(b *testbed, _ *controllerProcess) error { return trust(b, "") }},
		"its clock is named":         {-day, 0, func(b *testbed, c *controllerProcess) error { return trust(b, c.Name) }},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 2, func(b *testbed) {
				b.killControllers()
				b.remove(cluster.LeaderKey) // What the hosts carry is then the time of a clock that has been reset.
				b.storeAhead.Store(int64(c.store))
				waiting := b.startController("next", c.own)
				if err := trust(b, "another"); !errors.Is(err, leader.ErrNobodyWaits) {
					t.Errorf("a word for another controller: %v", err)
				}
				if b.Run(time.Minute); b.leader() != nil || !strings.Contains(waiting.UnknownTime(), "trust-clock --controller "+waiting.Name) {
					t.Fatalf("it leads, or does not say why not: %q", waiting.UnknownTime())
				}
				if err := c.end(b, waiting); err != nil {
					t.Fatal(err)
				}
				if b.expectRightTime(); waiting.UnknownTime() != "" {
					t.Error("it still calls the time unknown")
				}
			})
		})
	}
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
