// Package sluice turns an ordinary HTTP handler into an app for a Sluice fleet.
//
// A fleet has any number of cells. Each is one named server with its own SQLite
// database, and runs one handler at a time. A handler is one transaction: its
// writes, its socket messages, its timers and its answer are saved together or
// not at all, and nothing leaves the cell before that.
//
// A handler can run more than once for one request, as when its cell moves or its
// node dies. Only what it does through this package and [Tx] takes effect once.
// Do anything else, such as calling another service, in a task: see [Start].
//
// The functions here take the context that Sluice gave the handler, or one derived
// from it. They panic on any other. Once the handler has returned, they fail.
package sluice

import (
	"context"
	"database/sql"
	"fmt"
	"log/slog"
	"net/http"
	"os"

	"github.com/prometheus/client_golang/prometheus"

	"sluice.dev/sluice/internal/node"
	"sluice.dev/sluice/internal/node/app"
	"sluice.dev/sluice/internal/node/goapp"
	"sluice.dev/sluice/internal/protocol/launch"
)

// App is a program for a fleet. Only Handler is required.
//
// Each of the On functions but OnSignal is a transaction, like a request. One that returns an
// error, panics or runs out of time is undone.
type App struct {
	// Handler answers requests. The URL's path is what follows the cell's name, and a
	// Location or a cookie's Path that starts with a slash means the same cell. If it
	// answers 5xx or panics, its writes are undone.
	Handler http.Handler
	// Admit, if set, sees each request and WebSocket handshake before its cell is touched or an
	// answer is replayed. It either names the caller and returns true, or rejects the request.
	//
	// A rejection is whatever Admit has written to w, or else 403. It stores nothing, and makes no
	// cell. Once Admit has written a status or a body, the request is rejected whatever it returns.
	//
	// The handler learns the caller from [Caller], and an Idempotency-Key belongs to that caller,
	// whatever credentials a repeat has. So the name must be the same for one user over time, and
	// differ between users. An empty name admits a request as nobody's. The handler's answer
	// begins with the header that Admit has set, and the handler gets the request as it came, body and all.
	//
	// Admit has [Cell], but no transaction. It runs beside the cell's handler and other calls
	// of itself, and may run more than once for one request. If it panics or outlasts a
	// handler's time, the client gets 500.
	Admit func(w http.ResponseWriter, r *http.Request) (caller string, ok bool)
	// ReadOnly, if set, says which requests only read. Such a request runs on a snapshot of its cell's latest commit, beside the
	// cell's writer and other reads. It sees every write that was answered before it came, and none that is later undone or lost.
	//
	// If its handler writes, or starts a stream, timer, letter or task, that fails with [ErrReadOnly] and the client gets 500.
	//
	// ReadOnly runs after Admit, and like it has no transaction. It is not asked about a WebSocket's handshake.
	ReadOnly func(r *http.Request) bool
	// Detached, if set, says which requests go to Serve in place of Handler. It runs after Admit and before ReadOnly, has no
	// transaction, and is not asked about a WebSocket's handshake.
	Detached func(r *http.Request) bool
	// Serve answers those requests outside a transaction, while their cell serves others. Its answer streams: Flush sends what it has
	// written, and a write waits while the client does not read. Like a task it has [Transact] and [Ask], and it has [Caller].
	//
	// It never runs twice for one request, nor in a rehearsal. Its context ends when its client leaves, when its cell is deleted,
	// replaced or restored, or limits.grace after the cell has moved. From the move on, Transact fails with [ErrMoved].
	Serve http.Handler
	// Migrations are SQL scripts. Before a handler runs in a cell, the
	// cell applies those that it lacks. It knows them only by their position, so
	// never change or remove one that has been deployed: append another. One that
	// does more than add must end with the line `-- migrate:down`, after which nothing runs.
	Migrations []string
	// Check, if set, returns an error if a cell's data breaks the app's rules. It has [Cell] and [Tx],
	// and runs only on copies, during a rollout: of an empty database and each cell once the migrations
	// have run, and after each rehearsed write and a sample of real ones. What it writes is thrown away.
	// Cells that are not whole on a node's disk are only sampled, unless a migration touches rows.
	//
	// A release is stopped if a cell fails it that did not before. Operators see the error's text.
	Check func(ctx context.Context) error

	// OnTimer runs when a timer from [SetTimer] is due. If it fails, it runs again
	// after a second, then after twice as long each time, up to ten minutes.
	OnTimer func(ctx context.Context, name string, payload []byte) error

	// OnMail gets what a cell has sent with [Mail]. If it fails, it runs again as OnTimer does, and later mail from that cell waits.
	OnMail func(ctx context.Context, from string, payload []byte) error

	// OnAsk answers a question that a cell has put with [Ask]. It runs on a snapshot, as a request does that ReadOnly has named, and
	// likewise cannot write. It cannot ask in turn, and may run more than once. An error counts against the release, so put a "no" in the answer.
	OnAsk func(ctx context.Context, from string, payload []byte) (answer []byte, err error)

	// OnRestore runs once, in a transaction of its own, after a cell has been restored or imported. Use it to mend what other
	// cells also know, such as permissions and indexes. No other transaction or read of the app's gets the cell before it
	// has succeeded, but for a question from another cell's OnRestore. So while it fails, the cell's requests get 503.
	OnRestore func(ctx context.Context, cause RestoreCause) error

	// OnResult runs once for each task from [Start], with its result, or with a failure that is
	// [ErrTaskLost] or has the text of the task's error. If it fails, it runs again as OnTimer does.
	// It does not run if the cell has been deleted or replaced, or restored to before the task.
	OnResult func(ctx context.Context, name string, result []byte, failure error) error
	// OnProgress gets each part from [Progress]. If it fails, the task's context ends and OnResult gets that failure.
	OnProgress func(ctx context.Context, name string, part []byte) error

	// Runs has the durable functions that [StartRun] may start, by name. A run goes on through rollouts, rollbacks and crashes: see [Run].
	Runs map[string]RunFunc

	// AllowOrigin says whether pages of another origin, such as "https://example.com", may
	// open WebSockets. By default their handshakes get 403, because they carry the user's cookies.
	AllowOrigin func(origin string) bool
	// OnMessage gets each message from a socket's client, in order. If it fails, the socket is closed with code 1011.
	// Without it, a message closes its socket with code 1003.
	OnMessage func(ctx context.Context, socket string, message Message) error
	// OnSignal, if set, sees each message before OnMessage, and returns true for a signal: one that need not be
	// saved, such as a cursor's place. OnMessage does not get that, and nothing is stored. It can be passed on with [Signal].
	//
	// OnSignal has [Cell] and [Caller], but no transaction, and waits neither for the store nor for other sockets'
	// handlers. It may run more than once for a message. If it panics, the socket is closed with code 1011.
	OnSignal func(ctx context.Context, socket string, message Message) (signal bool)
	// OnDrain is the call that [AwaitDrain] asks for. If it fails, the socket is closed with code 1011.
	OnDrain func(ctx context.Context, socket string) error
	// OnClose runs once when a socket has ended, unless its cell has been deleted or replaced. The socket's state is still there.
	OnClose func(ctx context.Context, socket string) error

	// OnShutdown runs once, after the node's last work and before its process exits, as for flushing traces. It is no
	// transaction and has no cell. Its context ends after five seconds, and so does the process. A node that crashes or is killed skips it.
	OnShutdown func(ctx context.Context)
	// Metrics, such as prometheus.DefaultGatherer, are served with the node's own. Names that the node has, or that start with sluice_, are left out.
	Metrics prometheus.Gatherer
}

