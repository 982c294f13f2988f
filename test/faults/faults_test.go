//go:build linux

// Package faults breaks clusters of real processes under load, records all that
// clients send and get back, and checks the record against the promises.
package faults

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/check"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/bench/traffic"
	"sluice.dev/sluice/internal/controller/admin"
	"sluice.dev/sluice/internal/controller/plan"
	"sluice.dev/sluice/internal/mutant"
	"sluice.dev/sluice/internal/protocol/fleet"
)

var long = flag.Bool("long", false, "run the scenarios at their full size and length")

func TestMain(m *testing.M) { os.Exit(testcluster.Isolate(m)) }

const (
	notes       = "notes"
	notesApp    = "./examples/notes"
	cellsAtOnce = 32
)

// build returns a program with the edits that the flags ask for.
func build(t *testing.T, pkg, ldflags string) string {
	t.Helper()
	testcluster.SkipIfShort(t)
	if edits := slices.Concat(clockEdits(t), safeguardEdits(t)); len(edits) > 0 {
		return testcluster.Program(t, pkg, ldflags, mutant.Overlay(t, edits...))
	}
	return testcluster.Program(t, pkg, ldflags)
}

// release returns a healthy build of the notes app.
func release(t *testing.T, version string) string {
	t.Helper()
	return build(t, notesApp, rig.Notes{Version: version}.LinkerFlags())
}

// shareTheMachine lets a short test run beside others. A long one may take most of the process's descriptors.
func shareTheMachine(t *testing.T) {
	if !*long {
		t.Parallel()
	}
}

func startLab(t *testing.T, o testcluster.LabOptions) *testcluster.Lab {
	t.Helper()
	shareTheMachine(t)
	o.Sluice, o.StoreLatency = build(t, "./cmd/sluice", ""), cmp.Or(o.StoreLatency, 10*time.Millisecond)
	o.WrongClocks = *wrongClocks
	return testcluster.StartLab(t, o)
}

// settings is a fleet file: so many nodes, and the keys under rollout. Its reads are on the lease, which asks the most of a fence.
func settings(nodes int, rollout string) string {
	return fmt.Sprintf("name: notes\nstrictReads: false\nnodes: %d\nrollout: {%s}\n", nodes, rollout)
}

const (
	noWatch = "watch: 0s"
	// endlessWatch holds a rollout at its canary until the setting is changed.
	endlessWatch = "watch: 1h"
)

// load is recorded traffic to the notes app, through every gateway.
type load struct {
	*traffic.Client
	stop func()
	t    *testing.T
	lab  *testcluster.Lab
}

// serve deploys the notes app, gives each cell a note, and starts the traffic.
func serve(t *testing.T, l *testcluster.Lab, fleetFile string, cells int) *load {
	t.Helper()
	l.Apply(fleetFile)
	l.Run("deploy", notes, release(t, "v1"), "--wait")
	client := traffic.NewClient(traffic.Target{Gateways: l.GatewayAddrs(), Host: notes + ".localhost", Prefix: "cell-", Cells: cells})
	t.Cleanup(client.Close)
	l.Must(client.Seed(l.Context(), nil, 8*cellsAtOnce))
	stop, err := client.Start(t.Context(), traffic.Load{Rate: sized(150.0, 700), Writes: 0.4, Keyed: 0.5, SubscribeEvery: traffic.OnePercent, Seed: *seed})
	l.Must(err)
	t.Cleanup(stop)
	return &load{client, stop, t, l}
}

// goOn returns once every cell has answered, and the traffic has had some more answers.
func (l *load) goOn() {
	l.t.Helper()
	ctx := l.lab.Context()
	l.lab.Must(l.Touch(ctx, cellsAtOnce))
	want := l.Tally().OK + 100
	_, err := rig.Poll(ctx, func() (int, error) { return l.Tally().OK, nil }, func(ok int) bool { return ok >= want })
	l.lab.Must(err)
}

// verify stops the traffic, reads every cell back from the store alone, and checks
// the whole record against the promises. It returns the tally from before the reading.
func (l *load) verify() check.Tally {
	l.t.Helper()
	awaitStatus(l.t, l.lab, atRest)
	l.stop()
	tally := l.Tally()
	wipeHosts(l.lab)
	l.lab.Must(l.ReadBack(l.t.Context(), nil, cellsAtOnce))
	verdict := check.Verify(l.Record())
	logf(l.t, "checked %d requests and %d messages; before the reading back: %+v", verdict.Requests, verdict.Messages, tally)
	l.lab.Must(verdict.Err())
	return tally
}

