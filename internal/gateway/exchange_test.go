package gateway

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/coder/websocket"
	"github.com/prometheus/client_golang/prometheus"

	"sluice.dev/sluice/internal/protocol/courier/couriertest"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/protocol/logs"
	"sluice.dev/sluice/internal/protocol/tracing"
	"sluice.dev/sluice/internal/testkit"
)

// tellingID is a node that says in the field Known-As by which ID it would log a request. It also tries to set the gateway's field.
func tellingID(ctx context.Context, r *link.Request) *link.Response {
	response := couriertest.Answer("hello")
	response.Header = http.Header{"Known-As": {tracing.RequestID(r.ID).String()}, tracing.RequestHeader: {"forged"}, headerNode: {"node-1"}}
	switch {
	case r.Socket.Op == link.SocketOpen:
		response.Status, response.Body = http.StatusSwitchingProtocols, nil
	case r.Socket.Op == link.SocketReceive:
		<-ctx.Done()
	case strings.HasSuffix(r.URI, "/stream"):
		response.Header.Set(link.StreamHeader, "true")
	}
	return response
}

func TestEveryAnswerHasTheIDByWhichItsNodeKnowsIt(t *testing.T) {
	issuer := httptest.NewTLSServer(nil)
	issuer.Close()
	seen := map[string]bool{}
	expect := func(what string, response *http.Response, status int) {
		t.Helper()
		ids := response.Header[tracing.RequestHeader]
		if response.StatusCode != status || len(ids) != 1 || len(ids[0]) != 16 || seen[ids[0]] || status < 400 && ids[0] != response.Header.Get("Known-As") {
			t.Fatalf("%s got %d with %v", what, response.StatusCode, response.Header)
		}
		seen[ids[0]] = true
	}
	for _, protocol := range []string{"HTTP/1.1", "HTTP/2.0"} {
		w, config, scheme := newWorld(t), Config{}, "http"
		w.AddFleet("notes")
		w.Lead()
		w.Holder(1, tellingID)
		if protocol == "HTTP/2.0" {
			config.TLS, scheme = &tls.Config{Certificates: issuer.TLS.Certificates}, "https"
			w.client.Transport = &http.Transport{ForceAttemptHTTP2: true, TLSClientConfig: issuer.Client().Transport.(*http.Transport).TLSClientConfig.Clone()}
		}
		w.start(config)
		for _, chunked := range []bool{false, true} { // The front leaves a chunked request to net/http.
			for _, c := range []struct {
				fleet, path string
				status      int
			}{{"notes", "/a", 200}, {"notes", "/", 400}, {"other", "/a", 404}, {"no_fleet", "/a", 404}, {"notes", "/a/stream", 200}} {
				r := w.request(c.fleet, c.path, "body")
				if r.URL.Scheme = scheme; chunked {
					r.ContentLength = -1
				}
				response := testkit.Must(w.client.Do(r))
				if expect(protocol+" "+c.fleet+c.path, response, c.status); response.Proto != protocol {
					t.Errorf("got %s, want %s", response.Proto, protocol)
				}
				response.Body.Close()
			}
		}
		if protocol == "HTTP/1.1" {
			socket, response, err := websocket.Dial(t.Context(), "ws://"+w.addr+"/a", &websocket.DialOptions{Host: "notes.example.test"})
			if err != nil {
				t.Fatal(err)
			}
			expect("a socket", response, http.StatusSwitchingProtocols)
			_ = socket.CloseNow()
		}
	}
}

func TestTheAccessLogHasALineForEachRequest(t *testing.T) {
	var out bytes.Buffer
	w := newWorld(t)
	w.AddFleet("notes")
	w.Lead()
	w.Holder(1, tellingID)
	lines, log := io.Pipe()
	defer lines.Close()
	w.start(Config{AccessLog: log})
	decoder := json.NewDecoder(io.TeeReader(lines, &out))
	expect := func(got result, want map[string]any) {
		t.Helper()
		var line map[string]any
		if err := decoder.Decode(&line); err != nil {
			t.Fatal(err)
		}
		want["request"] = got.header.Get(tracing.RequestHeader)
		for key, value := range want {
			if line[key] != value {
				t.Errorf("%s is %v, want %v, in %v", key, line[key], value, line)
			}
		}
	}
	w.post("no_fleet", "/healthz", "")
	r := w.request("notes", "/a%0A%22b/list?token=secret", "")
	r.Header.Set("X-Request-Id", "req-1")
	expect(w.do(r), map[string]any{
		"fleet": "notes", "cell": "a\n\"b", "method": "POST", "path": "/a%0A%22b/list", "status": 200.0, "bytes": 5.0, "node": "node-1", "x_request_id": "req-1",
	})
	expect(w.post("other", "/a", ""), map[string]any{"status": 404.0, "error": `there is no fleet or preview named "other"`})
	if strings.Contains(out.String(), "secret") {
		t.Errorf("the log has a query: %s", &out)
	}
}

func TestNoRequestWaitsForTheAccessLogsReader(t *testing.T) {
	unread, out := io.Pipe()
	registry := prometheus.NewRegistry()
	log := openAccessLog(out, registry)
	for range 4 {
		_, _ = log.Write(make([]byte, mostUnwrittenBytes))
	}
	if dropped := testkit.Must(registry.Gather())[0].Metric[0].Counter.GetValue(); dropped < 2 {
		t.Errorf("%v lines count as dropped", dropped)
	}
	unread.Close()
	log.close()
}

func TestAGatewaysOwnFailuresAreFoundAndNameNoCell(t *testing.T) {
	w, peers := newWorld(t), http.NewServeMux()
	fleet := w.AddFleet("notes")
	w.Lead()
	w.Holder(1, func(_ context.Context, r *link.Request) *link.Response {
		return &link.Response{Outcome: link.Refused, Reason: `no room for "` + r.Cell + `"`}
	})
	w.start(Config{Peers: peers})
	search := func(id string, f logs.Filter) (found logs.Found) {
		answer := httptest.NewRecorder()
		peers.ServeHTTP(answer, httptest.NewRequest(http.MethodPost, logs.SearchPath, bytes.NewReader(testkit.Must(json.Marshal(logs.Order{Filter: f, FleetID: id})))))
		if err := json.Unmarshal(answer.Body.Bytes(), &found); err != nil {
			t.Fatal(err)
		}
		return found
	}
	id := w.post("notes", "/alice", "").header.Get(tracing.RequestHeader)
	for range 100 { // That is more than the gateway's own log takes at once.
		w.post("notes", "/bob", "")
	}
	if got := search(fleet.ID, logs.Filter{Request: id}).Entries; len(got) != 1 || !strings.Contains(got[0].Line, `status=503 error="no room`) || strings.Contains(got[0].Line, "alice") {
		t.Errorf("by its ID: %v", got)
	}
	if got := search(fleet.ID, logs.Filter{Cell: "alice"}).Entries; len(got) != 1 || !strings.Contains(got[0].Line, "cell=alice request="+id) {
		t.Errorf("by its cell: %v", got)
	}
	if all, others := search(fleet.ID, logs.Filter{}), search("another", logs.Filter{}); len(all.Entries) != 101 || len(others.Entries) != 0 {
		t.Errorf("the fleet has %d failures, and another %d", len(all.Entries), len(others.Entries))
	}
}

func TestOnlyTheLatestFailuresAreKept(t *testing.T) {
	var ring failures
	for status := range 5 {
		ring.add(failure{status: status}, 3)
	}
	if got := ring.all(); len(got) != 3 || got[0].status != 2 || got[2].status != 4 {
		t.Errorf("got %v", got)
	}
}
