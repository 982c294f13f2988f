package gateway

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/protocol/courier/couriertest"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/link"
	"sluice.dev/sluice/internal/testkit"
)

func TestHostName(t *testing.T) {
	for host, want := range map[string]string{"Notes.LOCALHOST.:8080": "notes.localhost", "notes.localhost": "notes.localhost", "[::1]:80": "[", "": ""} {
		if got := hostName(host); got != want {
			t.Errorf("hostName(%q) = %q, want %q", host, got, want)
		}
	}
}

func TestCellOf(t *testing.T) {
	for target, want := range map[string]string{
		"/a": "a", "/a/b?c": "a", "/a?b/c": "a", "/a%2Fb/c": "a/b", "/é%2F\"/c": "é/\"", "/a+b": "a+b", "/a/../b": "a",
		"http://x/a/b": "a", "/" + strings.Repeat("%41", 256): strings.Repeat("A", 256),
		"/": "", "//a": "", "/?a": "", "*": "", "http://x?/a": "", "/.": "", "/%2e%2E/a": "", "/%ff": "", "/%4": "",
		"/" + strings.Repeat("a", 257): "",

		"/a?u=http://h/b": "a", "http://x/a?u=http://h/b": "a", "http://x:80/a/http://h/b": "a",
		"http:/a/x?u=http://h/b/y": "", "http:/a/http://h/b": "", "http:a://h/b": "", "http:?u=://h/b": "", "x/a://h/b": "", "x?a://h/b": "",
	} {
		if got, _, err := cellOf(target); (err == nil) != (want != "") || err == nil && got != want {
			t.Errorf("cellOf(%q) = %q, %v; want %q", target, got, err, want)
		}
	}
}

func FuzzCellOf(f *testing.F) {
	f.Add("/a%2Fb/c?d")
	f.Fuzz(func(t *testing.T, target string) {
		cell, uri, err := cellOf(target)
		if err != nil {
			return
		}
		if again, _, err := cellOf("/" + url.PathEscape(cell) + "/x"); err != nil || again != cell || !strings.HasSuffix(target, uri) {
			t.Fatalf("%q gave %q and %q, and then %q, %v", target, cell, uri, again, err)
		}
	})
}

func TestBadRequestsGetClearErrors(t *testing.T) {
	t.Parallel()
	w := started(t)
	couriertest.Put(w.Fleets, fleet.Key("new"), fleet.Fleet{ID: "new", Name: "new"})
	w.expect(w.post("new", "/a", "x"), 503, "no release yet")
	w.expect(w.post("nope", "/a", ""), 404, `no fleet or preview named "nope"`)
	w.expect(w.post("a.b.c", "/a", ""), 404, "FLEET.example.test")
	w.expect(w.post("notes", "/", ""), 400, "/CELL/")
	w.expect(w.post("notes", "/%ff", ""), 400, "UTF-8")
	w.expect(w.post("a.b.c", "/healthz", ""), 200, "ok")
}

func TestARefusalKeepsItsConnection(t *testing.T) {
	t.Parallel()
	w := started(t)
	w.Holder(1, echoes)
	conn := testkit.Must(net.Dial("tcp", w.addr))
	defer conn.Close()
	for _, host := range []string{"nope", "notes"} {
		testkit.Must(fmt.Fprintf(conn, "POST /a HTTP/1.1\r\nHost: %s.example.test\r\nContent-Length: 4\r\n\r\ntext", host))
	}
	in := bufio.NewReader(conn)
	for _, want := range []int{404, 200} {
		response := testkit.Must(http.ReadResponse(in, nil))
		if body := testkit.Must(io.ReadAll(response.Body)); response.StatusCode != want {
			t.Errorf("got %d %q, want %d", response.StatusCode, body, want)
		}
	}
}

