// Package e2e tests whole clusters of real processes, through the public interface.
package e2e

import (
	"context"
	"net/http"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/bench/traffic"
)

const (
	fleet = "notes"
	nodes = 3
	cells = 200
	rate  = 200
)

// loadedFleet starts the notes app on three hosts, under traffic in which half
// of the requests write, and half of the writes are retried with a key.
func loadedFleet(t *testing.T, settings ...string) (*testcluster.Cluster, *testcluster.Load) {
	t.Helper()
	t.Parallel()
	c := testcluster.Start(t, rig.Options{Hosts: 3, StoreLatency: 10 * time.Millisecond})
	c.ServeNotes(nodes, settings...)
	load := c.StartLoad(fleet, cells, traffic.Load{Rate: rate, Writes: 0.5, Keyed: 0.5, Seed: 1})
	load.AwaitAnswers(rate / 2)
	return c, load
}

func role(name string) func(rig.Process) bool {
	return func(p rig.Process) bool { return p.Role == name }
}

func leader(p rig.Process) bool { return p.Leader }

func servingNode(p rig.Process) bool { return p.Role == "node" && p.Cells > 0 }

// successorOf matches the process that has replaced p.
func successorOf(p rig.Process) func(rig.Process) bool {
	return func(q rig.Process) bool { return q.Role == p.Role && q.Host == p.Host && q.PID > 0 && q.PID != p.PID }
}

// nodeNamed returns the process behind a Sluice-Node header.
func nodeNamed(c *testcluster.Cluster, name string) rig.Process {
	return c.AwaitProcess(func(p rig.Process) bool { return p.Role == "node" && p.Name == name })
}

// background starts a client command, and returns a function that waits for its success.
func background(c *testcluster.Cluster, args ...string) (wait func()) {
	ctx, done := c.Context(), make(chan error, 1)
	go func() {
		_, err := c.Rig.Run(ctx, args...)
		done <- err
	}()
	return func() { c.Must(<-done) }
}

// readAll reads each cell once, and returns who answered.
func readAll(ctx context.Context, t *testing.T, load *testcluster.Load) []traffic.Answer {
	t.Helper()
	answers := make([]traffic.Answer, cells)
	for cell := range answers {
		if answers[cell] = load.Read(ctx, uint32(cell)); answers[cell].Err() != nil {
			t.Fatalf("cell %d: %v", cell, answers[cell].Err())
		}
	}
	return answers
}

// wantRelease checks that every cell and every node is on a release.
func wantRelease(t *testing.T, c *testcluster.Cluster, load *testcluster.Load, release int, version string) {
	t.Helper()
	for cell, a := range readAll(c.Context(), t, load) {
		if int(a.From.Release) != release || a.From.Version != version {
			t.Fatalf("cell %d is served by %+v, want release %d and version %s", cell, a.From, release, version)
		}
	}
	running, err := c.Rig.Nodes(c.Context(), fleet)
	c.Must(err)
	for _, node := range running {
		if node.Release != release {
			t.Errorf("node %s still runs release %d", node.Name, node.Release)
		}
	}
	if status := c.Await(fleet, rig.Status.Ready); status.Release != release || status.Nodes != nodes {
		t.Errorf("the status is %+v, want release %d on %d nodes", status, release, nodes)
	}
}

func post(path, text string, header http.Header) testcluster.Request {
	return testcluster.Request{Fleet: fleet, Method: http.MethodPost, Path: path, Body: text, Header: header}
}

func get(path string) testcluster.Request {
	return testcluster.Request{Fleet: fleet, Method: http.MethodGet, Path: path}
}
