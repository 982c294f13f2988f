// Package sluicetest runs an app's cells inside a test, with no cluster.
//
// A [Fleet] is a real gateway and a real node on loopback, over a store in memory.
// So requests, migrations, timers, WebSockets and limits behave as in production,
// and a test can advance the clock, roll out a new release or crash the node while its clients stay connected.
package sluicetest

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice"
	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/gateway"
	"sluice.dev/sluice/internal/node"
	"sluice.dev/sluice/internal/node/goapp"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/protocol/migration"
	"sluice.dev/sluice/internal/protocol/paths"
	"sluice.dev/sluice/internal/protocol/testclock"
)

// name is the fleet's name and its ID.
const name = "test"

var everyCell = []keyspace.Range{keyspace.Root}

// Fleet is a fleet of one node. Its methods are safe for concurrent use.
type Fleet struct {
	// URL is where clients reach the fleet: a request for a cell goes to URL + "/CELL/path", unless the fleet has routes.
	URL string

	ctx         context.Context
	cancel      context.CancelFunc
	running     sync.WaitGroup
	front       *httptest.Server
	stopGateway func()
	store       bucket.Bucket
	config      launch.Config
	client      *rpc.Client
	// feedURL is where entries go. Unless the fleet file says otherwise, that is consumer.
	feedURL  string
	consumer *consumer

	mu      sync.Mutex
	current *process
	// nodes counts those that have not ended. One that has been replaced goes on while it has tasks.
	nodes    atomic.Int64
	started  int
	releases int
	// applied has the migrations of the releases that have held the cells.
	applied migration.Ledger
}

// process stands in for a node's process.
type process struct {
	control.Node
	identity lease.Node
	app      sluice.App
	kill     func()
}

// New starts a fleet with the default limits, and closes it when the test ends.
func New(t testing.TB, app sluice.App) *Fleet {
	t.Helper()
	f, err := Start(app, "")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(f.Close)
	return f
}

// Start starts a fleet, which must be closed. It has the limits and the routes that the text of a
// fleet file sets, or the default ones if that is empty. Like a first
// deploy, it fails if the migrations cannot be applied to an empty database.
func Start(app sluice.App, fleetFile string) (_ *Fleet, err error) {
	file, err := fleet.ParseFile([]byte(cmp.Or(fleetFile, "name: "+name)))
	if err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp("", "sluicetest")
	if err != nil {
		return nil, err
	}
	settings, whole := cluster.Config{Secret: rand.Text(), Domain: "localhost"}, bucket.NewMemory()
	f := &Fleet{
		releases: 1,
		store:    bucket.Within(whole, cluster.DataPrefix(name)),
		config:   launch.Config{Fleet: name, Dir: dir, Credentials: settings.Credentials(cluster.Nodes(name)), Limits: file.Limits.Launch(), FixedTimes: true, FeedSecret: FeedSecret},
	}
	f.config.TestClock = filepath.Join(dir, "clock")
	f.client = rpc.NewClient(f.config.Credentials)
	f.consumer = startConsumer()
	f.feedURL = cmp.Or(file.Feed.IfLocal().URL, f.consumer.URL)
	f.ctx, f.cancel = context.WithCancel(context.Background())
	defer func() {
		if err != nil {
			f.Close()
		}
	}()

	described := fleet.Fleet{ID: name, Name: name, Releases: []fleet.Release{{Number: 1, Config: fleet.Config{Limits: file.Limits, Routes: file.Routes}}}}
	_, err = record.Swap(f.ctx, record.Store{Bucket: whole, Clock: clock.System()}, fleet.Key(name), record.Record[fleet.Fleet]{}, described)
	if err = errors.Join(err, testclock.Write(f.config.TestClock, 0), lease.Provision(f.ctx, record.Store{Bucket: f.store, Clock: clock.System()}, 0)); err != nil {
		return nil, err
	}
	if f.current, err = f.startNode(app, 1); err != nil {
		return nil, err
	}
	if err := f.tryEmpty(f.current); err != nil {
		return nil, err
	}
	if err := f.current.Acquire(f.ctx, control.AcquireOrder{Order: f.current.order(), Ranges: everyCell}); err != nil {
		return nil, err
	}
	return f, f.startGateway(gateway.Config{Cluster: settings, Bucket: whole, Log: slog.New(slog.DiscardHandler)})
}