func TestNobodyForgesSluiceHeaders(t *testing.T) {
	t.Parallel()
	w := started(t)
	w.AddFleet("pr.notes")
	w.Publisher.SetRoutes("pr.notes", couriertest.Route(1, w.Node("pr.notes", "n", func(_ context.Context, r *link.Request) *link.Response {
		response := couriertest.Answer(fmt.Sprint(r.Cell, " ", r.URI, " ", r.Header["Sluice-Retried"], r.Header["Keep-Alive"], r.Header["Two"]))
		response.Header = http.Header{
			"Sluice-Node": {"n"}, "sluice-other": {"x"}, "transfer-encoding": {"chunked"}, "content-length": {"1"},
			"Set-Cookie": {"a=b; Domain=notes.example.test; HttpOnly"},
		}
		return response
	})))
	r := w.request("pr.notes", "/a%2Fb/c?d=%20", "")
	r.Header = http.Header{"sluice-retried": {"true"}, "Keep-Alive": {"1"}, "Two": {"1", "2"}}
	got := w.do(r)
	w.expect(got, 200, "a/b /a%2Fb/c?d=%20 [] [] [1 2]")
	if h := got.header; h.Get("Sluice-Node") != "n" || h.Get("Sluice-Other") != "" || h.Get("Set-Cookie") != "a=b; HttpOnly" {
		t.Errorf("the client got %v", h)
	}
}

func echoes(_ context.Context, r *link.Request) *link.Response {
	return &link.Response{Outcome: link.Answered, Status: http.StatusOK, Body: r.Body}
}

func TestBodiesPassUpToTheLimit(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.AddFleet("notes")
	w.Lead()
	w.start(Config{MemoryBytes: 64 << 20}) // Less than the limit.
	w.Holder(1, echoes)
	text := strings.Repeat("0123456789abcdefg", couriertest.BodyLimit/17+1)
	for _, size := range []int{0, 1, shortBodyBytes, 64 << 10, 64<<10 + 1, couriertest.BodyLimit, couriertest.BodyLimit + 1} {
		for _, chunked := range []bool{false, true} {
			r := w.request("notes", "/a", text[:size])
			r.Header.Set("Expect", "100-continue")
			if chunked {
				r.ContentLength = -1
			}
			if got := w.do(r); size > couriertest.BodyLimit {
				w.expect(got, 413, fmt.Sprint(couriertest.BodyLimit))
			} else if got.body != text[:size] {
				t.Errorf("%d bytes, chunked %t: got %d with %d bytes: %.100s", size, chunked, got.status, len(got.body), got.body)
			}
		}
	}
}

func TestACutBodyReachesNoCell(t *testing.T) {
	t.Parallel()
	w := started(t)
	w.Holder(1, func(context.Context, *link.Request) *link.Response {
		t.Error("the cell got the request")
		return couriertest.Answer("")
	})
	conn := testkit.Must(net.Dial("tcp", w.addr))
	defer conn.Close()
	testkit.Must(io.WriteString(conn, "POST /a HTTP/1.1\r\nHost: notes.example.test\r\nContent-Length: 10\r\n\r\nshort"))
	_ = conn.(*net.TCPConn).CloseWrite()
	if got := string(testkit.Must(io.ReadAll(conn))); !strings.HasPrefix(got, "HTTP/1.1 400") {
		t.Errorf("got %q", got)
	}
}

