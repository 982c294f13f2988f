package e2e

import (
	"bufio"
	"fmt"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os/exec"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/internal/testkit/tsapp"
)

// The AI SDK's chat and MCP's clients talk to their own servers, in detached requests. The script has the checks.
func TestStockLibrariesStreamThroughADeploy(t *testing.T) {
	tsapp.Versions(t)
	app := tsapp.Copy(t, "stock", "ai", "@ai-sdk", "@modelcontextprotocol", "zod")
	t.Parallel()
	c := testcluster.Start(t, rig.Options{Hosts: 2})
	// Node.js cannot set a request's Host, and may not resolve the fleet's.
	proxy := &httputil.ReverseProxy{ErrorLog: log.New(t.Output(), "", 0), Rewrite: func(r *httputil.ProxyRequest) {
		r.Out.URL.Scheme, r.Out.URL.Host, r.Out.Host = "http", c.Rig.Gateway, "stock.localhost"
	}}
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = http.NewResponseController(w).EnableFullDuplex() // Or the answer's start closes the body, and the proxy's last read of that cuts the answer off.
		proxy.ServeHTTP(w, r)
	}))
	defer front.Close()
	holder := func() http.Header {
		return c.Do(testcluster.Request{Fleet: "stock", Method: http.MethodGet, Path: "/ada/"}).Header
	}

	clients := exec.CommandContext(t.Context(), "node", "--import", "tsx", "apps/stock/clients/deploys.ts")
	clients.Dir, clients.Stderr = tsapp.PackageDir(), t.Output()
	replies, asked := testkit.Must(clients.StdinPipe()), bufio.NewScanner(testkit.Must(clients.StdoutPipe()))
	c.Must(clients.Start())
	defer func() { _ = clients.Process.Kill() }() // It has ended, unless the test has failed.
	var awaitDeploy func()
	for asked.Scan() {
		switch what, model, _ := strings.Cut(asked.Text(), " "); what {
		case "start":
			c.Apply(fmt.Sprintf("name: stock\nnodes: {min: 1, max: 1}\nrollout: {watch: 0s, rehearse: 1s, thresholds: {latencySlack: 30s}}\nenv: {MODEL_URL: %q}\n", model))
			tsapp.Edit(t, app, `process.env.VERSION ?? ""`, `"1"`)
			c.Run("deploy", "stock", app, "--wait")
		case "deploy":
			tsapp.Edit(t, app, `${"1"}`, `${"2"}`)
			awaitDeploy = background(c, "deploy", "stock", app, "--wait")
			testcluster.Await(c, func() (http.Header, error) { return holder(), nil }, func(h http.Header) bool { return h.Get("Sluice-Release") == "2" })
		case "await":
			awaitDeploy()
		case "kill":
			c.Must(rig.KillAndWipe(c.Context(), nodeNamed(c, holder().Get("Sluice-Node"))))
		}
		testkit.Must(fmt.Fprintln(replies, front.URL))
	}
	c.Must(clients.Wait())
	if logged := c.Run("logs", "stock"); strings.Contains(logged, "status=503") {
		t.Errorf("the log has a failure that no client saw:\n%s", logged)
	}
}
