package nodetest

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/engine"
	"sluice.dev/sluice/internal/engine/owner"
	"sluice.dev/sluice/internal/engine/shelf"
	"sluice.dev/sluice/internal/node"
	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/blackbox"
	"sluice.dev/sluice/internal/node/overwrite"
	"sluice.dev/sluice/internal/node/sched"
	"sluice.dev/sluice/internal/protocol/control"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/launch"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/testkit"
)

// A node logs each failure that a test provokes.
func init() { slog.SetDefault(slog.New(slog.DiscardHandler)) }

// Must is testkit.Must, for tests that import this package with a dot.
func Must[T any](value T, err error) T { return testkit.Must(value, err) }

func Check(err error) { Must(0, err) }

// Eventually is testkit.Eventually.
func Eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	testkit.Eventually(t, what, holds)
}

// Stallable is a store whose writes can be held up.
type Stallable struct {
	bucket.Bucket
	Stalled atomic.Bool
	Latency atomic.Int64
}

func (s *Stallable) Put(ctx context.Context, key string, data []byte, when bucket.Condition) (string, error) {
	time.Sleep(time.Duration(s.Latency.Load()))
	for s.Stalled.Load() {
		if err := clock.Sleep(ctx, clock.System(), time.Millisecond); err != nil {
			return "", err
		}
	}
	return s.Bucket.Put(ctx, key, data, when)
}

// World is nodes on real engines, and a test in the place of their gateway and controller.
type World struct {
	// starting guards nodes against the engines and the relays, which call them in the background.
	starting sync.Mutex
	T        testing.TB
	App      App
	Limits   launch.Limits
	Store    *Stallable
	Nodes    []*node.Node
	engines  []*owner.Engine
	// simulated says that the world is on a fake clock.
	simulated bool
	// wrap, if set, comes between each node that starts and its engine.
	Wrap func(engine.Engine) engine.Engine
	// WrapApp, if set, comes between each node that starts and its app.
	WrapApp func(app.Runtime) app.Runtime
	// Linked has Link called as each node starts, before it can have cells.
	Linked bool
	// ExpiryLag, unless zero, is that of each engine that starts.
	ExpiryLag time.Duration
	// WallAhead is a time.Duration by which the nodes' wall clock is wrong. A node goes by that, as one of version 0.3.0 did, until it is told the time.
	WallAhead atomic.Int64
	// Node is the one that holds the cells.
	*node.Node
	Kill context.CancelFunc
	IDs  atomic.Int64
}

var EveryCell = []keyspace.Range{keyspace.Root}

func NewWorld(t testing.TB, app App, adjust ...func(*launch.Limits)) *World {
	return newWorld(t, app, false, adjust)
}

func newWorld(t testing.TB, app App, simulated bool, adjust []func(*launch.Limits)) *World {
	w := &World{T: t, App: app, simulated: simulated, Store: &Stallable{Bucket: bucket.NewMemory()}, Limits: launch.Limits{
		MemoryBytes: 2 << 30, CellBytes: 1 << 30, BodyBytes: 1 << 20, HandlerMillis: 60_000, Sockets: 10_000,
	}}
	for _, f := range adjust {
		f(&w.Limits)
	}
	Check(lease.Provision(t.Context(), record.Store{Bucket: w.Store, Clock: clock.System()}, 0))
	w.Start(1)
	Check(w.Acquire(t.Context(), control.AcquireOrder{Order: control.Order{Target: w.Kernel.Name}, Ranges: EveryCell}))
	return w
}

// inProcess begins each address. Its spaces make it no URL's host, so a node's own calls never reach the network.
const inProcess = "in process "

// TellTime gives the node the right time, as its leader does.
func (w *World) TellTime() {
	Must(w.Report(w.T.Context(), control.ReportOrder{Order: control.Order{Target: w.Kernel.Name, Clock: clock.Reading{At: time.Now().Round(0)}}}))
}

