package goapp

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"runtime/debug"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"sluice.dev/sluice/internal/node/app"
)

// App is sluice.App, which documents it and converts to it. It is an app.Runtime.
type App struct {
	Handler     http.Handler
	Admit       func(w http.ResponseWriter, r *http.Request) (caller string, ok bool)
	ReadOnly    func(r *http.Request) bool
	Detached    func(r *http.Request) bool
	Serve       http.Handler
	Migrations  []string
	Check       func(ctx context.Context) error
	OnTimer     func(ctx context.Context, name string, payload []byte) error
	OnMail      func(ctx context.Context, from string, payload []byte) error
	OnAsk       func(ctx context.Context, from string, payload []byte) (answer []byte, err error)
	OnRestore   func(ctx context.Context, cause app.RestoreCause) error
	OnResult    func(ctx context.Context, name string, result []byte, failure error) error
	OnProgress  func(ctx context.Context, name string, part []byte) error
	Runs        map[string]func(ctx context.Context, run *Run, input []byte) error
	AllowOrigin func(origin string) bool
	OnMessage   func(ctx context.Context, socket string, message Message) error
	OnSignal    func(ctx context.Context, socket string, message Message) (signal bool)
	OnDrain     func(ctx context.Context, socket string) error
	OnClose     func(ctx context.Context, socket string) error
	OnShutdown  func(ctx context.Context)
	Metrics     prometheus.Gatherer
}

// Validate reports why the app cannot be run.
func (a App) Validate() error {
	if a.Handler == nil {
		return errors.New("the app has no Handler")
	}
	if (a.Detached == nil) != (a.Serve == nil) {
		return errors.New("the app must have both Detached and Serve, or neither")
	}
	for name, handler := range map[string]http.Handler{"Handler": a.Handler, "Serve": a.Serve} {
		if mux, _ := handler.(*http.ServeMux); mux == http.DefaultServeMux {
			return fmt.Errorf("the app's %s is http.DefaultServeMux, where libraries publish the process's internals: use http.NewServeMux", name)
		}
	}
	return nil
}

// Manifest implements app.Runtime.
func (a App) Manifest() app.Manifest {
	m := app.Manifest{Migrations: a.Migrations, Runs: slices.Sorted(maps.Keys(a.Runs)), BindsTimes: true, Kinds: app.OnRequest | app.OnTask | app.OnTransact}
	for kind, has := range map[app.Kind]bool{
		app.OnAdmit: a.Admit != nil, app.OnReadOnly: a.ReadOnly != nil, app.OnOrigin: a.AllowOrigin != nil, app.OnCheck: a.Check != nil,
		app.OnTimer: a.OnTimer != nil, app.OnMail: a.OnMail != nil, app.OnResult: a.OnResult != nil, app.OnProgress: a.OnProgress != nil,
		app.OnDetached: a.Detached != nil, app.OnServe: a.Serve != nil,
		app.OnRun: len(a.Runs) > 0, app.OnAsk: a.OnAsk != nil, app.OnRestore: a.OnRestore != nil,
		app.OnMessage: a.OnMessage != nil, app.OnSignal: a.OnSignal != nil, app.OnDrain: a.OnDrain != nil, app.OnClose: a.OnClose != nil,
	} {
		if has {
			m.Kinds |= kind
		}
	}
	return m
}

// Gather implements app.Runtime.
func (a App) Gather() (_ []*dto.MetricFamily, err error) {
	if a.Metrics == nil {
		return nil, nil
	}
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("it panicked: %v", p)
		}
	}()
	families, err := a.Metrics.Gather()
	return slices.Clone(families), err
}

// Message is sluice.Message.
type Message = struct {
	Data   []byte
	Binary bool
}

// shutdownTime is how long App.OnShutdown gets. With the wait for the last answers it is less than a controller waits for an exit.
const shutdownTime = 5 * time.Second

// ShutDown implements app.Runtime. It runs App.OnShutdown, and does not wait for one that outlasts its time.
func (a App) ShutDown(ctx context.Context) {
	if a.OnShutdown == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, shutdownTime)
	defer cancel()
	go func() {
		defer cancel()
		defer func() {
			if p := recover(); p != nil {
				slog.Error("App.OnShutdown panicked", "error", p, "stack", string(debug.Stack()))
			}
		}()
		a.OnShutdown(ctx)
	}()
	<-ctx.Done()
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		slog.Error("App.OnShutdown ran out of time", "limit", shutdownTime)
	}
}
