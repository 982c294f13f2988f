package admin

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httputil"
	"strings"
	"time"

	"sluice.dev/sluice/internal/base/clock"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/cluster"
)

const (
	// forwardedHeader marks a call that a standby has passed on, and has its caller's address. No call is passed on twice.
	forwardedHeader = "Sluice-Forwarded-For"
	// leaderPatience is how long a standby waits to hear that the leader leads. Its own callers wait longer.
	leaderPatience = 750 * time.Millisecond
)

// forwarder lets a standby serve the API, by passing each call to the leader. It adds no credentials of its own, so the leader alone decides who may do what.
type forwarder struct {
	controller Controller
	// transport reaches another controller's API.
	transport http.RoundTripper
	local     http.Handler
}

func (f forwarder) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch leader, leading := f.controller.Leader(); {
	case leading, leader.AdminAddr == "", r.Header.Get(forwardedHeader) != "":
		f.local.ServeHTTP(w, r)
	case r.URL.Path == string(Leader):
		f.tellOfLeader(w, r, leader)
	default:
		f.forward(w, r, leader)
	}
}

// forward gives up on a leader that has been replaced, since a frozen one keeps its connections open.
func (f forwarder) forward(w http.ResponseWriter, r *http.Request, leader cluster.Leader) {
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	go func() {
		for clock.Sleep(ctx, clock.System(), retryPause) == nil {
			if newer, _ := f.controller.Leader(); newer.Epoch > leader.Epoch {
				cancel()
			}
		}
	}()
	proxy := httputil.ReverseProxy{
		Transport: f.transport, FlushInterval: -1, ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
		Rewrite: func(p *httputil.ProxyRequest) {
			p.Out.URL.Host = leader.AdminAddr
			p.Out.Header.Set(forwardedHeader, r.RemoteAddr)
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
			if !isDialError(err) {
				panic(http.ErrAbortHandler) // The call may yet take effect. A client knows that only of a call that has had no answer.
			}
			rpc.Fail(w, tryAgain("this controller stands by, and cannot reach the leader"))
		},
	}
	// Otherwise the first bytes of the answer would close the request's body, while the transport may still be reading its end.
	_ = http.NewResponseController(w).EnableFullDuplex()
	defer r.Body.Close()
	proxy.ServeHTTP(w, r.WithContext(ctx))
}

// tellOfLeader answers the call Leader. It offers to forward only if the leader has just answered this caller.
func (f forwarder) tellOfLeader(w http.ResponseWriter, r *http.Request, leader cluster.Leader) {
	switch belief, err := f.askLeader(r, leader); {
	case err == nil && belief.Leading:
		belief.Leading, belief.Forwards = false, true
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(belief) // The caller sees a cut answer as an error.
	case refusalStatus(err) == http.StatusUnauthorized:
		rpc.Fail(w, err)
	default:
		f.local.ServeHTTP(w, r)
	}
}

func (f forwarder) askLeader(r *http.Request, leader cluster.Leader) (belief Leadership, _ error) {
	ctx, cancel := context.WithTimeout(r.Context(), leaderPatience)
	defer cancel()
	question, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+leader.AdminAddr+string(Leader), strings.NewReader("{}"))
	if err != nil {
		return belief, err
	}
	question.Header.Set("Authorization", r.Header.Get("Authorization"))
	question.Header.Set(forwardedHeader, r.RemoteAddr)
	answer, err := f.transport.RoundTrip(question)
	if err != nil {
		return belief, err
	}
	defer answer.Body.Close()
	if err = rpc.RefusalIn(answer); err == nil {
		err = json.NewDecoder(answer.Body).Decode(&belief)
	}
	return belief, err
}
