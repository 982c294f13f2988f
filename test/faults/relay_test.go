//go:build linux

package faults

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/store"
)

// relayHost returns the host whose supervisor is the relay, or nil if no leader says.
func relayHost(l *testcluster.Lab) *testcluster.Machine {
	ctx, cancel := context.WithTimeout(l.Context(), 2*time.Second)
	defer cancel()
	processes, _ := l.Rig.Processes(ctx) // Other faults may be under way.
	for _, host := range l.Hosts {
		if slices.ContainsFunc(processes, func(p rig.Process) bool { return p.Relay && p.Name == host.Name }) {
			return host
		}
	}
	return nil
}

func puts(l *testcluster.Lab, kind store.Kind) int64 {
	stats, err := l.Meter.Stats(l.Context())
	l.Must(err)
	return stats.Sum(store.Series{Kind: kind, Op: store.Put}).Requests
}

// awaitLanes returns the relay's host, once lanes take nearly all the appends.
func awaitLanes(l *testcluster.Lab, load *load) *testcluster.Machine {
	return testcluster.Await(l.Cluster, func() (*testcluster.Machine, error) {
		own, shared := puts(l, store.Log), puts(l, store.Lanes)
		if load.goOn(); 10*(puts(l, store.Log)-own) >= puts(l, store.Lanes)-shared {
			return nil, nil
		}
		return relayHost(l), nil
	}, func(m *testcluster.Machine) bool { return m != nil })
}

func TestNoRequestFailsWhileRelaysDo(t *testing.T) {
	l := startLab(t, testcluster.LabOptions{})
	load := serve(t, l, settings(5, noWatch), 200)
	for _, harm := range []func(*testcluster.Machine) (heal func()){
		func(m *testcluster.Machine) func() { m.Kill(); return m.Start },
		func(m *testcluster.Machine) func() { return testcluster.Pause(m.Process()) },
		func(*testcluster.Machine) func() {
			return testcluster.Pause(l.Hosts[0].Process(), l.Hosts[1].Process(), l.Hosts[2].Process())
		},
	} {
		heal := harm(awaitLanes(l, load))
		load.goOn()
		heal()
		l.AwaitHosts()
	}
	awaitLanes(l, load)
	if lost := messages(t, l, "lost"); len(lost) > 0 {
		t.Errorf("a relay's silence was taken for its nodes': %q", lost)
	}
	load.verifyUnnoticed()
}

// The relay wakes with batches of nodes that have been fenced meanwhile, and so do those nodes.
func TestARelaysHostFreezesWithItsNodesAndWakes(t *testing.T) {
	l := startLab(t, testcluster.LabOptions{})
	load := serve(t, l, settings(5, noWatch), 200)
	thaw := awaitLanes(l, load).Freeze()
	load.goOn()
	thaw()
	if len(messages(t, l, "recover")) == 0 {
		t.Error("no node was fenced")
	}
	awaitLanes(l, load)
	load.verify()
}

func TestADeletedFleetLeavesNothingInLanes(t *testing.T) {
	l := startLab(t, testcluster.LabOptions{})
	load := serve(t, l, settings(4, noWatch), 50)
	awaitLanes(l, load)
	data := fleetData(l)
	l.Run("fleet", "delete", notes, "--yes", "--wait")
	load.stop()
	time.Sleep(2 * time.Second) // A relay that went on would write again by then.
	left, err := data.List(l.Context(), "", "")
	if l.Must(err); len(left) > 0 {
		t.Errorf("the fleet has left %v", left)
	}
}

// TestRandomFaultsOnLanes keeps the fleet large enough for lanes, and aims at the relay's host the faults that could strike any.
func TestRandomFaultsOnLanes(t *testing.T) {
	r := startRun(t, notesApp, "errors", "crash")
	r.Apply(r.fleetFile(mostNodes, mostNodes, "{}"))
	r.addClients()
	r.copyDisks()
	stop := r.startTraffic()
	harm := slices.DeleteFunc(cards(), func(c card) bool { return !slices.Contains([]victim{aHost, everyHost, theStore}, c.victim) })
	for i, c := range harm {
		if c.victim == aHost {
			harm[i].victim = theRelay
		}
	}
	r.strikeFrom(slices.DeleteFunc(slices.Clone(operations), func(o operation) bool {
		return o.name == "resize" || strings.HasPrefix(o.name, "autoscaling") || strings.Contains(o.name, "preview")
	}), harm)
	r.converge()
	stop()
	r.verify()
}
