package sim

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/evidence"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/routes"
	"sluice.dev/sluice/internal/sim/world"
	"sluice.dev/sluice/internal/testkit"
)

func init() {
	const judge = "../controller/slowhost/"
	for _, m := range []struct {
		removal
		foundBy string
	}{
		{removal{"a large host is emptied only once its users have lost more than that would cost them", "r.lost <= cost", "cost < 0"}, judge + "TestALargeHostIsEmptiedOnlyOnceItsUsersHaveLostMoreThanThatCosts"},
		{removal{"no large host is emptied in a rollout that it does not hold up", "r.awaitsRollout(now)", "false"}, judge + "TestALargeHostWaitsForRolloutsButNotForEver"},
		{removal{"no host waits for rollouts for ever", " && now-r.calm < givesWay", ""}, judge + "TestALargeHostWaitsForRolloutsButNotForEver"},
		{removal{"copies that do not end keep no cells on a slow host", "r.Ailing()", "false"}, judge + "TestCopiesThatDoNotEndKeepNoCellsOnASlowHost"},
	} {
		mutants, shortcuts[m.safeguard] = append(mutants, m.removal), m.foundBy
	}
	for _, m := range []struct {
		removal
		foundBy string
	}{
		{removal{"a rollout gets past a large host that has stalled", "r.reading.Stake.HoldsUp", "false"}, "TestARolloutGetsPastALargeHostThatHasStalled"},
		{removal{"no host is blamed for a gate that sound ones close too", "len(names) > 1", "false"}, "TestALargeSlowHostIsNotBlamedForAGateThatOthersCloseToo"},
		{removal{"a large host's cells are copied before they leave", "r.large()", "false"}, "TestALargeHostsCellsAreCopiedBeforeTheyLeave"},
		{removal{"no emptying in turn goes before the steps of a rollout", " && roll.Phase != rollout.Moving", ""}, "TestAnEmptyingThatIsQueuedGoesAfterARollback"},
	} {
		mutants, scripted[m.safeguard] = append(mutants, m.removal), m.foundBy
	}
}

// largeHosts is a fleet of 8 nodes on 4 hosts, each of which reports 2 GiB of cells.
type largeHosts struct {
	*testbed
	// The simulation's mu guards these. Half of the requests to slowHost take wait, and the nodes on the stalled hosts never end a restore.
	wait    time.Duration
	stalled []string
}

const slowHost = "h1"

func withLargeHosts(t *testing.T, test func(*largeHosts)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newSimulation(1)
		defer s.End()
		l := &largeHosts{testbed: newTestbed(t, s)}
		s.controllerLog, s.ailments = s.timedLog(t.Output()), ailments{}
		s.allowAilments()
		s.tamper = func(n *node, r *control.Report) error {
			if r.Storage.StoredBytes = 1 << 30; slices.Contains(l.stalled, n.Host) {
				r.Storage.Restoring = 412
			}
			return nil
		}
		l.run(4, func(b *testbed) {
			b.serve(8, "watch: 0s")
			b.rollOut(time.Minute)
			test(l)
		})
	})
}

// suffer makes slowHost slow, and half of its requests wait so long.
func (l *largeHosts) suffer(wait time.Duration) {
	l.wait = wait
	l.slowDown(slowHost, delayed)
}

// pass lets a second go by, after telling the leader of users' waits as a gateway does.
func (l *largeHosts) pass() {
	waits := routes.Waits{}
	for _, n := range l.holders() {
		var some evidence.Histogram
		if some[evidence.BucketOf(30*time.Millisecond)] = 100; n.Host == slowHost {
			some[evidence.BucketOf(l.wait)] += 100
		}
		waits[n.Name] = some
	}
	mux, answer := http.NewServeMux(), httptest.NewRecorder()
	l.leader().Mount(mux)
	mux.ServeHTTP(answer, httptest.NewRequest(http.MethodPost, "/routes/waits", bytes.NewReader(testkit.Must(json.Marshal(waits)))))
	if answer.Code >= http.StatusMultipleChoices {
		l.t.Fatalf("the leader answers %d: %s", answer.Code, answer.Body)
	}
	l.Run(time.Second)
}

func (l *largeHosts) passFor(seconds int) {
	for range seconds {
		l.pass()
	}
}

func (l *largeHosts) passUntil(what string, seconds int, done func() bool) {
	l.t.Helper()
	for range seconds {
		if l.pass(); done() {
			return
		}
	}
	l.t.Fatalf("no %s in %d s", what, seconds)
}

