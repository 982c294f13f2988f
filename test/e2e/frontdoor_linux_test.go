package e2e

import (
	"bufio"
	"fmt"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/internal/testkit/tsapp"
)

// roomsAndTools joins the pad's server for y-websocket to the stock MCP server.
const roomsAndTools = `
import { join, onMessage, onSignal } from "./pad/sync.js";
import stock from "./stock/index.js";

export default {
  ...stock, onMessage, onSignal,
  migrations: [...stock.migrations, "CREATE TABLE updates (seq INTEGER PRIMARY KEY, data BLOB NOT NULL)"],
  fetch(request, cell) {
    if (request.headers.has("Upgrade")) {
      join(cell);
      return new Response();
    }
    const { pathname, origin } = new URL(request.url);
    return new Response(cell.name + " " + pathname, { headers: { Location: origin + "/login", "Set-Cookie": "s=1; Path=/" } });
  },
};`

const frontDoorFile = `name: site
rollout: {watch: 0s, rehearse: %s, thresholds: {latencySlack: 30s}}
assets: {dir: public, fallback: index.html}
routes: [{path: "/rooms/{id}/*", cell: "%s.{id}"}, {path: /mcp, cell: tools}]
`

// awaitBody waits for a gateway to have heard of a release.
func awaitBody(c *testcluster.Cluster, fleet, path, want string) testcluster.Answer {
	get := func() (testcluster.Answer, error) {
		return c.Do(testcluster.Request{Fleet: fleet, Method: http.MethodGet, Path: path}), nil
	}
	return testcluster.Await(c, get, func(a testcluster.Answer) bool { return a.Body == want })
}

// The clients' script has their checks.
func TestStockClientsKeepTheirURLsThroughADeploy(t *testing.T) {
	tsapp.Versions(t)
	app := tsapp.New(t, "ai", "@ai-sdk", "@modelcontextprotocol", "zod", "lib0", "y-protocols", "yjs")
	for to, from := range map[string]string{"src/pad": "../examples/pad/src", "src/stock": "apps/stock/src"} {
		testkit.Must(0, os.CopyFS(filepath.Join(app, to), os.DirFS(filepath.Join(tsapp.PackageDir(), from))))
	}
	build := func(version string) {
		testkit.Must(0, os.RemoveAll(filepath.Join(app, "public")))
		tsapp.Write(app, "src/index.ts", fmt.Sprintf("process.env.VERSION = %q;%s", version, roomsAndTools))
		tsapp.Write(app, "public/index.html", "page "+version)
		tsapp.Write(app, "public/js/"+version+".js", "script "+version)
	}
	t.Parallel()
	c := testcluster.Start(t, rig.Options{Hosts: 2})
	c.Apply(fmt.Sprintf(frontDoorFile, "0s", "room"))
	build("1")
	c.Run("deploy", "site", app, "--wait")
	awaitBody(c, "site", "/some/page", "page 1")
	if h := awaitBody(c, "site", "/rooms/a/b", "room.a /rooms/a/b").Header; h.Get("Location") != "http://"+rig.Host("site")+"/login" || h.Get("Set-Cookie") != "s=1; Path=/" {
		t.Errorf("the answer's header is %v", h)
	}

	// Node.js cannot set a request's Host, and may not resolve the fleet's.
	proxy := &httputil.ReverseProxy{ErrorLog: log.New(t.Output(), "", 0), Rewrite: func(r *httputil.ProxyRequest) {
		r.Out.URL.Scheme, r.Out.URL.Host, r.Out.Host = "http", c.Rig.Gateway, rig.Host("site")
	}}
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = http.NewResponseController(w).EnableFullDuplex() // As in TestStockLibrariesStreamThroughADeploy.
		proxy.ServeHTTP(w, r)
	}))
	defer front.Close()
	clients := exec.CommandContext(c.Context(), "node", "--experimental-websocket", "--import", "tsx", "apps/stock/clients/front-door.ts", front.URL)
	clients.Dir, clients.Stderr = tsapp.PackageDir(), t.Output()
	replies, asked := testkit.Must(clients.StdinPipe()), bufio.NewScanner(testkit.Must(clients.StdoutPipe()))
	c.Must(clients.Start())
	defer func() { _ = clients.Process.Kill() }() // It has ended, unless the test has failed.
	for asked.Scan() {
		build("2")
		c.Run("deploy", "site", app, "--wait")
		testkit.Must(fmt.Fprintln(replies))
	}
	c.Must(clients.Wait())
	awaitBody(c, "site", "/", "page 2")
	awaitBody(c, "site", "/js/1.js", "script 1")

	c.Run("rollback", "site", "--wait")
	awaitBody(c, "site", "/", "page 1")
	awaitBody(c, "site", "/js/2.js", "script 2")

	c.Apply(fmt.Sprintf(frontDoorFile, "1s", "hall"))
	c.Await("site", func(s rig.Status) bool { return strings.Contains(s.Reason, "other cell") })
	awaitBody(c, "site", "/rooms/a", "room.a /rooms/a")
	c.Run("rollout", "accept", "site")
	awaitBody(c, "site", "/rooms/a", "hall.a /rooms/a")
	awaitBody(c, "site", "/", "page 1")
}

func TestARunningFleetGetsItsFirstRoutesAndIsRolledBack(t *testing.T) {
	t.Parallel()
	const file = "name: notes\nrollout: {watch: 0s, rehearse: 0s, compare: report}\n"
	c := testcluster.Start(t, rig.Options{})
	c.Apply(file)
	c.Run("deploy", fleet, thisBuild(t).notes, "--wait")
	wantAnswer(t, c, post("/a/notes", "first", nil), http.StatusCreated, "")
	acceptMove := func(from, to string) {
		c.Await(fleet, func(s rig.Status) bool { return strings.Contains(s.Reason, "other cell") })
		if got := c.Do(get(from)); !strings.Contains(got.Body, "first") {
			t.Errorf("before the change is accepted, %s gets %+v", from, got)
		}
		c.Run("rollout", "accept", fleet)
		testcluster.Await(c, func() (string, error) { return c.Do(get(to)).Body, nil }, func(body string) bool { return strings.Contains(body, "first") })
	}

	c.Apply(file + "routes: [{path: /notes, cell: a}]\n")
	acceptMove("/a/notes", "/notes")
	c.Run("rollback", fleet, "--to", "1")
	acceptMove("/notes", "/a/notes")
}