// verifyUnnoticed also demands that no request failed.
func (l *load) verifyUnnoticed() {
	l.t.Helper()
	if tally := l.verify(); tally.Failed() > 0 {
		l.t.Errorf("requests failed: %+v: %v", tally, l.Record().Failures())
	}
}

// wantOneMove demands that no cell has changed node twice since some time, but for leaving a node that died.
func (l *load) wantOneMove(since check.Time, dead ...string) {
	l.t.Helper()
	var most []check.Move
	l.Record().EachMoves(since, func(moves []check.Move) {
		if moves = slices.DeleteFunc(moves, func(m check.Move) bool { return slices.Contains(dead, m.From) }); len(moves) > len(most) {
			most = slices.Clone(moves)
		}
	})
	if len(most) != 1 {
		l.t.Errorf("the cell that was evicted most often made the moves %v", most)
	}
}

// find returns a node's process and its host.
func find(t *testing.T, l *testcluster.Lab, name string) (rig.Process, *testcluster.Machine) {
	t.Helper()
	for _, host := range l.Hosts {
		for _, node := range host.Nodes() {
			if node.Name == name {
				return node, host
			}
		}
	}
	t.Fatalf("no host runs %q", name)
	return rig.Process{}, nil
}

// atCanary says that a rollout has taken its first step, and that all is well but the watch.
func atCanary(s fleet.Status) bool {
	return s.Moved > 0 && !s.Done && strings.HasPrefix(s.Reason, plan.WatchOver)
}

// messages returns those of the notes fleet's events that are of a kind.
func messages(t *testing.T, l *testcluster.Lab, kind string) (found []string) {
	t.Helper()
	for _, e := range events(t, l, notes, 0) {
		if e.Kind == kind {
			found = append(found, e.Message)
		}
	}
	return found
}

// sized returns one value for everyday runs, and another under -long.
func sized[T any](short, full T) T {
	if *long {
		return full
	}
	return short
}

// logf logs with the time of day, as the cluster's processes do.
func logf(t *testing.T, format string, args ...any) {
	t.Helper()
	t.Logf("%s %s", time.Now().Format("15:04:05.000"), fmt.Sprintf(format, args...))
}

func status(ctx context.Context, l *testcluster.Lab, name string) (fleet.Status, error) {
	return admin.Status.Call(ctx, l.Admin, admin.StatusQuery{Ref: admin.Ref{Fleet: name}})
}

// awaitStatus returns the first status of the notes fleet that satisfies done.
func awaitStatus(t *testing.T, l *testcluster.Lab, done func(fleet.Status) bool) fleet.Status {
	t.Helper()
	ctx := l.Context()
	s, err := rig.Poll(ctx, func() (fleet.Status, error) { return status(ctx, l, notes) }, done)
	l.Must(err)
	return s
}

// atRest says that the fleet has its size, is on its newest release, and has nothing to do.
func atRest(s fleet.Status) bool {
	return s.Phase == fleet.Ready && s.Done && s.Step == nil && s.Nodes == s.Size &&
		!slices.ContainsFunc(s.NodeList, func(n fleet.NodeStatus) bool { return n.State != fleet.NodeServing || n.Restoring > 0 })
}

// events returns those of a fleet whose Seq is above after.
func events(t *testing.T, l *testcluster.Lab, name string, after uint64) []fleet.Event {
	t.Helper()
	found, err := admin.Events.Call(l.Context(), l.Admin, admin.EventsQuery{Ref: admin.Ref{Fleet: name}, After: after})
	l.Must(err)
	return found
}

// running returns every node that runs on some host, whatever the cluster knows of it.
func running(l *testcluster.Lab) (nodes []rig.Process) {
	for _, host := range l.Hosts {
		nodes = append(nodes, host.Nodes()...)
	}
	return nodes
}

// wipeHosts leaves nothing of any cell but what the store has.
func wipeHosts(l *testcluster.Lab) {
	for _, host := range l.Hosts {
		host.Crash()
		host.WipeDisk()
	}
	for _, host := range l.Hosts {
		host.Start()
	}
}
