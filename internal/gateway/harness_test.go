package gateway

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"

	"sluice.dev/sluice/internal/protocol/courier/couriertest"
	"sluice.dev/sluice/internal/testkit"
)

// world is a real gateway with real links, between a test's client and its scripted nodes.
type world struct {
	t testing.TB
	*couriertest.Fleets
	addr   string
	client *http.Client
	stop   func()
}

func newWorld(t testing.TB) *world {
	transport := &http.Transport{MaxIdleConnsPerHost: 256}
	t.Cleanup(transport.CloseIdleConnections)
	fleets := couriertest.New(t)
	fleets.Cluster.PreviewDomain = "pr.previews.test"
	return &world{t: t, Fleets: fleets, client: &http.Client{Transport: transport}}
}

// started returns a world with a leader, a gateway, and the fleet "notes".
func started(t testing.TB) *world {
	w := newWorld(t)
	w.AddFleet("notes")
	w.Lead()
	w.start(Config{})
	return w
}

func (w *world) start(c Config) {
	c.Cluster, c.Bucket, c.Log = w.Cluster, w.Store.Bucket, slog.New(slog.DiscardHandler)
	c.Listener = testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	w.addr = c.Listener.Addr().String()
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan error, 1)
	go func() { stopped <- Run(ctx, c) }()
	w.stop = sync.OnceFunc(func() {
		cancel()
		if err := <-stopped; err != nil {
			w.t.Errorf("the gateway stopped with %v", err)
		}
	})
	w.t.Cleanup(func() {
		w.client.CloseIdleConnections()
		w.stop()
	})
}

type result struct {
	status int
	header http.Header
	body   string
}

func (w *world) request(fleet, path, body string) *http.Request {
	r := testkit.Must(http.NewRequestWithContext(w.t.Context(), http.MethodPost, "http://"+w.addr+path, strings.NewReader(body)))
	r.Host = w.Cluster.Domains().Host(fleet) + ":80"
	return r
}

func (w *world) do(r *http.Request) result {
	response, err := w.client.Do(r)
	if err != nil {
		return result{body: err.Error()}
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return result{body: err.Error()}
	}
	return result{response.StatusCode, response.Header, string(body)}
}

func (w *world) post(fleet, path, body string) result { return w.do(w.request(fleet, path, body)) }

func (w *world) postLater(fleet, path, body string) <-chan result {
	done := make(chan result, 1)
	go func() { done <- w.post(fleet, path, body) }()
	return done
}

func (w *world) expect(got result, status int, body string) {
	w.t.Helper()
	if got.status != status || !strings.Contains(got.body, body) {
		w.t.Fatalf("got %d %.200q, want %d with %q", got.status, got.body, status, body)
	}
	if own := status >= 400; own != (got.header.Get(headerError) != "") {
		w.t.Errorf("status %d came with Sluice-Error %q", status, got.header.Get(headerError))
	}
	if (status == http.StatusServiceUnavailable) != (got.header.Get("Retry-After") != "") {
		w.t.Errorf("status %d came with Retry-After %q", status, got.header.Get("Retry-After"))
	}
}
