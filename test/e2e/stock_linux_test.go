package e2e

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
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
	front := frontOf(t, "stock", "http://"+c.Rig.Gateway, nil)
	holder := func() http.Header {
		return c.Do(testcluster.Request{Fleet: "stock", Method: http.MethodGet, Path: "/ada/"}).Header
	}

	var awaitDeploy func()
	obey(t, []string{"apps/stock/clients/deploys.ts"}, front, func(what, model string) {
		switch what {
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
	})
	if logged := c.Run("logs", "stock"); strings.Contains(logged, "status=503") {
		t.Errorf("the log has a failure that no client saw:\n%s", logged)
	}
}

// frontOf returns the URL of a proxy to a fleet. Node.js cannot set a request's Host, and may not resolve the fleet's.
func frontOf(t *testing.T, fleet, gateway string, transport http.RoundTripper) string {
	proxy := &httputil.ReverseProxy{Transport: transport, ErrorLog: log.New(t.Output(), "", 0), Rewrite: func(r *httputil.ProxyRequest) {
		r.Out.URL.Scheme, r.Out.URL.Host, _ = strings.Cut(gateway, "://")
		r.Out.Host = rig.Host(fleet)
	}}
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = http.NewResponseController(w).EnableFullDuplex() // Or the answer's start closes the body, and the proxy's last read of that cuts the answer off.
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(front.Close)
	return front.URL
}

// secureFrontOf reaches the fleet over HTTP/2, through a gateway that serves HTTPS.
func secureFrontOf(t *testing.T, c *testcluster.Cluster, fleet string) string {
	gateway := testkit.Must(c.Rig.StartSecureGateway(c.Context(), rig.Host(fleet)))
	t.Cleanup(func() { c.Must(gateway.Stop()) })
	transport := &http.Transport{TLSClientConfig: &tls.Config{ServerName: rig.Host(fleet), RootCAs: x509.NewCertPool()}, Protocols: new(http.Protocols)}
	transport.TLSClientConfig.RootCAs.AppendCertsFromPEM([]byte(gateway.Certificate))
	transport.Protocols.SetHTTP2(true)
	t.Cleanup(transport.CloseIdleConnections)
	return frontOf(t, fleet, "https://"+gateway.Addr, transport)
}

// obey runs a script of clients, does what each of its lines asks for, and answers each with the front's URL.
func obey(t *testing.T, script []string, front string, do func(what, argument string)) {
	clients := exec.CommandContext(t.Context(), "node", append([]string{"--import", "tsx"}, script...)...)
	clients.Dir, clients.Stderr = tsapp.PackageDir(), t.Output()
	replies, asked := testkit.Must(clients.StdinPipe()), bufio.NewScanner(testkit.Must(clients.StdoutPipe()))
	testkit.Must(0, clients.Start())
	defer func() { _ = clients.Process.Kill() }() // It has ended, unless the test has failed.
	for asked.Scan() {
		what, argument, _ := strings.Cut(asked.Text(), " ")
		do(what, argument)
		testkit.Must(fmt.Fprintln(replies, front))
	}
	if err := clients.Wait(); err != nil {
		t.Fatal(err)
	}
}
