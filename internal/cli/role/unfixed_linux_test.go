package role_test

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/supervisor/sandbox"
	"sluice.dev/sluice/internal/testkit"
)

// The balancer is this test's own, on loopback.
func TestK3_5APreviewReachesItsParentThroughAListedBalancer(t *testing.T) {
	if err := sandbox.Check(); err != nil {
		t.Skip("this machine cannot confine: ", err)
	}
	t.Parallel()
	caller := testcluster.Program(t, "./internal/cli/role/testdata/caller", "")
	c := testcluster.Start(t, rig.Options{Hosts: 1})
	c.ServeNotes(1)
	c.Do(testcluster.Request{Fleet: "notes", Method: http.MethodPost, Path: "/alice/notes", Body: "private"})
	balancer := &httptest.Server{Listener: testkit.Must(net.Listen("tcp", "127.0.0.2:0")), Config: &http.Server{Handler: &httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			r.Out.URL.Scheme, r.Out.URL.Host, r.Out.Host = "http", c.Rig.Gateway, "notes.localhost"
		},
	}}}
	balancer.Start()
	defer balancer.Close()
	c.Apply(fmt.Sprintf("name: notes\nrollout: {watch: 0s}\npreviews: {outbound: [%s]}", balancer.Listener.Addr()))
	c.Run("preview", "create", "notes", "pr", caller, "--wait")
	answer := c.Do(testcluster.Request{Fleet: "pr.notes", Method: http.MethodPost, Path: "/cell/own", Body: balancer.URL + "/alice/notes"})
	testkit.KnownIssue(t, strings.Contains(answer.Body, "private"), "the preview read %s", answer.Body)
}