func TestAStuckCellAndAPreviewLeaveRoomForTheRest(t *testing.T) {
	t.Parallel()
	const connections, flood = 128, 100
	w := newWorld(t)
	w.AddFleet("notes")
	w.AddFleet("pr.notes")
	w.Lead()
	w.start(Config{MemoryBytes: connections * 2 * slotBytes})
	arrived := make(chan *link.Request, 2*flood)
	stuck := func(ctx context.Context, r *link.Request) *link.Response {
		if r.Cell == "fine" {
			return couriertest.Answer("fine")
		}
		return couriertest.Hangs(arrived)(ctx, r)
	}
	w.Holder(1, stuck)
	w.Publisher.SetRoutes("pr.notes", couriertest.Route(1, w.Node("pr.notes", "p", stuck)))
	for _, c := range []struct {
		fleet string
		cell  func(int) string
		most  int
	}{
		{"pr.notes", func(i int) string { return fmt.Sprint("/", i) }, connections / 8},
		{"notes", func(int) string { return "/stuck" }, connections / 2},
	} {
		held := 0
		for i := range flood {
			select {
			case got := <-w.postLater(c.fleet, c.cell(i), ""):
				w.expect(got, 503, "too many requests")
			case <-arrived:
				held++
			}
		}
		if held > c.most || held < c.most/2 {
			t.Errorf("%s had %d requests held, want a little under %d", c.fleet, held, c.most)
		}
		w.expect(w.post("notes", "/fine", ""), 200, "fine")
	}
}

func TestIdleConnectionsMakeRoom(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.start(Config{MemoryBytes: 1}) // The fewest connections.
	for range 70 {
		conn := testkit.Must(net.Dial("tcp", w.addr))
		defer conn.Close()
		testkit.Must(io.WriteString(conn, "GET /healthz HTTP/1.1\r\nHost: x\r\n\r\n"))
		testkit.Must(conn.Read(make([]byte, 1000)))
	}
}

func TestShutdownLetsRequestsFinish(t *testing.T) {
	t.Parallel()
	w := started(t)
	arrived, finish := make(chan struct{}), make(chan struct{})
	w.Holder(1, func(context.Context, *link.Request) *link.Response {
		close(arrived)
		<-finish
		return couriertest.Answer("finished")
	})
	done := w.postLater("notes", "/a", "")
	couriertest.Receive(t, arrived)
	go w.stop()
	for conn, err := net.Dial("tcp", w.addr); err == nil; conn, err = net.Dial("tcp", w.addr) {
		_ = conn.Close()
	}
	close(finish)
	w.expect(couriertest.Receive(t, done), 200, "finished")
}

func TestTLSServesHTTP2(t *testing.T) {
	t.Parallel()
	issuer := httptest.NewUnstartedServer(nil)
	issuer.EnableHTTP2 = true
	issuer.StartTLS()
	defer issuer.Close()
	w := newWorld(t)
	w.client = issuer.Client()
	w.AddFleet("notes")
	w.Lead()
	w.start(Config{TLS: &tls.Config{Certificates: issuer.TLS.Certificates}})
	w.Holder(1, echoes)
	r := w.request("notes", "/a%2Fb", "secret")
	r.URL.Scheme = "https"
	response := testkit.Must(w.client.Do(r))
	defer response.Body.Close()
	if body := string(testkit.Must(io.ReadAll(response.Body))); body != "secret" || response.ProtoMajor != 2 {
		t.Errorf("got %q over %s", body, response.Proto)
	}
}

func TestForwardingHeadersPassUnchanged(t *testing.T) {
	t.Parallel()
	w := started(t)
	w.Holder(1, func(_ context.Context, r *link.Request) *link.Response {
		peer, _, _ := net.SplitHostPort(r.RemoteAddr)
		return couriertest.Answer(fmt.Sprint(peer, r.Header["X-Forwarded-For"], r.Header["X-Forwarded-Proto"], r.Header["Forwarded"]))
	})
	w.expect(w.post("notes", "/a", ""), 200, "127.0.0.1[] [] []")
	r := w.request("notes", "/a", "")
	r.Header = http.Header{"X-Forwarded-For": {"192.0.2.1, 192.0.2.2", "192.0.2.3"}, "X-Forwarded-Proto": {"https"}, "Forwarded": {"for=192.0.2.1"}}
	w.expect(w.do(r), 200, "127.0.0.1[192.0.2.1, 192.0.2.2 192.0.2.3] [https] [for=192.0.2.1]")
}