// startGateway puts a proxy in front, because the gateway wants a host name that not every machine resolves.
func (f *Fleet) startGateway(config gateway.Config) (err error) {
	if config.Listener, err = net.Listen("tcp", "127.0.0.1:0"); err != nil {
		return err
	}
	transport := &http.Transport{MaxIdleConnsPerHost: 256, DisableCompression: true}
	stop := f.spawn(func(ctx context.Context) error { return gateway.Run(ctx, config) })
	f.stopGateway = func() {
		transport.CloseIdleConnections() // One that was never used would hold up the gateway's shutdown.
		stop()
	}
	f.front = httptest.NewServer(&httputil.ReverseProxy{Transport: transport, Rewrite: func(r *httputil.ProxyRequest) {
		r.Out.URL.Scheme, r.Out.URL.Host, r.Out.Host = "http", config.Listener.Addr().String(), name+".localhost"
		r.Out.URL.RawPath = paths.Escaped(r.In.URL.RawPath)
		// The proxy has dropped these, which a gateway passes on.
		r.Out.URL.RawQuery = r.In.URL.RawQuery
		for _, header := range []string{"Forwarded", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto"} {
			r.Out.Header[header] = r.In.Header[header]
		}
		if r.In.Header.Get("Origin") == "http://"+r.In.Host {
			r.Out.Header.Set("Origin", "http://"+r.Out.Host)
		}
		// The server closes the body as the answer begins. A later read past its end would fail, and cut the answer short.
		if r.Out.ContentLength > 0 {
			r.Out.Body = io.NopCloser(io.LimitReader(r.Out.Body, r.Out.ContentLength))
		}
	}})
	f.URL = f.front.URL
	return nil
}

func (f *Fleet) startNode(app sluice.App, release int) (*process, error) {
	err := goapp.App(app).Validate()
	if err != nil {
		return nil, err
	}
	if _, _, err := migration.Read(app.Migrations); err != nil { // The node would only log why it has stopped.
		return nil, err
	}
	config := f.config
	if config.Dir, err = os.MkdirTemp(config.Dir, "node"); err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	f.started++
	config.Node = lease.Node{Name: fmt.Sprint("node-", f.started), Addr: listener.Addr().String(), Release: release}
	f.nodes.Add(1)
	kill := f.spawn(func(ctx context.Context) error {
		defer f.nodes.Add(-1)
		return node.Serve(ctx, goapp.App(app), config, f.store, listener)
	})
	p := &process{control.Dial(f.client, config.Node.Addr), config.Node, app, kill}
	_, err = p.Report(f.ctx, control.ReportOrder{Order: p.order(), FeedURL: &f.feedURL})
	return p, err
}

// spawn runs a part of the fleet until stop is called, or the fleet is closed.
func (f *Fleet) spawn(run func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(f.ctx)
	exited := make(chan struct{})
	f.running.Go(func() {
		defer close(exited)
		if err := run(ctx); err != nil && ctx.Err() == nil {
			slog.Error("sluicetest: a part of the fleet stopped", "error", err)
		}
	})
	return func() {
		cancel()
		<-exited
	}
}

func (p *process) order() control.Order { return control.Order{Target: p.identity.Name} }

func (p *process) takeAll() []control.Move {
	return []control.Move{{To: p.identity, Ranges: everyCell}}
}

// Deploy makes app the next release and moves every cell to it. To test a rollback, deploy the earlier app again.
//
// As in a real fleet, it is refused if it has edited a migration that a cell may have applied, and its migrations and Check are first rehearsed on
// a copy of each cell. If a cell fails them, the error names it, and the release that was there goes on serving. Requests are not rehearsed.
func (f *Fleet) Deploy(app sluice.App) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	old := f.current
	f.releases++ // One that is stopped has used up its number, too.
	next, err := f.startNode(app, f.releases)
	if err != nil {
		return err
	}
	if err = f.compareMigrations(old, next); err == nil {
		err = f.rehearse(old, next)
	}
	if err != nil {
		next.kill()
		return err
	}
	if err := old.Handoff(f.ctx, control.HandoffOrder{Order: old.order(), Moves: next.takeAll()}); err != nil {
		return err
	}
	f.current = next
	return old.Retire(f.ctx, old.order())
}

// rehearse returns once every cell has passed, or some have failed.
func (f *Fleet) rehearse(old, next *process) error {
	order := control.ReportOrder{Order: old.order(), Rehearsal: &control.RehearsalOrder{To: next.identity, Ranges: everyCell}}
	for {
		report, err := old.Report(f.ctx, order)
		if err != nil {
			return err
		}
		for _, failure := range report.Rehearsal.Failures {
			err = errors.Join(err, fmt.Errorf("the release fails its rehearsal %s", failure))
		}
		if err != nil || len(report.Rehearsal.Passed) > 0 {
			_, stopping := old.Report(f.ctx, control.ReportOrder{Order: old.order()})
			return errors.Join(err, stopping)
		}
		if err := clock.Sleep(f.ctx, clock.System(), 2*time.Millisecond); err != nil {
			return err
		}
	}
}

// Crash stops the node without warning, and has a new one recover its cells from the store alone.
func (f *Fleet) Crash() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	old := f.current
	_ = f.noteMigrations(old) // It may have stopped already.
	old.kill()
	next, err := f.startNode(old.app, old.identity.Release)
	if err != nil {
		return err
	}
	f.current = next
	return next.Recover(f.ctx, control.RecoverOrder{Order: next.order(), Lost: old.identity.Name, Exited: true, Moves: next.takeAll()})
}

// Close stops the fleet and deletes its data.
func (f *Fleet) Close() {
	if f.front != nil {
		f.front.CloseClientConnections()
		f.front.Close()
		f.stopGateway() // It needs the node to close its sockets.
	}
	f.cancel()
	f.running.Wait()
	f.client.Close()
	f.consumer.Close()
	os.RemoveAll(f.config.Dir)
}
