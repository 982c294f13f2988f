package e2e

import (
	"context"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/bench/traffic"
	"sluice.dev/sluice/internal/store"
)

// The store takes each change and no event, and then the command and the leader die.
func TestAnOrderHasItsEventAlthoughItsLeaderDies(t *testing.T) {
	t.Parallel()
	l := testcluster.StartLab(t, testcluster.LabOptions{})
	c := l.Cluster
	c.ServeNotes(nodes)
	load := c.StartLoad(fleet, cells, traffic.Load{Rate: rate, Writes: 0.5, Keyed: 0.5, Seed: 1})
	c.Apply("name: notes\nnodes: 3\nrollout: {watch: 0s, stages: [{percent: 20, manual: true}]}")
	c.Run("deploy", fleet, testcluster.Notes(t, "v2"))
	script{c, t}.awaitReason("at 20% waits")

	heal := l.TroubleStore(store.Faults{Prefix: "meta/events/", Outage: true})
	killedWhen(c, func() { c.Await(fleet, rig.Status.Ready) }, "rollout", "promote", fleet)
	killedWhen(c, func() { time.Sleep(2 * time.Second) }, "drain", "host-3")
	killedWhen(c, func() { time.Sleep(2 * time.Second) }, "token", "create", "quiet", "--role", "admin")
	first, second := l.Leader()
	first.Kill()
	heal()
	l.AwaitHosts()

	check := func() {
		t.Helper()
		if events := c.Run("events", fleet); strings.Count(events, "root: rollout promote") != 1 || strings.Count(events, "root: deploy, which made release 2") != 1 {
			t.Errorf("the events do not tell of each order once:\n%s", events)
		}
		events := c.Run("events")
		if strings.Contains(c.Run("hosts"), "Drain") && !strings.Contains(events, "drain host-3") {
			t.Error("a host was drained with no event")
		}
		if strings.Contains(c.Run("token", "list"), "quiet") && !strings.Contains(events, "token create quiet") {
			t.Error("a token was made with no event")
		}
	}
	check()
	first.Start()
	second.Kill()
	check()
	if tally := load.Verify(); tally.Failed() > 0 {
		t.Errorf("requests failed: %+v", tally)
	}
}

// killedWhen runs a command until a condition holds, and then kills it, so that it cannot try again.
func killedWhen(c *testcluster.Cluster, holds func(), args ...string) {
	ctx, kill := context.WithTimeout(c.Context(), time.Minute)
	ended := make(chan struct{})
	go func() {
		_, _ = c.Rig.Run(ctx, args...) // It is killed, unless it has finished.
		close(ended)
	}()
	holds()
	kill()
	<-ended
}
