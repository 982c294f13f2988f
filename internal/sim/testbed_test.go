package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine/owner"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/sim/world"
)

// testbed is a simulated cluster on a steady network, for one test to drive.
type testbed struct {
	*controlled
	t *testing.T

	// The simulation's mu guards these.
	storeCalls      map[string]int // by key
	sent            map[string]int // by verb
	controllerCalls int
}

// scenario runs a test on a new cluster that has a leader and a standby.
func scenario(t *testing.T, hosts int, test func(*testbed)) {
	t.Helper()
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newSimulation(1)
		defer s.End()
		s.controllerLog = s.timedLog(t.Output())
		newTestbed(t, s).run(hosts, test)
	})
}

func newTestbed(t *testing.T, s *simulation) *testbed {
	s.tuning, s.pace = owner.DefaultTuning(1<<30, 1<<30), pace{start: 50 * time.Millisecond, exit: 10 * time.Millisecond}
	// Few ranges keep the tests quick.
	b := &testbed{controlled: newControlled(s, 5), t: t, storeCalls: map[string]int{}, sent: map[string]int{}}
	b.Fate = func(m world.Message, _ *rand.Rand) world.Fate {
		b.mu.Lock()
		defer b.mu.Unlock()
		if b.sent[m.Verb]++; m.To != b.store {
			return world.Fate{There: time.Millisecond, Back: time.Millisecond}
		}
		b.storeCalls[m.Subject]++
		if strings.HasPrefix(m.From.Name, "c") {
			b.controllerCalls++
		}
		return world.Fate{There: 10 * time.Millisecond, Back: 10 * time.Millisecond}
	}
	return b
}

func (b *testbed) run(hosts int, test func(*testbed)) {
	b.t.Helper()
	for range hosts {
		b.addHost()
	}
	b.addController()
	b.addController()
	b.await("a leader", 5*time.Second, func() bool { return b.leader() != nil })
	test(b)
	if err := b.oracle.err(); err != nil {
		b.t.Error(err)
	}
}

func (b *testbed) addController() { b.startController(fmt.Sprint("c", len(b.controllers)), 0) }

func (b *testbed) leader() *controllerProcess {
	for _, c := range b.controllers {
		if _, leads := c.Leader(); leads && !c.Dead() && !c.Paused() {
			return c
		}
	}
	return nil
}

// await returns how long it took for done to hold, and fails the test if that is over limit.
func (b *testbed) await(what string, limit time.Duration, done func() bool) time.Duration {
	b.t.Helper()
	began := b.Now()
	for synctest.Wait(); !done(); b.Run(max(10*time.Millisecond, (b.Now()-began)/50)) {
		if b.Now()-began > limit {
			b.t.Fatalf("no %s after %s; the status is %+v", what, limit, b.status("notes"))
		}
	}
	return b.Now() - began
}

// call runs something that waits for the simulated store.
func (b *testbed) call(f func(context.Context, *controllerProcess) error) {
	b.t.Helper()
	b.await("leader", 10*time.Second, func() bool { return b.leader() != nil })
	outcome, leader := make(chan error, 1), b.leader()
	go func() { outcome <- f(leader.Context(), leader) }()
	if !b.RunUntil(time.Minute, func() bool { return len(outcome) > 0 }) {
		b.t.Fatal("a call to the leader hangs")
	}
	if err := <-outcome; err != nil {
		b.t.Fatal(err)
	}
}

func (b *testbed) update(name string, change func(fleet.Fleet) (fleet.Fleet, error)) {
	b.t.Helper()
	b.call(func(ctx context.Context, c *controllerProcess) error {
		_, err := c.Update(ctx, name, change)
		return err
	})
}

// apply creates or changes the fleet "notes".
func (b *testbed) apply(settings string) {
	b.t.Helper()
	file, err := fleet.ParseFile([]byte("name: notes\n" + settings))
	if err != nil {
		b.t.Fatal(err)
	}
	b.update("notes", func(f fleet.Fleet) (fleet.Fleet, error) {
		f, err := f.Apply(file, "id", b.wall())
		f.Depth = b.depth
		return f, err
	})
}

