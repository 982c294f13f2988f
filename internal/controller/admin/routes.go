package admin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/cellops"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// routes is the only way into the API. Each path has a rule, which is applied before its handler runs.
type routes map[string]route

type route struct {
	rule  access
	mount func(*http.ServeMux)
}

// add panics at a rule that states too little, so a controller with such a route does not start.
func (r routes) add(path string, rule access, input any, mount func(*http.ServeMux)) {
	if _, aboutCell := input.(cellNamer); rule.role.Check() != nil || aboutCell && !rule.early {
		panic(path + " must state the role that it needs, and with touches if it names a cell")
	}
	r[path] = route{rule, mount}
}

func (r routes) handler() http.Handler {
	mux := http.NewServeMux()
	for _, route := range r {
		route.mount(mux)
	}
	return mux
}

// guarded runs f if the rule lets the caller make the call, and records it as the rule says.
func guarded[Out any](ctx context.Context, s *server, rule access, in any, f func(context.Context) (Out, error)) (out Out, err error) {
	var name string
	if ref, ok := in.(about); ok {
		name = ref.fleetName()
	}
	err = s.admit(ctx, rule, name)
	admitted := err == nil
	if admitted {
		err = s.checkPin(in, name)
	}
	if err == nil && rule.deed != "" {
		var d *deed
		d, err = newDeed(ctx, name, rule.deed, in)
		ctx = context.WithValue(ctx, deedKey{}, d)
	}
	if err == nil && rule.early {
		err = s.record(ctx, deedOf(ctx))
	}
	if err == nil {
		out, err = f(ctx)
	}
	// An ID is never reused, so one that has the name before and after had it throughout.
	if err == nil && !rule.settles {
		err = s.checkPin(in, name)
	}
	if err == nil {
		err = s.record(ctx, deedOf(ctx))
	}
	if err == nil && rule.deed != "" && !rule.early {
		err = s.confirmChange(ctx)
	}
	err = s.unlessOutdated(refusal(err, name))
	if d, hasDeed := ctx.Value(deedKey{}).(*deed); !admitted || refusalStatus(denial(err)) == http.StatusForbidden || hasDeed && d != nil && !d.settled {
		s.noteRefusal(ctx, rule.deed, in, err)
	}
	return out, err
}

// serve mounts f for the callers that the rule lets through.
func serve[In, Out any](s *server, e Endpoint[In, Out], rule access, f func(context.Context, In) (Out, error)) {
	s.routes.add(string(e), rule, *new(In), func(mux *http.ServeMux) {
		rpc.Handle(mux, string(e), func(ctx context.Context, in In) (Out, error) {
			return guarded(ctx, s, rule, in, func(ctx context.Context) (Out, error) { return f(ctx, in) })
		})
	})
}

// serveStream is serve for an answer that is not JSON.
func serveStream[In about](s *server, path string, rule access, f func(context.Context, In, io.Writer) error) {
	s.routes.add(path, rule, *new(In), func(mux *http.ServeMux) {
		rpc.HandleStream(mux, path, func(ctx context.Context, in In, w io.Writer) error {
			w = checkedWriter{w, func() error { return stillKnown(ctx) }}
			_, err := guarded(ctx, s, rule, in, func(ctx context.Context) (None, error) { return None{}, f(ctx, in, w) })
			return err
		})
	})
}

// serveUpload is serve for a request whose body is not JSON, and that has no answer. parse finds its input in the URL.
// The body fails once it has brought no bytes for the patience.
func serveUpload[In any](s *server, path string, rule access, patience time.Duration, parse func(*http.Request) In, f func(context.Context, In, io.Reader) error) {
	serveExchange(s, path, rule, patience, parse, func(ctx context.Context, in In, body io.Reader, _ io.Writer) error { return f(ctx, in, body) })
}

// serveExchange is serveUpload with a short answer, which is sent once f has succeeded.
func serveExchange[In any](s *server, path string, rule access, patience time.Duration, parse func(*http.Request) In, f func(context.Context, In, io.Reader, io.Writer) error) {
	s.routes.add(path, rule, *new(In), func(mux *http.ServeMux) {
		mux.HandleFunc("POST "+path, func(w http.ResponseWriter, r *http.Request) {
			ctx, in := r.Context(), parse(r)
			body := checkedBody{r.Body, http.NewResponseController(w), patience, func() error { return stillKnown(ctx) }}
			var answer bytes.Buffer
			if _, err := guarded(ctx, s, rule, in, func(ctx context.Context) (None, error) { return None{}, f(ctx, in, body, &answer) }); err != nil {
				rpc.Fail(w, err)
				return
			}
			w.Write(answer.Bytes())
		})
	})
}

// mountLeader serves the calls about the leader, which every caller may make. Leader is the one call that a standby answers.
func (s *server) mountLeader() {
	s.routes.add(string(Leader), looks(Viewer).ofAnyFleet().orPreviewToken(always).onDashboard(), None{}, func(mux *http.ServeMux) {
		rpc.Handle(mux, string(Leader), func(context.Context, None) (Leadership, error) {
			leader, leading := s.Controller.Leader()
			return Leadership{
				Leader: leader, Leading: leading, Unconfirmed: leading && !s.Controller.Confirmed(),
				PreviewDomain: s.Cluster.PreviewDomain, UnknownTime: s.Controller.UnknownTime(),
			}, nil
		})
	})
}

// about is the input of a call about one fleet.
type about interface{ fleetName() string }

func (r Ref) fleetName() string { return r.Fleet }

// pinned is the input of a call that has a Pin.
type pinned interface{ fleetID() string }

func (p Pin) fleetID() string { return p.ID }

func (s *server) checkPin(in any, name string) error {
	pin, ok := in.(pinned)
	if !ok || pin.fleetID() == "" {
		return nil
	}
	f, err := s.Controller.Fleet(name)
	if errors.Is(err, fleet.ErrUnknown) || err == nil && f.ID != pin.fleetID() {
		return &rpc.Error{Status: http.StatusNotFound, Message: name + " was deleted"}
	}
	return err
}

// refusal gives an error the status that tells a client what to do about it.
func refusal(err error, name string) error {
	var status int
	switch {
	case errors.Is(err, fleet.ErrNotLeader):
		status = http.StatusServiceUnavailable
	case errors.Is(err, fleet.ErrUnknown) && name != "":
		status, err = http.StatusNotFound, fmt.Errorf("there is no fleet named %q", name)
	case errors.Is(err, fleet.ErrUnknown):
		status = http.StatusNotFound
	case errors.As(err, new(fleet.InvalidError)):
		status = http.StatusBadRequest
	case errors.As(err, new(fleet.ForbiddenError)):
		status = http.StatusForbidden
	case errors.As(err, new(fleet.ConflictError)), errors.As(err, new(cellops.Damaged)):
		status = http.StatusConflict
	default:
		return err
	}
	return &rpc.Error{Status: status, Message: err.Error()}
}

func invalid(format string, args ...any) error {
	return fleet.InvalidError(fmt.Sprintf(format, args...))
}
