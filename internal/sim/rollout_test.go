package sim

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/controller/plan"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/testkit"
)

func (b *testbed) hostsOfRanges() (hosts []string) {
	for _, l := range b.leases() {
		// A split range counts once, by its first part.
		if keyspace.At(l.Range.First(), b.depth).First() == l.Range.First() {
			hosts = append(hosts, b.node(l.Holder.Name).Host)
		}
	}
	return hosts
}

// oneRange is the canary of a testbed's fleet: half of one of the 32 ranges that it begins with.
const oneRange = 1.0 / 64

// canary returns the holder that was started last.
func (b *testbed) canary() *node {
	holders := b.holders()
	return holders[len(holders)-1]
}

func (b *testbed) awaitShare(release int, share float64) {
	b.t.Helper()
	b.await("progress", 10*time.Second, func() bool { return b.shareOn(release) >= share })
}

func (b *testbed) expectShare(release int, want float64) {
	b.t.Helper()
	if got := b.shareOn(release); got != want {
		b.t.Fatalf("%v of the ranges are on release %d, want %v; the status is %+v", got, release, want, b.status("notes"))
	}
}

func TestRolloutMovesEachRangeOnce(t *testing.T) {
	for name, replace := range map[string]bool{"in place": false, "to other hosts": true} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 4, func(b *testbed) {
				b.serve(8, "")
				before := b.hostsOfRanges()
				b.deploy("good", fleet.Options{ReplaceHosts: replace})
				t.Logf("took %s", b.awaitDone("notes", 10*time.Second))
				if running := len(b.liveNodes()); running != 8 || len(b.nodes) != 16 {
					t.Errorf("%d nodes run, of %d that were started", running, len(b.nodes))
				}
				b.Run(time.Minute)
				b.expectShare(2, 1)
				b.expectEpochs(2)
				b.expectTidy(8)
				for i, host := range b.hostsOfRanges() {
					if (host != before[i]) != replace {
						t.Errorf("range %d went from %s to %s", i, before[i], host)
					}
				}
			})
		})
	}
}

var (
	largeNodes = flag.Int("nodes", 32, "the size of the fleet in TestLargeRollout")
	largeStep  = flag.Int("step", 1, "its step width")
)

func TestLargeRollout(t *testing.T) {
	testkit.Slow(t)
	nodes := *largeNodes
	scenario(t, nodes, func(b *testbed) {
		b.depth = keyspace.InitialDepth(nodes)
		b.apply(fmt.Sprintf("nodes: %d\nrollout: {watch: 0s, step: %d}", nodes, *largeStep))
		b.deploy("good", fleet.Options{})
		b.awaitDone("notes", time.Minute)
		b.set(func() { b.controllerCalls = 0 })
		b.deploy("good", fleet.Options{})
		took := b.awaitDone("notes", 10*time.Minute)
		b.expectEpochs(2)
		steps := b.status("notes").Rollout.Steps
		t.Logf("%d nodes and %d ranges took %d steps, %s of simulated time and %d store requests of controllers", nodes, 1<<b.depth, steps, took, b.controllerCalls)
		// The election and the roster make about eight requests a second, rollout or none.
		if most := steps + 10 + int(10*took.Seconds()); b.controllerCalls > most {
			t.Errorf("want at most %d requests", most)
		}
	})
}