func (b *testbed) deploy(program string, options fleet.Options) {
	b.t.Helper()
	b.update("notes", func(f fleet.Fleet) (fleet.Fleet, error) { return f.Deploy(program, "test", options, b.wall()), nil })
}

func (b *testbed) rollBack() {
	b.t.Helper()
	b.update("notes", func(f fleet.Fleet) (fleet.Fleet, error) { return f.Rollback(0, b.wall()) })
}

// serve returns once "notes" serves its first release on so many nodes.
func (b *testbed) serve(nodes int, rollout string) {
	b.t.Helper()
	b.apply(fmt.Sprintf("nodes: {min: %d, max: %[1]d}\nrollout: {%s}", nodes, cmp.Or(rollout, "watch: 0s")))
	b.deploy("good", fleet.Options{})
	b.awaitDone("notes", 3*time.Second)
}

func (b *testbed) status(name string) fleet.Status {
	var s fleet.Status
	if c := b.leader(); c != nil {
		var err error
		if s, err = b.statusAt(c, name); errors.Is(err, errNoStatus) { // An unknown fleet has the zero status.
			b.t.Error(err)
		}
	}
	return s
}

func (b *testbed) awaitDone(name string, limit time.Duration) time.Duration {
	b.t.Helper()
	return b.await("end of the rollout", limit, func() bool {
		s := b.status(name)
		return s.Done && s.Phase == fleet.Ready && s.Reason == ""
	})
}

func (b *testbed) awaitReason(part string, limit time.Duration) {
	b.t.Helper()
	b.await("reason with "+part, limit, func() bool { return strings.Contains(b.status("notes").Reason, part) })
}

// leases reads the leases of "notes" straight from the store, as they will be if they lag their marks.
func (b *testbed) leases() []lease.Lease {
	b.t.Helper()
	truth := record.Store{Bucket: bucket.Within(b.objects, cluster.DataPrefix("id")), Clock: b.store}
	var leases []lease.Lease
	for _, r := range keyspace.Level(b.depth) {
		found, err := lease.Leaves(context.Background(), truth, r)
		if err != nil {
			b.t.Fatal(err)
		}
		for _, l := range found {
			leases = append(leases, b.effective(l.Value))
		}
	}
	return leases
}

// shareOn returns the part of the key space whose leases name a node of the release.
func (b *testbed) shareOn(release int) (share float64) {
	for _, l := range b.leases() {
		if b.releaseOf(l) == release {
			share += l.Range.Share()
		}
	}
	return share
}

// holders returns the nodes that leases name, in order of starting.
func (b *testbed) holders() []*node {
	leases := b.leases()
	return b.nodesWhere(func(n *node) bool {
		return slices.ContainsFunc(leases, func(l lease.Lease) bool { return l.Holder.Name == n.Name })
	})
}

func (b *testbed) awaitRecovery(limit time.Duration, lost ...*node) {
	b.t.Helper()
	took := b.await("recovery", limit, func() bool {
		return !slices.ContainsFunc(b.holders(), func(n *node) bool { return slices.Contains(lost, n) })
	})
	b.t.Logf("recovered in %s", took)
}

func (b *testbed) expectEpochs(want uint64) {
	b.t.Helper()
	for _, l := range b.leases() {
		if l.Epoch != want {
			b.t.Fatalf("range %s has had %d holders, want %d", l.Range, l.Epoch, want)
		}
	}
}

func (b *testbed) keys(prefix string) []bucket.Info {
	listed, _ := b.objects.List(context.Background(), prefix, "") // Memory never fails.
	return listed
}

// expectTidy checks that, given time, only holders are left, with their logs and no other's.
func (b *testbed) expectTidy(nodes int) {
	b.t.Helper()
	b.await("tidy cluster", 2*time.Minute, func() bool {
		listed, holders := b.nodesWhere(func(n *node) bool { return !n.removed && !n.on.Dead() }), b.holders()
		return len(holders) == nodes && slices.Equal(listed, holders) && b.status("notes").Reason == ""
	})
}
