package admin

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// throughStandby returns a client that knows only the second controller. The first takes no calls but those that are forwarded.
func (w *world) throughStandby(token string) *Client {
	inner := w.intercept.Load()
	w.intercept.Store(new(func(rw http.ResponseWriter, r *http.Request, api http.Handler) {
		switch {
		case r.Header.Get(forwardedHeader) == "":
			die(r)
		case inner != nil:
			(*inner)(rw, r, api)
		default:
			api.ServeHTTP(rw, r)
		}
	}))
	return NewClient(cluster.Context{Admin: w.addrs[1:], Credentials: rpc.Credentials{Token: token}})
}

func TestAStandbyServesACallerWhoCannotReachTheLeader(t *testing.T) {
	w := newWorld(t)
	viewer := w.token("wall", Viewer, "")
	w.client = w.throughStandby(w.token("ada", Admin, ""))
	if made := w.deploy(fleet.Options{}); made != 2 || describe(caller{}, w.fleet("notes")).History[1].By != "ada" {
		t.Errorf("release %d, in %+v", made, describe(caller{}, w.fleet("notes")).History)
	}

	file, imported := strings.Repeat("database", 1<<17), make(chan string, 1)
	w.holdEverythingAt(func(_ http.ResponseWriter, r *http.Request) {
		got, _ := io.ReadAll(r.Body)
		imported <- string(got)
	})
	w.must(w.client.Import(t.Context(), alice, io.NewSectionReader(strings.NewReader(file), 0, int64(len(file))), ImportOptions{}))
	if got := <-imported; got != file {
		t.Errorf("the node got %d bytes of %d", len(got), len(file))
	}
	if link, err := w.client.DashboardLink(t.Context()); err != nil || !strings.HasPrefix(link, "http://"+w.addrs[1]+"/") {
		t.Errorf("the dashboard's link is %s: %v", link, err)
	}

	for token, want := range map[string]int{viewer: http.StatusForbidden, NewToken(): http.StatusUnauthorized, "": http.StatusUnauthorized} {
		if _, err := Pause.Call(t.Context(), w.throughStandby(token), NewChange("notes", None{}).Under(w.seen())); statusOf(err) != want {
			t.Errorf("a pause by %q got %v, want status %d", token, err, want)
		}
	}
}

func TestADeployThroughAStandbyOutlivesTheLeader(t *testing.T) {
	for name, fail := range map[string]func(*http.Request){"the leader dies": die, "the leader freezes": freeze} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.failLeaderAt(string(Deploy), fail)
			w.client = w.throughStandby(w.config.Credentials(cluster.Admin).Token)
			if made, newest := w.deploy(fleet.Options{}), w.fleet("notes").Newest().Number; made != 2 || newest != 2 {
				t.Errorf("told of release %d, and the newest is %d", made, newest)
			}
		})
	}
}

func TestAStandbyDoesNotAnswerForALeaderThatMayStillAct(t *testing.T) {
	w := newWorld(t)
	w.intercept.Store(new(func(_ http.ResponseWriter, r *http.Request, _ http.Handler) { die(r) }))
	err := rpc.Command(t.Context(), rpc.NewClient(w.config.Credentials(cluster.Admin)), w.addrs[1], string(Drain), DrainOrder{Host: "h1"})
	if err == nil || errors.As(err, new(*rpc.Error)) {
		t.Errorf("the caller got the answer %v", err)
	}
}

func TestACallIsForwardedOnlyOnce(t *testing.T) {
	w := newWorld(t)
	// By the time that the first controller has the call, it believes that the second leads.
	w.intercept.Store(new(func(rw http.ResponseWriter, r *http.Request, api http.Handler) {
		if r.URL.Path == string(Hosts) {
			w.epoch.Store(1)
		}
		api.ServeHTTP(rw, r)
	}))
	w.epoch.Store(2)
	err := rpc.Command(t.Context(), rpc.NewClient(w.config.Credentials(cluster.Admin)), w.addrs[1], string(Hosts), None{})
	if statusOf(err) != http.StatusServiceUnavailable {
		t.Errorf("got %v", err)
	}
}
