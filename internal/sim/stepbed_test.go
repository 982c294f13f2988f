package sim

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/sim/world"
)

// serveMany is serve for a fleet with more nodes than the testbed has ranges. Each node gets at least one.
func (b *testbed) serveMany(nodes int, rollout string) {
	b.t.Helper()
	b.depth = max(b.depth, bits.Len(uint(nodes)))
	b.apply(fmt.Sprintf("nodes: {min: %d, max: %[1]d}\nrollout: {%s}", nodes, rollout))
	b.deploy("good", fleet.Options{})
	b.awaitEnd(time.Minute)
	b.Run(time.Second)
}

// distance adds to the round trip of every message that enters or leaves a host.
func (b *testbed) distance(host string, roundTrip time.Duration) {
	near := b.Fate
	b.Fate = func(m world.Message, random *rand.Rand) world.Fate {
		fate := near(m, random)
		if (m.From.Host == host) != (m.To.Host == host) {
			fate.There, fate.Back = fate.There+roundTrip/2, fate.Back+roundTrip/2
		}
		return fate
	}
}

// rollOut deploys a good release, and returns the trace of its rollout.
func (b *testbed) rollOut(limit time.Duration) fleet.Trace {
	b.t.Helper()
	b.deploy(fmt.Sprint("good", b.record().Newest().Number), fleet.Options{})
	b.awaitEnd(limit)
	return b.trace()
}

// awaitEnd is awaitDone by the record, which costs less than the status of a large fleet.
func (b *testbed) awaitEnd(limit time.Duration) {
	b.t.Helper()
	b.await("end of the rollout", limit, func() bool {
		f := b.record()
		return f.RolloutEnded()
	})
}

// trace returns the newest release's, as the store has it.
func (b *testbed) trace() fleet.Trace {
	b.t.Helper()
	f := b.record()
	trace, ok := f.Progress.Trace(f.Newest().Number)
	if !ok {
		b.t.Fatalf("release %d has no trace", f.Newest().Number)
	}
	return trace
}

// quietScenario is scenario without the controllers' log, which is long for many nodes.
func quietScenario(t *testing.T, hosts int, test func(*testbed)) {
	t.Helper()
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newSimulation(*firstSeed)
		defer s.End()
		newTestbed(t, s).run(hosts, test)
	})
}

// handoffs counts the orders for one that have been sent.
func (b *testbed) handoffs() (count int) {
	b.set(func() { count = b.sent["handoff"] })
	return count
}

// stepsAfterSilence pauses a node for a while, and counts the steps that begin meanwhile.
func (b *testbed) stepsAfterSilence(n *node, lasts time.Duration) int {
	before := b.handoffs()
	n.Pause(lasts)
	b.Run(lasts - time.Millisecond)
	return b.handoffs() - before
}
