package kernel

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"runtime/debug"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// App is sluice.App, which documents it and converts to it.
type App struct {
	Handler     http.Handler
	Admit       func(w http.ResponseWriter, r *http.Request) (caller string, ok bool)
	Migrations  []string
	Check       func(ctx context.Context) error
	OnTimer     func(ctx context.Context, name string, payload []byte) error
	OnMail      func(ctx context.Context, from string, payload []byte) error
	OnResult    func(ctx context.Context, name string, result []byte, failure error) error
	OnProgress  func(ctx context.Context, name string, part []byte) error
	AllowOrigin func(origin string) bool
	OnMessage   func(ctx context.Context, socket string, message Message) error
	OnSignal    func(ctx context.Context, socket string, message Message) (signal bool)
	OnDrain     func(ctx context.Context, socket string) error
	OnClose     func(ctx context.Context, socket string) error
	OnShutdown  func(ctx context.Context)
	Metrics     prometheus.Gatherer
}

// Validate reports why the app cannot be run.
func (app App) Validate() error {
	if app.Handler == nil {
		return errors.New("the app has no Handler")
	}
	if mux, _ := app.Handler.(*http.ServeMux); mux == http.DefaultServeMux {
		return errors.New("the app's Handler is http.DefaultServeMux, where libraries publish the process's internals: use http.NewServeMux")
	}
	return nil
}

// Message is sluice.Message.
type Message = struct {
	Data   []byte
	Binary bool
}

// shutdownTime is how long App.OnShutdown gets. With the wait for the last answers it is less than a controller waits for an exit.
const shutdownTime = 5 * time.Second

// ShutDown runs App.OnShutdown, and does not wait for one that outlasts its time.
func (app App) ShutDown(ctx context.Context) {
	if app.OnShutdown == nil {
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
		app.OnShutdown(ctx)
	}()
	<-ctx.Done()
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		slog.Error("App.OnShutdown ran out of time", "limit", shutdownTime)
	}
}

// Allows reports whether a page of origin may open a WebSocket to host. Clients other than browsers send none.
func (app App) Allows(origin, host string) bool {
	_, from, _ := strings.Cut(origin, "://")
	return origin == "" || strings.EqualFold(from, host) || app.AllowOrigin != nil && app.AllowOrigin(origin)
}
