package admin

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/controller/chart"
	"sluice.dev/sluice/internal/controller/restorer"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/protocol/purge"
)

// world is two API servers whose controllers share their records, and act only when a test does it for them.
type world struct {
	t       *testing.T
	config  cluster.Config
	bucket  *bucket.Memory
	addrs   []string
	servers []*httptest.Server
	client  *Client
	program string
	// epoch picks the leader: the server with index epoch%2.
	epoch atomic.Uint64
	// ahead is a time.Duration by which the cluster's clock differs from this machine's.
	ahead atomic.Int64
	// unconfirmed says that the leader has lost the store.
	unconfirmed atomic.Bool
	// outdated says that a program of an earlier version has cells.
	outdated atomic.Bool
	// intercept, if set, stands between the network and the first server.
	intercept atomic.Pointer[func(http.ResponseWriter, *http.Request, http.Handler)]

	mu        sync.Mutex
	fleets    map[string]fleet.Fleet
	version   uint64
	changed   chan struct{}
	health    fleet.Health
	problems  []string
	hosts     []fleet.HostStatus
	nodes     []fleet.NodeStatus
	events    []fleet.Event
	traffic   chart.Traffic
	processes []fleet.Process
	// deeds has what Record was given, unless it fails with unrecorded.
	deeds      []string
	unrecorded error
	holders    map[keyspace.Range]lease.Node
	// embellish, if set, adds to the status of a fleet.
	embellish func(*fleet.Status)
}

func digestOf(data []byte) string {
	sum := sha256.Sum256(data)
	return hex.EncodeToString(sum[:])
}

// newWorld has the fleet "notes", whose release 1 is complete.
func newWorld(t *testing.T) *world {
	w := &world{
		t: t, config: cluster.Config{Secret: "a secret", Domain: "example.test", PreviewDomain: "pr.previews.test"}, bucket: bucket.NewMemory(), program: digestOf([]byte("program")),
		fleets: map[string]fleet.Fleet{}, version: 1, changed: make(chan struct{}),
		hosts: []fleet.HostStatus{{Name: "h1", Reachable: true}},
	}
	for i := range uint64(2) {
		api := NewServer(Config{Controller: fakeController{w, i}, Cluster: w.config, Bucket: w.bucket})
		server := httptest.NewServer(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
			if intercept := w.intercept.Load(); intercept != nil && i == 0 {
				(*intercept)(rw, r, api)
			} else {
				api.ServeHTTP(rw, r)
			}
		}))
		t.Cleanup(server.Close)
		w.addrs, w.servers = append(w.addrs, server.Listener.Addr().String()), append(w.servers, server)
	}
	w.client = w.clientWith(w.config.Credentials(cluster.Admin).Token)
	_, err := w.bucket.Put(t.Context(), cluster.ProgramKey(w.program), []byte("compressed"), bucket.Condition{})
	w.must(err)
	w.apply("name: notes")
	w.deploy(fleet.Options{})
	w.complete("notes")
	return w
}

func (w *world) must(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) clientWith(token string) *Client {
	return NewClient(cluster.Context{Admin: w.addrs, Gateways: []string{"http://127.0.0.1:8080"}, Domain: "example.test", Credentials: rpc.Credentials{Token: token}})
}

func (w *world) apply(text string) {
	w.t.Helper()
	file, err := fleet.ParseFile([]byte(text))
	w.must(err)
	_, err = Apply.Call(w.t.Context(), w.client, NewChange(file.Name, file))
	w.must(err)
}

func (w *world) deploy(o fleet.Options) int {
	w.t.Helper()
	receipt, err := Deploy.Call(w.t.Context(), w.client, NewChange("notes", Program{Digest: w.program, Cause: "deploy", Options: o}).Under(fleet.Order{Force: true}))
	w.must(err)
	return receipt.Release
}

// seen is an order from somebody who looks at "notes" now.
func (w *world) seen() fleet.Order { return fleet.Order{Seen: w.fleet("notes").Seen()} }

// remake deletes "notes" and makes it again, with as many releases, all complete.
func (w *world) remake() {
	releases := w.fleet("notes").Newest().Number
	w.edit(func() { delete(w.fleets, "notes") })
	w.apply("name: notes")
	for range releases {
		w.deploy(fleet.Options{})
		w.complete("notes")
	}
}

func (w *world) edit(change func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change()
	w.version++
	close(w.changed)
	w.changed = make(chan struct{})
}

func (w *world) progress(name string, change func(p *fleet.Progress, newest int)) {
	w.edit(func() {
		f := w.fleets[name]
		change(&f.Progress, f.Newest().Number)
		w.fleets[name] = f
	})
}

func (w *world) complete(name string) {
	w.progress(name, func(p *fleet.Progress, newest int) { *p = p.After(newest, fleet.Completed{}).EndTrial() })
}