func (w *World) dial(n lease.Node) owner.Peer {
	w.starting.Lock()
	defer w.starting.Unlock()
	return w.engines[Must(strconv.Atoi(n.Addr[len(inProcess):]))]
}

func (w *World) Start(release int) []control.Move {
	config := launch.Config{Node: lease.Node{Name: fmt.Sprint("node", len(w.Nodes)), Release: release}, Limits: w.Limits}
	config.Node.Addr, config.Dir = inProcess+strconv.Itoa(len(w.Nodes)), Must(os.MkdirTemp("", "node"))
	ctx, kill := context.WithCancel(context.Background())
	tuning := owner.DefaultTuning(w.Limits.MemoryBytes, 16<<30)
	tuning.StoredBytes = w.Limits.StoredBytes
	if w.ExpiryLag != 0 {
		tuning.ExpiryLag = w.ExpiryLag
	}
	started := Must(owner.Start(ctx, owner.Config{
		Node: config.Node, Store: record.Store{Bucket: w.Store, Clock: clock.System()}, Disk: shelf.Dir(config.Dir), Log: slog.Default(),
		Dial:     w.dial,
		Calendar: clock.NewCalendar(clock.System(), func() time.Time { return time.Now().Add(time.Duration(w.WallAhead.Load())) }, slog.Default()),
		Tuning:   tuning,
	}))
	var given engine.Engine = started
	if w.Wrap != nil {
		given = w.Wrap(started)
	}
	var runtime app.Runtime = w.App
	if w.WrapApp != nil {
		runtime = w.WrapApp(runtime)
	}
	n := Must(node.New(runtime, given, config))
	if w.simulated {
		n.Kernel.Scheduler.Gate.UseSimulatedTime()
		n.Kernel.Scheduler.GateOf(sched.Question).UseSimulatedTime()
	}
	n.Purger.Store = record.Store{Bucket: w.Store, Clock: clock.System()}
	n.Features.Roster.Beacon.Store = n.Purger.Store
	w.T.Cleanup(func() {
		kill()
		n.Close()
		os.RemoveAll(config.Dir)
	})
	w.starting.Lock()
	defer w.starting.Unlock()
	w.Nodes, w.engines, w.Node, w.Kill = append(w.Nodes, n), append(w.engines, started), n, kill
	if w.Linked {
		w.Link()
	}
	return []control.Move{{To: config.Node, Ranges: EveryCell}}
}

// RollOut hands every cell to a node of the next release.
func (w *World) RollOut() {
	old := w.Node
	Check(old.Handoff(w.T.Context(), control.HandoffOrder{Order: control.Order{Target: old.Kernel.Name}, Moves: w.Start(old.Release() + 1)}))
}

// Crash replaces the node with one that finds the black box as it was at that moment.
func (w *World) Crash() {
	old, dir := w.Node, w.T.TempDir()
	Check(os.WriteFile(dir+"/"+blackbox.FileName, Must(os.ReadFile(old.Copier.Dir+"/"+blackbox.FileName)), 0o600))
	w.Kill()
	moves := w.Start(old.Release())
	order := control.RecoverOrder{Order: control.Order{Target: w.Kernel.Name}, Lost: old.Kernel.Name, Exited: true, Moves: moves, Dir: dir}
	// A lease that lags its mark does not yet name the lost node, so the order is repeated, as the controller's is.
	for tries, lagged := 0, true; lagged && w.Vacant() && tries < 300; tries++ {
		time.Sleep(time.Duration(min(tries, 1)) * 100 * time.Millisecond)
		lagged = Must(lease.Read(w.T.Context(), record.Store{Bucket: w.Store, Clock: clock.System()}, keyspace.Root)).Value.Holder.Name != old.Kernel.Name
		Check(w.Recover(w.T.Context(), order))
	}
}

