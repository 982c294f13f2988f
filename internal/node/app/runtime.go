package app

import (
	"context"
	"database/sql"
	"database/sql/driver"

	"github.com/prometheus/client_golang/prometheus"

	"sluice.dev/sluice/internal/protocol/tracing"
)

// Runtime runs an app's code. Its methods are safe for concurrent use.
type Runtime interface {
	// Manifest describes the app. The node asks once.
	Manifest() Manifest
	// Run gives the app an event of a kind that its manifest has, and returns when the app has dealt with it. The error is the
	// app's failure, which is a *Crash if its code broke off. The node stops waiting when ctx ends, and the host then refuses the app.
	Run(ctx context.Context, e Event, host Host) (Outcome, error)
	// Deadlock is called once for each run that has outlasted its time. If that run will never use the processor again,
	// it says why. If it returns nil, the run counts against its cell until it returns.
	Deadlock() error
	// Gatherer has the app's own metrics.
	prometheus.Gatherer
	// ShutDown follows the node's last work. It returns within five seconds.
	ShutDown(ctx context.Context)
}

// Manifest is what a node knows of its app without running it.
type Manifest struct {
	// Migrations are SQL scripts, which the node applies to a cell before it gives the app an event there.
	Migrations []string
	// Kinds are those of the events that the app takes.
	Kinds Kind
	// Runs has the names of the app's runs, in order.
	Runs []string
	// NamesPages says that the app gives every page its Content-Type, so that an answer without one is none.
	NamesPages bool
	// BindsTimes says that the app can give a statement a time.Time, which the node then stores in the cell's form.
	BindsTimes bool
}

// Has reports whether the app takes events of a kind.
func (m Manifest) Has(kind Kind) bool { return m.Kinds&kind != 0 }

// Host is the node, as the app's code sees it during one event. It is safe for concurrent use.
type Host interface {
	Cell() string
	// Caller is whom OnAdmit named, for a request or a socket's message.
	Caller() string
	// Rehearsing reports whether all that the app does will be thrown away.
	Rehearsing() bool
	// Cause is the request that the event goes back to.
	Cause() tracing.Cause

	// SQL returns the cell's transaction, or nil if the event has none. The node ends it.
	SQL() *sql.Tx
	// Query begins a statement in that transaction, with SQLite's own types in place of Go's. If script is set, it also runs several that have no arguments.
	// It must not be called once Run has returned.
	Query(query string, args []driver.NamedValue, script bool) (Rows, error)
	// Fetching reports whether a statement or an effect is waiting for the cell's bytes.
	Fetching() bool
	// Memory returns the values that the app keeps for the cell, or nil if the event has no transaction.
	Memory() Memory
	// Do carries out an effect. One that is part of a transaction is undone with that, or with a savepoint, unless it is Go.
	// ctx matters only to Progress and Transact, which wait.
	Do(ctx context.Context, e Effect) (Reply, error)

	// SetRoute names what the app is doing, so that it is compared with its like. The last call counts.
	SetRoute(name string)
	// SetDefaultRoute is SetRoute, unless the event has a route already.
	SetDefaultRoute(name string)
}

// Crash is the failure of app code that broke off, as by a panic or an uncaught exception.
type Crash struct {
	// Text is what the code said, and may hold users' data.
	Text string
	// Stack is for the log. Place, if known, is its first line of the app's source, as FILE:LINE.
	Stack, Place string
}

func (c *Crash) Error() string { return c.Text }

// At returns " at FILE:LINE", or nothing.
func (c *Crash) At() string {
	if c.Place == "" {
		return ""
	}
	return " at " + c.Place
}
