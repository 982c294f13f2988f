package sim

import (
	"context"
	"slices"
	"testing"
	"time"

	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
)

func TestEveryCellChangesItsHostWhateverElseChanges(t *testing.T) {
	const policy = "\nrollout: {watch: 2s, rehearse: 0s}"
	for name, file := range map[string]string{"growth": "nodes: 7" + policy, "a setting": "nodes: 4\nenv: {COLOUR: blue}" + policy} {
		t.Run(name, func(t *testing.T) {
			quietScenario(t, 3, func(b *testbed) {
				b.depth = 8 // No range is split.
				b.serveMany(4, "watch: 2s, rehearse: 0s")
				before := warmFleet{testbed: b}.hostsOfRanges()
				b.deploy("good2", fleet.Options{ReplaceHosts: true})
				b.await("the canary", time.Minute, func() bool { return b.shareOn(2) > 0 })
				b.apply(file)
				b.awaitEnd(time.Minute)
				for span, host := range (warmFleet{testbed: b}).hostsOfRanges() {
					if before[span] == host {
						t.Errorf("range %s is still on %s", span, host)
					}
				}
			})
		})
	}
}

func TestANewLeaderDrainsAHostThatItHasNotHeardFrom(t *testing.T) {
	quietScenario(t, 3, func(b *testbed) {
		b.serveMany(3, "watch: 0s")
		there := func(n *node) bool { return n.Host == "h0" }
		b.host("h0").Pause(10 * time.Minute)
		b.leader().Kill()
		b.Run(15 * time.Second)
		b.call(func(ctx context.Context, c *controllerProcess) error { return c.Drain(ctx, "h0", true) })
		if hosts, err := b.leader().Hosts(); err != nil || hosts[0].Nodes == 0 {
			t.Errorf("a node serves on h0, and the hosts are %+v (%v)", hosts, err)
		}
		b.await("an empty host", time.Minute, func() bool { return !slices.ContainsFunc(b.holders(), there) })
		b.await("the word that it is", time.Minute, func() bool {
			hosts, err := b.leader().Hosts()
			return err == nil && hosts[0].Nodes == 0
		})
	})
}

// After a restart the leader reaches a supervisor at its old address, and only then reads its new record.
func TestAHostsNewRecordEndsNoStartThere(t *testing.T) {
	quietScenario(t, 3, func(b *testbed) {
		b.serveMany(3, "watch: 0s")
		lost := b.holders()[0]
		home := lost.on
		home.edit(func() { home.programs, b.pace.fetch = nil, 1300*time.Millisecond })
		lost.kill()
		b.Run(50 * time.Millisecond)
		if err := cluster.Announce(context.Background(), b.root(), cluster.HostsPrefix, cluster.Member{Name: home.Name, Addr: home.Name, Host: home.Name, PID: 2}); err != nil {
			t.Fatal(err)
		}
		b.Run(3 * time.Second)
		var starts int
		b.set(func() { starts = b.sent["start"] })
		if atHome := slices.ContainsFunc(b.holders(), func(n *node) bool { return n.on == home }); !atHome || starts != 4 {
			t.Errorf("the replacement took %d starts, and that it is on %s is %t", starts-3, home.Name, atHome)
		}
	})
}