func (w *world) condemn(verdict string) {
	w.progress("notes", func(p *fleet.Progress, newest int) {
		*p = p.After(newest, fleet.Judged{Verdict: verdict})
		p.Rollout = fleet.Rollout{Release: newest}
	})
}

func (w *world) fleet(name string) fleet.Fleet {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.fleets[name]
}

func statusOf(err error) int {
	if refusal, ok := errors.AsType[*rpc.Error](err); ok {
		return refusal.Status
	} else if err != nil {
		return 0
	}
	return http.StatusOK
}

type fakeController struct {
	*world
	index uint64
}

func (c fakeController) Leader() (cluster.Leader, bool) {
	epoch := c.epoch.Load()
	return cluster.Leader{AdminAddr: c.addrs[epoch%2], Epoch: epoch + 1}, epoch%2 == c.index
}

func (fakeController) Guide(string) (string, error) { return "", nil }

func (fakeController) NotePurge(context.Context, string, purge.ID) error { return nil }

func (fakeController) Reporting(string) ([]string, error) { return nil, nil }

func (c fakeController) Outdated(string) (bool, error) { return c.outdated.Load(), nil }

func (c fakeController) Confirmed() bool { return c.epoch.Load()%2 == c.index && !c.unconfirmed.Load() }

func (c fakeController) Update(_ context.Context, name string, change func(fleet.Fleet) (fleet.Fleet, error)) (next fleet.Fleet, err error) {
	c.edit(func() {
		if next, err = change(c.fleets[name]); err == nil {
			c.fleets[name] = next
		}
	})
	return next, err
}

func (c fakeController) Fleet(name string) (fleet.Fleet, error) {
	if f := c.fleet(name); f.Exists() {
		return f, nil
	}
	return fleet.Fleet{}, fleet.ErrUnknown
}

func (c fakeController) Fleets() ([]fleet.Fleet, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Collect(maps.Values(c.fleets)), nil
}

func (c fakeController) Status(ctx context.Context, name string, known uint64) (fleet.Status, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if changed := c.changed; known == c.version {
		c.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		c.mu.Lock()
	}
	f, ok := c.fleets[name]
	if !ok {
		return fleet.Status{}, fleet.ErrUnknown
	}
	newest := f.Newest().Number
	s := fleet.Status{
		Name: name, Seen: f.Seen(), Health: cmp.Or(c.health, fleet.Healthy), Problems: c.problems, Version: c.version, Release: newest, Phase: fleet.RollingOut, Done: f.Progress.Reached(newest),
		AwaitsPromotion: f.Seen().Stage != 0 && f.Promoted <= f.Progress.Rollout.Passed,
		Verdict:         f.Progress.Verdict(newest), Paused: f.Paused, Deleting: f.Deleted, Asleep: f.Parent != "",
	}
	if f.Parent == "" {
		s.NodeList, s.Nodes = c.nodes, len(c.nodes)
	}
	if c.embellish != nil {
		c.embellish(&s)
	}
	if s.Done {
		s.Phase = fleet.Ready
	} else if f.Paused || s.Verdict != "" || s.AwaitsPromotion {
		s.Phase = fleet.Paused
	}
	return s, nil
}

func (c fakeController) Events(_ context.Context, name string, after uint64) ([]fleet.Event, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(c.events), func(e fleet.Event) bool { return name != "notes" || e.Seq <= after }), nil
}

func (c fakeController) Record(_ context.Context, name string, e fleet.Event) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.unrecorded != nil {
		return c.unrecorded
	}
	c.deeds = append(c.deeds, name+": "+e.Text())
	return nil
}

func (fakeController) AwaitTime(context.Context, time.Time) error { return nil }

func (fakeController) UnknownTime() string { return "" }

func (c fakeController) Time() clock.Reading {
	return clock.Reading{At: time.Now().Add(time.Duration(c.ahead.Load()))}
}

func (c fakeController) Processes(context.Context) ([]fleet.Process, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.processes), nil
}

func (c fakeController) Traffic(string) (chart.Traffic, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.traffic, nil
}

func (c fakeController) Hosts() ([]fleet.HostStatus, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.hosts, nil
}

func (fakeController) Drain(context.Context, string, bool) error { return nil }

// DryRun names in its reason what it was asked to rehearse.
func (fakeController) DryRun(_, _ string, release fleet.Release) (fleet.DryRun, error) {
	return fleet.DryRun{Reason: release.Digest}, nil
}

func (fakeController) Rekey(context.Context) error { return nil }

func (fakeController) Restorer(string) (*restorer.Restorer, error) {
	return nil, fleet.ConflictError("this controller restores nothing")
}

func (c fakeController) Holders(context.Context, string, ...keyspace.Range) (map[keyspace.Range]lease.Node, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.holders, nil
}