func TestBadReleaseStopsAtTheCanary(t *testing.T) {
	for program, verdict := range map[string]string{
		"errors": "errors", "crash": "crashes", "hang": "hangs", "slow": "latency",
		"migration": "migrations", "unready": "never ready", "abort": "never ready",
	} {
		t.Run(program, func(t *testing.T) {
			scenario(t, 2, func(b *testbed) {
				b.set(func() { b.rate = 50 })
				b.serve(4, "")
				b.Run(time.Second)
				b.deploy(program, fleet.Options{})
				b.await("verdict", 20*time.Second, func() bool { return b.status("notes").Verdict != "" })
				b.leader().Kill()
				b.Run(20 * time.Second)
				if s := b.status("notes"); s.Phase != fleet.Paused || !strings.HasPrefix(s.Verdict, verdict) || b.shareOn(2) > 0.25 {
					t.Fatalf("%v of the ranges are on the release, and the status is %+v", b.shareOn(2), s)
				}
				if started := len(b.nodes); started > 25 {
					t.Errorf("%d nodes were started", started)
				}
				b.rollBack()
				b.awaitDone("notes", 10*time.Second)
				b.expectShare(3, 1)
				b.expectTidy(4)
			})
		})
	}
}

func TestAProgramThatCannotStartIsNotALackOfRoom(t *testing.T) {
	scenario(t, 1, func(b *testbed) {
		b.apply("")
		b.deploy("abort", fleet.Options{})
		for range 100 {
			if b.Run(100 * time.Millisecond); b.status("notes").Unplaced > 0 {
				t.Fatalf("the status is %+v", b.status("notes"))
			}
		}
	})
}

func TestHealthyReleasePasses(t *testing.T) {
	for name, c := range map[string]struct {
		program    string
		rate       float64
		killCanary bool
	}{
		"with no traffic":          {"good", 0, false},
		"with little traffic":      {"good", 0.5, false},
		"with cold caches":         {"cold", 50, false},
		"with its only node shot":  {"good", 50, true},
		"that hangs when retiring": {"clinging", 50, false},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 2, func(b *testbed) {
				b.set(func() { b.rate = c.rate })
				b.serve(4, "watch: 2s, surge: 1")
				for release := 2; release <= 3; release++ {
					b.deploy(c.program, fleet.Options{})
					b.awaitShare(release, oneRange)
					if b.Run(500 * time.Millisecond); c.killCanary {
						b.canary().kill()
					}
					b.await("end of the rollout", time.Minute, func() bool {
						if running := len(b.liveNodes()); running > 5 && !c.killCanary {
							t.Fatalf("%d nodes run, which is over the surge limit", running)
						}
						return b.status("notes").Done
					})
					b.expectShare(release, 1)
				}
			})
		})
	}
}

func TestTimeWithoutTheCanaryDoesNotCountAsWatching(t *testing.T) {
	for watch, canary := range map[string]float64{"0s": 0.25, "3s": oneRange} {
		t.Run(watch, func(t *testing.T) {
			scenario(t, 4, func(b *testbed) {
				b.set(func() { b.rate = 50 })
				b.serve(4, "watch: "+watch)
				b.Run(time.Second)
				b.deploy("hang", fleet.Options{})
				b.awaitShare(2, canary)
				b.Run(1500 * time.Millisecond)
				b.canary().on.destroy()
				b.awaitReason("is bad", 20*time.Second)
				b.expectShare(2, canary)
			})
		})
	}
}

func TestRollbackOnFailure(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.set(func() { b.rate = 50 })
		b.serve(4, "watch: 10s")
		b.deploy("crash", fleet.Options{RollbackOnFailure: true})
		b.await("rollback", 10*time.Second, func() bool { return b.status("notes").Release == 3 })
		b.awaitDone("notes", 10*time.Second)
		b.expectShare(3, 1)
	})
}

func TestCrashLoopDoesNotBlockItsFix(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.serve(4, "")
		b.deploy("crash", fleet.Options{})
		b.awaitDone("notes", 5*time.Second)
		b.set(func() { b.rate = 50 })
		b.Run(40 * time.Second)
		if started := len(b.nodes); started > 8+4*12 {
			t.Errorf("%d nodes were started", started)
		}
		b.deploy("good", fleet.Options{})
		b.awaitDone("notes", 10*time.Second)
		b.expectTidy(4)
	})
}