func (w *World) Request(cell, path string) *link.Request {
	return &link.Request{
		Cell: cell, ID: strconv.FormatInt(1e15+w.IDs.Add(1), 10), Method: http.MethodPost, URI: "/" + cell + path,
		Host: "app.localhost", Header: http.Header{},
	}
}

// Attempt sends an attempt to the present node.
func (w *World) Attempt(r *link.Request) <-chan *link.Response {
	w.starting.Lock()
	n, attempt, done := w.Node, *r, make(chan *link.Response, 1)
	w.starting.Unlock()
	attempt.Node = n.Kernel.Name
	go func() { done <- n.Do(w.T.Context(), &attempt) }()
	return done
}

func Describe(r *link.Response) string {
	if r.Outcome != link.Answered {
		return [...]string{link.Moved: "moved", link.Refused: "refused: ", link.Unknown: "unknown: "}[r.Outcome] + r.Reason
	}
	return fmt.Sprintf("%d %s", r.Status, r.Body)
}

// Expect sends an attempt, and checks the start of its description.
func (w *World) Expect(r *link.Request, want string) *link.Response {
	w.T.Helper()
	return w.ExpectFrom(w.Attempt(r), want)
}

func (w *World) ExpectFrom(done <-chan *link.Response, want string) *link.Response {
	w.T.Helper()
	response := <-done
	if got := Describe(response); len(got) < len(want) || got[:len(want)] != want {
		w.T.Fatalf("got %q, want %q", got, want)
	}
	return response
}

func (w *World) Commits(cell string) uint64 { return Must(w.Begin(w.T.Context(), cell)).Info().Commit }

// Counter is an app whose requests add one to their cell's number and answer with
// it. A path of /read only answers, and the handlers in extra run after adding.
func Counter(extra map[string]http.HandlerFunc) App {
	return App{
		Migrations: []string{`CREATE TABLE counter (n); INSERT INTO counter VALUES (0)`},
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/read" {
				Add(r.Context())
			}
			if handler := extra[r.URL.Path]; handler != nil {
				handler(w, r)
			}
			var n int
			Check(From(r.Context()).Tx.QueryRow(`SELECT n FROM counter`).Scan(&n))
			fmt.Fprintf(w, "n=%d.", n)
		}),
	}
}

func Add(ctx context.Context) { Must(From(ctx).Tx.Exec(`UPDATE counter SET n = n + 1`)) }

// HoldUp is a handler that ignores its context until the test releases it or ends.
type HoldUp struct {
	Entered atomic.Int64
	Release context.CancelFunc
	until   context.Context
}

func NewHoldUp(t testing.TB) *HoldUp {
	h := new(HoldUp)
	h.until, h.Release = context.WithCancel(t.Context())
	return h
}

func (h *HoldUp) Serve(http.ResponseWriter, *http.Request) {
	h.Entered.Add(1)
	<-h.until.Done()
}

func (h *HoldUp) Await(t testing.TB, n int64) {
	t.Helper()
	Eventually(t, fmt.Sprint(n, " handlers run"), func() bool { return h.Entered.Load() == n })
}

// Overwrite replaces all of a cell with a file, unless objection has one.
func (w *World) Overwrite(cell string, file *io.SectionReader, wake int64, objection func(empty bool) error) error {
	return w.Features.Overwriter.Transact(w.T.Context(), w.Kernel, sched.Request, cell, overwrite.Content{File: file, Wake: wake}, objection)
}

// RenumberTo gives the node a rollback's number.
func (w *World) RenumberTo(release int) {
	Check(w.Renumber(w.T.Context(), control.RenumberOrder{Order: control.Order{Target: w.Kernel.Name}, Release: release}))
}

// WantRelease checks the number that an answer carries.
func WantRelease(t *testing.T, r *link.Response, want string) {
	t.Helper()
	if got := r.Header["Sluice-Release"]; !slices.Equal(got, []string{want}) {
		t.Errorf("Sluice-Release is %q, want %s", got, want)
	}
}
