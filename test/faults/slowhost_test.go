//go:build linux

package faults

import (
	"os/exec"
	"slices"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/protocol/fleet"
)

func awaitSlow(l *testcluster.Lab, m *testcluster.Machine, cause fleet.SlowCause) {
	testcluster.Await(l.Cluster, func() ([]fleet.HostStatus, error) { return admin.Hosts.Call(l.Context(), l.Admin, admin.None{}) },
		func(hosts []fleet.HostStatus) bool {
			return slices.ContainsFunc(hosts, func(h fleet.HostStatus) bool { return h.Name == m.Name && h.Slow == cause })
		})
}

func servesOn(s fleet.Status, m *testcluster.Machine) bool {
	return slices.ContainsFunc(s.NodeList, func(n fleet.NodeStatus) bool { return n.Host == m.Name && n.Ranges > 0 })
}

func needLoss(t *testing.T) {
	if _, err := exec.LookPath("nft"); err != nil || testcluster.NotIsolated != nil {
		t.Skip("losing packets needs nft and namespaces")
	}
}

// expectEmptied makes the relay's host slow, and leaves it so through a rollout. Unless worsen is nil, its users suffer only from that.
func expectEmptied(t *testing.T, cause fleet.SlowCause, slowDown, worsen func(*testcluster.Machine) (heal func())) {
	l := startLab(t, testcluster.LabOptions{})
	load := serve(t, l, settings(5, noWatch), 200)
	sick := awaitLanes(l, load)
	heal := slowDown(sick)
	awaitSlow(l, sick, cause)
	healWorse := func() {}
	if worsen != nil {
		testcluster.Await(l.Cluster, func() (*testcluster.Machine, error) { return awaitLanes(l, load), nil }, func(relay *testcluster.Machine) bool { return relay != sick })
		healWorse = worsen(sick)
	}
	awaitStatus(t, l, func(s fleet.Status) bool { return !servesOn(s, sick) && s.Health == fleet.Healthy })
	if awaitLanes(l, load) == sick {
		t.Error("the slow host is still the relay")
	}
	l.Run("deploy", notes, release(t, "v2"), "--wait")
	if s := awaitStatus(t, l, func(s fleet.Status) bool { return s.Done }); servesOn(s, sick) {
		t.Errorf("a rollout has put cells back on the slow host: %+v", s.NodeList)
	}
	healWorse()
	heal()
	load.verify()
}

func TestAHostThatKeepsStandingStillIsNamedAndEmptied(t *testing.T) {
	expectEmptied(t, fleet.SlowProcessor, (*testcluster.Machine).Stutter, nil)
}

func TestAHostThatLosesPacketsIsNamedAndEmptiedOnceItsUsersWait(t *testing.T) {
	needLoss(t)
	expectEmptied(t, fleet.SlowNetwork, func(m *testcluster.Machine) func() { return m.LosePackets(10) }, (*testcluster.Machine).Stutter)
}

// With -long it logs the figures of docs/figures.md.
func TestARolloutEndsThoughAHostBeginsToLosePackets(t *testing.T) {
	needLoss(t)
	hosts := sized(3, 10)
	l := startLab(t, testcluster.LabOptions{Hosts: hosts})
	load := serve(t, l, settings(sized(2, 6)*hosts, noWatch)+"limits: {memory: 128MiB, cores: 1}\n", sized(200, 3000))
	roll := func(value string) time.Duration {
		began := time.Now()
		l.Run("env", "set", notes, "ROUND="+value, "--wait")
		return time.Since(began).Round(10 * time.Millisecond)
	}
	sound := roll("1")
	heal := l.Hosts[1].LosePacketsEachWay(10)
	t.Logf("a rollout took %s on sound hosts, and %s as one began to lose packets", sound, roll("2"))
	heal()
	load.verify()
}

func TestALeaderThatLosesPacketsStepsDownAndBlamesNoNode(t *testing.T) {
	needLoss(t)
	l := startLab(t, testcluster.LabOptions{})
	load := serve(t, l, settings(3, noWatch), 200)
	leader, standby := l.Leader()
	heal := leader.LosePackets(30)
	testcluster.Await(l.Cluster, func() (*testcluster.Machine, error) {
		now, _ := l.Leader()
		return now, nil
	}, func(now *testcluster.Machine) bool { return now == standby })
	heal()
	awaitStatus(t, l, atRest)
	if lost := slices.Concat(messages(t, l, "lost"), messages(t, l, "recover")); len(lost) > 0 {
		t.Errorf("the leader's fault was taken for its nodes': %q", lost)
	}
	load.verifyUnnoticed()
}
