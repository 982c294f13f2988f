//go:build linux

package faults

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/bench/traffic"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/store"
)

// rollOutWith deploys v2, and calls meanwhile as each order with a path is on its way, until the fleet is at rest.
func rollOutWith(t *testing.T, l *testcluster.Lab, tap *wiretap, path string, meanwhile func(count int)) fleet.Status {
	t.Helper()
	done := make(chan struct{})
	defer close(done)
	stops, count := tap.stopAt(done, path), 0
	l.Run("deploy", notes, release(t, "v2"))
	return awaitStatus(t, l, func(s fleet.Status) bool {
		select {
		case goOn := <-stops:
			count++
			meanwhile(count)
			goOn()
			return false
		default:
			return atRest(s)
		}
	})
}

// Each leader gives one kind of order, never learns what came of it, and leaves the rest to the next.
func TestTheLeaderDiesAfterEachKindOfOrder(t *testing.T) {
	var tap wiretap
	l := startLab(t, testcluster.LabOptions{Relay: tap.relay})
	load := serve(t, l, settings(2, noWatch), 300)
	var mu sync.Mutex
	var doomed uint64
	fatal := []string{startOrder, prepareOrder, handoffOrder, retireOrder}
	tap.intercept(func(o order) reply {
		answer := o.deliver()
		mu.Lock()
		defer mu.Unlock()
		if len(fatal) > 0 && o.path == fatal[0] && o.LeaderEpoch > doomed {
			fatal, doomed = fatal[1:], o.LeaderEpoch
			leader, _ := l.Leader()
			leader.Crash()
			leader.Start()
		}
		return answer
	})
	l.Run("deploy", notes, release(t, "v2"), "--wait")
	mu.Lock()
	if len(fatal) > 0 {
		t.Errorf("no leader died after %q", fatal)
	}
	fatal = nil
	mu.Unlock()
	load.goOn()
	load.wantOneMove(0)
	load.verifyUnnoticed()
}

func TestANodeThatHangsWhileStoppingKeepsUsingTheSurge(t *testing.T) {
	const nodes = 3
	var tap wiretap
	l := startLab(t, testcluster.LabOptions{Relay: tap.relay})
	load := serve(t, l, settings(nodes, noWatch+", surge: 1"), 300)
	var hang sync.Once
	tap.intercept(func(o order) reply {
		if o.path == retireOrder {
			hang.Do(func() {
				node, _ := find(t, l, o.Target)
				testcluster.Pause(node)
			})
		}
		return o.deliver()
	})
	l.Run("deploy", notes, release(t, "v2"))
	most := 0
	awaitStatus(t, l, func(s fleet.Status) bool {
		most = max(most, len(running(l)))
		return atRest(s)
	})
	if lost := messages(t, l, "lost"); most != nodes+1 || len(lost) != 1 || len(running(l)) != nodes {
		t.Errorf("up to %d nodes ran, %d are left, and the controller said %q", most, len(running(l)), lost)
	}
	load.verifyUnnoticed()
}

func TestScalingBothWaysAtEachStep(t *testing.T) {
	var tap wiretap
	l := startLab(t, testcluster.LabOptions{Relay: tap.relay})
	load := serve(t, l, settings(3, noWatch), 300)
	sizes := []int{4, 2, 5, 2}
	rollOutWith(t, l, &tap, handoffOrder, func(step int) { l.Apply(settings(sizes[min(step, len(sizes))-1], noWatch)) })
	awaitStatus(t, l, func(s fleet.Status) bool { return atRest(s) && s.Nodes == 2 && len(running(l)) == 2 })
	load.verifyUnnoticed()
}

func TestRollbackAtEachStepOnASlowStore(t *testing.T) {
	const nodes = 3
	var tap wiretap
	l := startLab(t, testcluster.LabOptions{Relay: tap.relay})
	load := serve(t, l, settings(nodes, noWatch), 300)
	heal := l.TroubleStore(store.Faults{Latency: 60 * time.Millisecond, LongTail: true})
	for abortAt := 1; abortAt <= nodes; abortAt++ {
		s := rollOutWith(t, l, &tap, handoffOrder, func(step int) {
			if step == abortAt {
				l.Run("rollback", notes, "--to", "1")
			}
		})
		leftOver := slices.ContainsFunc(s.NodeList, func(n fleet.NodeStatus) bool { return n.Release != s.Release })
		if answer := load.Read(l.Context(), 0); s.Release != 1+2*abortAt || leftOver || len(running(l)) != nodes || answer.From.Version != "v1" {
			t.Fatalf("after a rollback at step %d, a cell is on %+v, and the status is %+v", abortAt, answer.From, s)
		}
	}
	heal()
	load.verifyUnnoticed()
}