// told reports whether an event of a fleet, or else of the cluster, has some words.
func (l *largeHosts) told(of, words string) (found bool) {
	l.call(func(ctx context.Context, c *controllerProcess) error {
		events, err := c.Events(ctx, of, 0)
		found = slices.ContainsFunc(events, func(e fleet.Event) bool { return strings.Contains(e.Message, words) })
		return err
	})
	return found
}

func (l *largeHosts) isNamed() bool      { return l.told("", slowHost+" is slow") }
func (l *largeHosts) beingEmptied() bool { return l.told("", "is being emptied") }
func (l *largeHosts) isEmpty() bool {
	return !slices.ContainsFunc(l.holders(), func(n *node) bool { return n.Host == slowHost })
}

func (l *largeHosts) rolledOut() bool {
	f := l.record()
	return f.RolloutEnded()
}

// delayCopies has each copy that a node is told to make take so long.
func (l *largeHosts) delayCopies(by time.Duration) {
	l.delay(by, func(m world.Message) bool { return m.Verb == "prepare" })
}

func TestALargeHostWhoseUsersWaitALittleIsNamedAndKept(t *testing.T) {
	withLargeHosts(t, func(l *largeHosts) {
		l.suffer(300 * time.Millisecond)
		l.passUntil("verdict", 5, l.isNamed)
		l.passFor(60)
		l.rollBack()
		if l.passUntil("end of the rollback", 10, l.rolledOut); l.beingEmptied() {
			t.Error("the host is emptied")
		}
	})
}

func TestALargeHostsCellsAreCopiedBeforeTheyLeave(t *testing.T) {
	withLargeHosts(t, func(l *largeHosts) {
		l.delayCopies(5 * time.Second)
		l.suffer(10 * time.Second)
		l.passUntil("emptying", 20, l.beingEmptied)
		if l.passFor(3); l.told(fleetName, "drain moves") {
			t.Error("cells have moved before their copy")
		}
		l.passUntil("empty host", 15, l.isEmpty)
	})
}

func TestNoLargeHostIsEmptiedDuringARollbackThatItDoesNotHoldUp(t *testing.T) {
	withLargeHosts(t, func(l *largeHosts) {
		l.delayCopies(12 * time.Second)
		l.rollBack()
		l.suffer(time.Minute)
		if l.passFor(11); l.rolledOut() || !l.isNamed() || l.beingEmptied() {
			t.Fatalf("that the rollback has ended is %v, that the host is named %v, and that it is emptied %v", l.rolledOut(), l.isNamed(), l.beingEmptied())
		}
		l.passUntil("end of the rollback", 60, l.rolledOut)
		l.passUntil("empty host", 60, l.isEmpty)
	})
}

func TestAnEmptyingThatIsQueuedGoesAfterARollback(t *testing.T) {
	withLargeHosts(t, func(l *largeHosts) {
		// A rollback from the canary leaves most nodes where they are, with a new number.
		l.apply("nodes: {min: 8, max: 8}\nrollout: {watch: 1h}")
		l.deploy("good9", fleet.Options{})
		l.passUntil("canary", 20, func() bool { return l.shareOn(3) > 0 })
		l.delayCopies(5 * time.Second)
		l.suffer(time.Minute)
		l.passUntil("emptying", 20, l.beingEmptied)
		l.pass()
		l.rollBack()
		if l.passUntil("rollback", 10, func() bool { return l.shareOn(3) == 0 }); l.told(fleetName, "drain moves") {
			t.Error("the emptying has gone first")
		}
		l.passUntil("empty host", 30, l.isEmpty)
	})
}

func TestARolloutGetsPastALargeHostThatHasStalled(t *testing.T) {
	withLargeHosts(t, func(l *largeHosts) {
		l.set(func() { l.stalled = []string{slowHost} })
		l.suffer(300 * time.Millisecond)
		l.rollBack()
		l.passUntil("empty host", 6, l.isEmpty)
		l.passUntil("end of the rollback", 3, l.rolledOut)
	})
}

func TestALargeSlowHostIsNotBlamedForAGateThatOthersCloseToo(t *testing.T) {
	withLargeHosts(t, func(l *largeHosts) {
		l.set(func() { l.stalled = []string{slowHost, "h2"} })
		l.suffer(300 * time.Millisecond)
		l.passFor(2)
		l.rollBack()
		if l.passFor(15); !l.isNamed() || l.beingEmptied() {
			t.Errorf("that the host is named is %v, and that it is emptied %v", l.isNamed(), l.beingEmptied())
		}
	})
}