func TestAReleaseThatNoLongerStartsDoesNotBlockItsFix(t *testing.T) {
	for _, behaviour := range []string{"abort", "unready", "missing"} {
		t.Run(behaviour, func(t *testing.T) {
			scenario(t, 2, func(b *testbed) {
				b.serve(3, "")
				b.set(func() { b.spoil = map[string]string{"good": behaviour} })
				for _, n := range b.liveNodes() {
					n.kill()
				}
				b.Run(5 * time.Minute)
				b.deploy("mended", fleet.Options{})
				t.Logf("mended in %s", b.awaitDone("notes", time.Minute))
				b.expectShare(2, 1)
			})
		})
	}
}

func TestStagesPauseAndPardon(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.set(func() { b.rate = 50 })
		b.serve(8, "watch: 5s, rehearse: 0s, step: 2, stages: [{percent: 50, watch: 1s, manual: true}]")
		b.deploy("good", fleet.Options{})
		b.awaitReason(plan.WatchOver, 2*time.Second)
		b.update("notes", func(f fleet.Fleet) (fleet.Fleet, error) { f.Paused = true; return f, nil })
		b.Run(10 * time.Second)
		b.expectShare(2, oneRange)
		b.update("notes", func(f fleet.Fleet) (fleet.Fleet, error) { return f.Resume(false) })
		b.awaitReason(plan.Promoted, 5*time.Second)
		b.expectShare(2, 0.5)

		canary := b.holders()[4]
		b.set(func() { canary.program = "errors" })
		b.awaitReason("is bad", 10*time.Second)
		b.set(func() { canary.program = "good" })
		b.Run(time.Second)
		b.update("notes", func(f fleet.Fleet) (fleet.Fleet, error) { return f.Resume(true) })
		b.leader().Kill()
		b.awaitReason(plan.Promoted, 10*time.Second)
		b.update("notes", func(f fleet.Fleet) (fleet.Fleet, error) { return fleet.Order{Seen: f.Seen()}.Promote(f) })
		b.awaitDone("notes", 5*time.Second)
		b.expectEpochs(2)
	})
}

// Whatever comes at whichever moment of a rollout, the fleet ends whole and tidy.
func TestInterruptedRollout(t *testing.T) {
	testkit.Slow(t)
	for name, interrupt := range map[string]func(*testbed){
		"the leader dies":   func(b *testbed) { b.leader().Kill() },
		"the leader pauses": func(b *testbed) { b.leader().Pause(30 * time.Second) },
		"a rollback":        (*testbed).rollBack,
		"another deploy":    func(b *testbed) { b.deploy("good", fleet.Options{}) },
		"a new node dies":   func(b *testbed) { running := b.liveNodes(); running[len(running)-1].kill() },
		"an old node dies":  func(b *testbed) { b.liveNodes()[0].kill() },
		"a node pauses":     func(b *testbed) { b.liveNodes()[0].Pause(30 * time.Second) },
		"a host dies":       func(b *testbed) { b.hosts[0].destroy() },
	} {
		for delay := 20 * time.Millisecond; delay < 600*time.Millisecond; delay += 65 * time.Millisecond {
			t.Run(name+"/"+delay.String(), func(t *testing.T) {
				scenario(t, 3, func(b *testbed) {
					b.serve(4, "")
					b.deploy("good", fleet.Options{})
					b.Run(delay)
					interrupt(b)
					b.Run(100 * time.Millisecond)
					b.awaitDone("notes", 12*time.Second)
					b.expectShare(b.status("notes").Release, 1)
					if strings.HasPrefix(name, "the leader") {
						b.Run(35 * time.Second)
						b.expectEpochs(2)
					}
					b.expectTidy(4)
				})
			})
		}
	}
}