// The random run heals every fault. Here the host of an old node, or of one that waits to succeed it, never recovers.
func TestARolloutEndsDespiteAHostThatStaysBroken(t *testing.T) {
	shareTheMachine(t)
	harms := []struct {
		name string
		do   func(*testcluster.Lab, []*testcluster.Machine)
	}{
		{"cut from the store", func(l *testcluster.Lab, host []*testcluster.Machine) { l.Cut(host, []*testcluster.Machine{l.Store}) }},
		{"cut from the controllers", func(l *testcluster.Lab, host []*testcluster.Machine) { l.Cut(host, l.Controllers) }},
		{"cut from other hosts", func(l *testcluster.Lab, host []*testcluster.Machine) { l.Cut(host, l.Hosts) }},
		{"cut off", func(l *testcluster.Lab, host []*testcluster.Machine) { l.Cut(host, l.Machines) }},
		{"full", func(_ *testcluster.Lab, host []*testcluster.Machine) { host[0].FillDisk() }},
	}
	for _, harm := range harms[:sized(1, len(harms))] {
		for _, state := range []fleet.NodeState{fleet.NodeServing, fleet.NodeSpare} {
			// Of two nodes, the old one shares its host with the canary. Of three, it is alone there.
			for _, nodes := range []int{2, 3} {
				t.Run(fmt.Sprint(state, " of ", nodes, " ", harm.name), func(t *testing.T) { rollPastABrokenHost(t, nodes, state, harm.do) })
			}
		}
	}
}

func rollPastABrokenHost(t *testing.T, nodes int, state fleet.NodeState, harm func(*testcluster.Lab, []*testcluster.Machine)) {
	if testcluster.NotIsolated != nil {
		t.Skip(testcluster.NotIsolated)
	}
	alone, hosts := nodes > 2, 4
	// Each successor starts on the next host, and any of them may become the canary.
	// With a gap among the old nodes two successors are alone, so one of those stays spare.
	gap := alone && state == fleet.NodeSpare
	if gap {
		hosts++
	}
	l := startLab(t, testcluster.LabOptions{Hosts: hosts})
	if gap {
		l.Run("drain", l.Hosts[2].Name)
	}
	load := serve(t, l, settings(nodes, endlessWatch), 300)
	if gap {
		l.Run("undrain", l.Hosts[2].Name)
	}
	l.Run("deploy", notes, release(t, "v2"), "--replace-hosts")
	s := awaitStatus(t, l, func(s fleet.Status) bool {
		return atCanary(s) && len(s.NodeList) == 2*nodes && victimOf(s, state, alone) != ""
	})
	_, host := find(t, l, victimOf(s, state, alone))
	began := time.Now()
	harm(l, []*testcluster.Machine{host})
	time.Sleep(2 * time.Second) // The last step must not slip through on earlier reports.
	l.Apply(settings(nodes, noWatch))
	awaitStatus(t, l, func(s fleet.Status) bool { return s.Done && s.Nodes == nodes })
	logf(t, "the rollout ended after %v", time.Since(began))
	load.goOn()
	load.verify()
}

// victimOf returns an old node that serves, or a spare new one. If it must be alone, no other node serves on its host.
func victimOf(s fleet.Status, state fleet.NodeState, alone bool) string {
	for _, n := range s.NodeList {
		shared := slices.ContainsFunc(s.NodeList, func(m fleet.NodeStatus) bool { return m != n && m.Host == n.Host && m.Cells > 0 })
		if n.State == state && (n.Release == s.Release) == (state == fleet.NodeSpare) && (!alone || !shared) {
			return n.Name
		}
	}
	return ""
}

// Neither the node's disk nor its memory holds the cells, so at every moment some are being read from the store.
func TestARolloutEndsWhileTrafficWakesColdCells(t *testing.T) {
	const cells = 300
	l := startLab(t, testcluster.LabOptions{})
	load := serve(t, l, settings(2, noWatch)+"limits: {memory: 64MiB, disk: 16MiB}\nnoWarmCopies: true\n", cells)
	l.Must(load.Seed(l.Context(), traffic.Sizes{{Every: 1, Bytes: 200_000}}, cellsAtOnce))
	deployIntoPacks(l, release(t, "v1")) // The cells leave the logs, for packs.
	before := packBytesRead(l)
	load.goOn()
	if packBytesRead(l) == before {
		t.Fatal("no cell is cold")
	}
	l.Run("deploy", notes, release(t, "v2"), "--wait")
	load.verifyUnnoticed()
}

func TestTheOnlyNodeOfTheNewReleaseDies(t *testing.T) {
	l := startLab(t, testcluster.LabOptions{})
	load := serve(t, l, settings(2, endlessWatch), 300)
	l.Run("deploy", notes, release(t, "v2"))
	before := awaitStatus(t, l, atCanary)
	load.goOn()
	// Its spare siblings die too, so only old nodes are left.
	l.Must(rig.KillAndWipe(l.Context(), slices.DeleteFunc(running(l), func(p rig.Process) bool { return !strings.Contains(p.Name, "-r2-") })...))
	load.goOn()
	if after := awaitStatus(t, l, atCanary); after.Moved != before.Moved {
		t.Errorf("the share of cells on the new release went from %v to %v", before.Moved, after.Moved)
	}
	l.Apply(settings(2, noWatch))
	load.verify()
}
