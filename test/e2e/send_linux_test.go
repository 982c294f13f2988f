package e2e

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"sync"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/internal/testkit/browser"
	"sluice.dev/sluice/internal/testkit/tsapp"
)

const redirectingApp = `import script from "browser:./page.ts";
const to = (status, location) => new Response(null, { status, headers: { location, "access-control-allow-origin": "*" } });
export default {
  migrations: ["CREATE TABLE t (v)"],
  allowOrigin: () => true,
  admit: (request) => (process.env.CLOSED && request.method === "POST" ? to(303, "/page") : "anyone"),
  fetch(request, cell) {
    const headers = { "content-type": "text/plain", "access-control-allow-origin": "*", "access-control-allow-headers": "*" };
    const path = new URL(request.url).pathname;
    if (request.method === "OPTIONS") return new Response(null, { status: 204, headers });
    if (path === "/page") return new Response('<script type="module">' + script + "</script>", { headers: { "content-type": "text/html" } });
    if (path === "/old") return to(307, "/name");
    if (path === "/name") return new Response(cell.name + " " + request.headers.get("accept"), { headers });
    if (request.method === "POST") cell.sql.run("INSERT INTO t VALUES (1)");
    if (!path.endsWith("stream")) return new Response(String(cell.sql.all("SELECT v FROM t").length), { headers });
    const stream = cell.stream();
    if (path === "/stream") cell.send(stream, "text");
    cell.closeSocket(stream, 1000);
    return new Response(null, { headers });
  },
};`

const sendingPage = `import { send } from "sluice/client";
const describe = async (answer) => [answer.status, answer.headers.get("Location") ?? (await answer.text())].join(" ");
window.sendAll = (method, urls) => {
  window.results = undefined;
  Promise.all(urls.map((url) => send(url, { method, patience: 20000 }).then(describe, (error) => error.name))).then((all) => (window.results = all));
};`

// lengthFirst reorders an answer's header as nginx does.
func lengthFirst(answer []byte) []byte {
	return regexp.MustCompile(`^(.+\r\n)((?:.+\r\n)*?)(Content-Length: \d+\r\n)`).ReplaceAll(answer, []byte("$1$3$2"))
}

// compressed is what a proxy makes of an answer, if it compresses even the shortest.
func compressed(answer []byte) []byte {
	parsed, err := http.ReadResponse(bufio.NewReader(bytes.NewReader(answer)), nil)
	if err != nil || parsed.StatusCode != http.StatusOK {
		return answer
	}
	defer parsed.Body.Close()
	var body, whole bytes.Buffer
	zipper := gzip.NewWriter(&body)
	testkit.Must(io.Copy(zipper, parsed.Body))
	testkit.Must(0, zipper.Close())
	parsed.Header.Set("Content-Encoding", "gzip")
	parsed.Body, parsed.ContentLength, parsed.TransferEncoding = io.NopCloser(&body), -1, []string{"chunked"}
	testkit.Must(0, parsed.Write(&whole))
	return whole.Bytes()
}

// relay stands between a browser and a gateway, and rewrites each answer. It passes on so many bytes of that as keep says, and hangs up if that is not all.
func relay(t *testing.T, gateway string, rewrite func([]byte) []byte, keep func(r *http.Request, answer []byte) int) (port int) {
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	exchange := func(r *http.Request) []byte {
		var raw bytes.Buffer
		if conn, err := net.Dial("tcp", gateway); err == nil && r.Write(conn) == nil {
			defer conn.Close()
			if answer, err := http.ReadResponse(bufio.NewReader(io.TeeReader(conn, &raw)), r); err == nil {
				_, _ = io.Copy(io.Discard, answer.Body)
				answer.Body.Close()
			}
		}
		return raw.Bytes()
	}
	serve := func(client net.Conn) {
		defer client.Close()
		for requests := bufio.NewReader(client); ; {
			r, err := http.ReadRequest(requests)
			if err != nil {
				return
			}
			answer := rewrite(exchange(r))
			if n, _ := client.Write(answer[:keep(r, answer)]); n == 0 || n < len(answer) {
				return
			}
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go serve(client)
		}
	}()
	return listener.Addr().(*net.TCPAddr).Port
}

func TestSendInChromiumWhenPlainConnectionsBreak(t *testing.T) {
	t.Parallel()
	tsapp.Versions(t)
	b, c, dir := browser.Start(t), testcluster.Start(t, rig.Options{}), tsapp.New(t)
	tsapp.Write(dir, "src/index.ts", redirectingApp)
	tsapp.Write(dir, "src/page.ts", sendingPage)
	c.Apply("name: notes\nrollout: {watch: 0s, compare: report}")
	c.Run("deploy", fleet, dir, "--wait")

	var broken sync.Map
	saved, moved := make(chan struct{}), make(chan struct{})
	keep := func(r *http.Request, answer []byte) int {
		var short int
		_, err := fmt.Sscanf(r.URL.RawQuery, "cut=%d", &short)
		if _, again := broken.LoadOrStore(r.Method+r.Host+r.RequestURI, true); again || r.Method == http.MethodOptions {
			return len(answer)
		} else if r.URL.RawQuery == "lose" {
			close(saved)
			<-moved
			return 0
		} else if err != nil {
			return len(answer)
		}
		return max(bytes.Index(answer, []byte("\r\n\r\n"))+4-short, 0)
	}
	through := func(rewrite func([]byte) []byte) int { return relay(t, c.Rig.Gateway, rewrite, keep) }
	own := through(bytes.Clone)
	b.Open(fmt.Sprintf("http://notes.localhost:%d/home/page", own))
	b.Await("window.sendAll")
	begin := func(method string, urls ...string) {
		b.Evaluate(fmt.Sprintf("sendAll(%q, %s)", method, testkit.Must(json.Marshal(urls))))
	}
	results := func() (all []string) {
		b.Await("window.results")
		c.Must(json.Unmarshal(b.Evaluate("results"), &all))
		return all
	}

	const longestHeader = 600
	for _, port := range []int{own, through(bytes.Clone), through(lengthFirst), through(compressed)} {
		for _, x := range []struct {
			method, path, want string
			cuts               int
		}{
			{http.MethodPost, "old", "307 /user-7/name", longestHeader},
			{http.MethodGet, "old", "200 user-7 */*", longestHeader},
			{http.MethodGet, "stream", "200 text", 40},
			{http.MethodGet, "empty-stream", "200 ", 40},
		} {
			var urls []string
			for short := range x.cuts {
				urls = append(urls, fmt.Sprintf("http://notes.localhost:%d/user-7/%s?cut=%d", port, x.path, short))
			}
			begin(x.method, urls...)
			for i, got := range results() {
				if got != x.want {
					t.Fatalf("%s %s gave %q, want %q", x.method, urls[i], got, x.want)
				}
			}
		}
	}

	// Chromium sends a request again by itself if a connection that it has used before breaks.
	begin(http.MethodPost, "/buyer/order?lose")
	<-saved
	c.Run("env", "set", fleet, "CLOSED=yes", "--wait")
	close(moved)
	if got, rows := results()[0], answered(c, get("/buyer/orders")).Body; got != "UnknownOutcomeError" || rows != "1" {
		t.Errorf("a write whose repeat was sent to sign in gave %q, and left %s rows", got, rows)
	}
}