// ErrReadOnly is the failure of a write in App.OnAsk, or in a request that App.ReadOnly has named.
var ErrReadOnly = app.ErrReadOnly

// ErrMoved is the failure of [Transact] once the cell has moved to another node, as in a rollout. The transaction has had no effect.
var ErrMoved = app.ErrMoved

// Main runs the app as a node of a fleet, and never returns. Call it from main.
func Main(app App) {
	if err := run(goapp.App(app)); err != nil {
		fmt.Fprintf(os.Stderr, "%s%v\n", launch.StopPrefix, err)
		os.Exit(1)
	}
	os.Exit(0)
}

func run(a goapp.App) error {
	if err := a.Validate(); err != nil {
		return err
	}
	return node.RunLoaded(func(launch.Config) (app.Runtime, error) {
		slog.SetDefault(slog.New(LogHandler(slog.Default().Handler()))) // The node has set up its log by now.
		return a, nil
	})
}

// Cell returns the name of the cell for which a handler, a task or App.Admit runs.
func Cell(ctx context.Context) string { return host(ctx).Cell() }

// Caller returns the name that App.Admit gave the sender of a handler's request, also in App.Serve and its
// transactions, or in OnMessage and OnSignal of the socket's handshake. It is empty anywhere else.
func Caller(ctx context.Context) string { return host(ctx).Caller() }

// Rehearsing reports whether this run is a rehearsal, in which a release is tried on a copy of a cell. All that it
// does through this package and [Tx] is thrown away, and its tasks run only where they can reach nothing. Skip anything
// else that must not happen again, such as a call to another service, and still succeed. It is false for a context that is not Sluice's.
func Rehearsing(ctx context.Context) bool {
	h := goapp.HostOf(ctx)
	return h != nil && h.Rehearsing()
}

// SetRoute names what a handler is doing, such as "GET /notes/{id}", so that a rollout compares it with its like on the
// old release. An http.ServeMux needs no such call, unless middleware gives it a copy of the request. Use a few fixed
// names that hold nobody's data: a node tells 64 apart, and they appear in verdicts. The last call counts.
func SetRoute(ctx context.Context, name string) { host(ctx).SetRoute(name) }

// Tx returns the handler's transaction on its cell's database, for use until the
// handler returns. Sluice ends it: calling Commit or Rollback fails the request.
func Tx(ctx context.Context) *sql.Tx {
	tx := host(ctx).SQL()
	if tx == nil {
		panic(noTransaction)
	}
	return tx
}
