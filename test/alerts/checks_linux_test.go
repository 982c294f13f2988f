package alerts

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/controller/notify"
	"sluice.dev/sluice/internal/protocol/feed"
	"sluice.dev/sluice/internal/testkit"
)

// chat takes signed notifications.
type chat struct {
	mu    sync.Mutex
	taken []notify.Message
}

const signingKey = "a key for signatures"

func (c *chat) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var m notify.Message
	if body, _ := io.ReadAll(r.Body); feed.Verify(r.Header, signingKey, body, time.Now()) != nil || json.Unmarshal(body, &m) != nil {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.taken = append(c.taken, m)
}

func (c *chat) await(cluster *testcluster.Cluster, kind string) notify.Message {
	return testcluster.Await(cluster, func() (none notify.Message, _ error) {
		c.mu.Lock()
		defer c.mu.Unlock()
		if i := slices.IndexFunc(c.taken, func(m notify.Message) bool { return m.Kind == kind && m.Release == 2 }); i >= 0 {
			return c.taken[i], nil
		}
		return none, nil
	}, func(m notify.Message) bool { return m.Kind != "" })
}

func TestARealPrometheusHoldsAndThenStopsAReleaseAndTheTeamIsTold(t *testing.T) {
	testcluster.SkipIfShort(t)
	const token, link = "Bearer for-prometheus", "https://example.test/pull/42"
	program, next := installed(t, "prometheus"), testcluster.Notes(t, "v2")
	serve := func(h http.HandlerFunc) string {
		server := httptest.NewServer(h)
		t.Cleanup(server.Close)
		return server.URL
	}
	var failing atomic.Bool
	exporter := serve(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/plain; version=0.0.4")
		if fmt.Fprintln(w, `failed{release="1"} 0`); failing.Load() {
			fmt.Fprintln(w, `failed{release="2"} 0.25`)
		}
	})
	c := testcluster.Start(t, rig.Options{})
	p := runPrometheus(t, program, map[string][]byte{"prometheus.yml": fmt.Appendf(nil,
		"global: {scrape_interval: 500ms}\nscrape_configs: [{job_name: app, static_configs: [{targets: [%q]}]}]", strings.TrimPrefix(exporter, "http://"))})
	proxy := httputil.NewSingleHostReverseProxy(testkit.Must(url.Parse(p.url)))
	guarded := serve(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") == token {
			proxy.ServeHTTP(w, r)
		} else {
			w.WriteHeader(http.StatusUnauthorized)
		}
	})
	team := &chat{}
	receiver := serve(team.ServeHTTP)
	apply := func(checks string) {
		c.Apply(fmt.Sprintf("name: notes\nnodes: 2\nnotify: [{url: %q}]\nrollout: {watch: 0s, checks: [%s]}", receiver, checks))
	}
	check := func(query string) string {
		return fmt.Sprintf("{name: errors, interval: 200ms, authorization: AUTH, prometheus: {address: %q, query: %q, max: 0.01}}", guarded, query)
	}
	awaitHold := func(reason string) {
		if s := c.Await("notes", func(s rig.Status) bool { return strings.Contains(s.Reason, reason) }); s.Phase != "Paused" {
			t.Errorf("the status is %+v", s)
		}
	}

	apply("")
	for name, value := range map[string]string{"AUTH": token, feed.SecretName: signingKey} {
		set := c.Rig.Command(c.Context(), "secret", "set", "notes", name)
		set.Stdin = strings.NewReader(value + "\n")
		c.Must(set.Run())
	}
	c.Run("deploy", "notes", testcluster.Notes(t, "v1"), "--wait")
	apply(check("sum(failed"))
	c.Run("deploy", "notes", next, "--commit", "9f2c1e7", "--link", link)
	awaitHold("errors has no value: Prometheus answered 400")
	apply(check(`failed{release="{release}"} - on (job) failed{release="{previous}"}`))
	awaitHold("errors has no data")
	failing.Store(true)

	if m := team.await(c, "verdict"); m.Message != "release 2 is bad: checks: errors is 0.25, above its max of 0.01" || m.Commit != "9f2c1e7" || m.Link != link {
		t.Errorf("the team is told %+v", m)
	}
	for _, said := range []string{team.await(c, "start").Message, c.Run("events", "notes"), c.Run("rollout", "history", "notes")} {
		if !strings.Contains(said, "commit 9f2c1e7, "+link) {
			t.Errorf("the commit is not in %s", said)
		}
	}
}