func TestUnknownHealthPauses(t *testing.T) {
	var frozen *control.Report
	for name, c := range map[string]struct {
		condition string
		tamper    func(*control.Report) error
	}{
		"missing": {plan.FreshEvidence, func(*control.Report) error { return errors.New("no report") }},
		"empty":   {plan.FreshEvidence, func(r *control.Report) error { *r = control.Report{}; return nil }},
		"replayed": {plan.FreshEvidence, func(r *control.Report) error {
			if frozen == nil {
				frozen = new(*r)
			}
			*r = *frozen
			return nil
		}},
		"restoring": {plan.NoCellsRestoring, func(r *control.Report) error { r.Storage.Restoring = 412; return nil }},
		"leases":    {plan.LogsKeepingUp, func(r *control.Report) error { r.Storage.LeaseLag = 3 * time.Second; return nil }},
		"lagging":   {plan.LogsKeepingUp, func(r *control.Report) error { r.Storage.LogLag = 2 * time.Second; return nil }},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 2, func(b *testbed) {
				b.serve(8, "")
				b.deploy("good", fleet.Options{})
				// The next step follows within milliseconds, so this looks after every event.
				if !b.RunUntil(10*time.Second, func() bool { return b.shareOn(2) >= 0.25 }) {
					t.Fatal("the rollout makes no progress")
				}
				bystander := b.holders()[5]
				b.set(func() {
					b.tamper = func(n *node, r *control.Report) error {
						if n != bystander {
							return nil
						}
						return c.tamper(r)
					}
				})
				b.Run(time.Second)
				share := b.shareOn(2)
				b.Run(5 * time.Second)
				b.expectShare(2, min(share, 0.375))
				s := b.status("notes")
				if !strings.HasPrefix(s.Reason, c.condition) || !strings.Contains(s.Reason, bystander.Name) || (s.Phase == fleet.Paused) != (c.condition != plan.NoCellsRestoring) {
					t.Errorf("the status is %s: %s", s.Phase, s.Reason)
				}
				b.set(func() { b.tamper = nil })
				b.awaitDone("notes", 5*time.Second)
				b.expectEpochs(2)
			})
		})
	}
}

func TestRolloutGoesRoundAHostThatStaysBroken(t *testing.T) {
	for name, others := range map[string][]string{"without the store": {"store"}, "without its peers": {"h0", "h1"}} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 3, func(b *testbed) {
				b.serve(3, "")
				for _, other := range others {
					b.Cut("h2", other, time.Hour)
				}
				b.deploy("good", fleet.Options{ReplaceHosts: true})
				b.await("release 2 on h0's and h1's cells", 2*time.Minute, func() bool { return b.shareOn(2) > 0.6 })
				b.t.Logf("ended after another %s", b.awaitDone("notes", 2*time.Minute))
			})
		})
	}
}

func TestEventsOutliveTheLeader(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.serve(2, "")
		b.deploy("good", fleet.Options{})
		b.Run(5 * time.Second)
		b.leader().Kill()
		if took := b.await("new leader", 5*time.Second, func() bool { return b.leader() != nil }); took < 2*time.Second {
			t.Errorf("the standby took over after only %s", took)
		}
		b.call(func(ctx context.Context, c *controllerProcess) error {
			events, err := c.Events(ctx, "notes", 0)
			if steps := slices.DeleteFunc(events, func(e fleet.Event) bool { return e.Kind != "step" }); len(steps) != 2 {
				t.Errorf("the steps are %+v", steps)
			}
			return err
		})
	})
}

func TestOperatorsAreAnsweredWhileTheStoreHangs(t *testing.T) {
	scenario(t, 2, func(b *testbed) {
		b.serve(2, "")
		b.store.Pause(time.Hour)
		b.Run(10 * time.Second)
		b.call(func(ctx context.Context, c *controllerProcess) error {
			events, err := c.Events(ctx, "notes", 0)
			processes, failure := c.Processes(ctx)
			status, _ := c.Status(ctx, "notes", 0)
			if reason := status.Reason; len(events) == 0 || len(processes) != 4 || !strings.Contains(reason, "the store does not answer") {
				t.Errorf("%d events, %d processes, and the reason %q", len(events), len(processes), reason)
			}
			return errors.Join(err, failure)
		})
	})
}
