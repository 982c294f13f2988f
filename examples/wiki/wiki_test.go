package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/testkit"
)

// site is the wiki on a real cluster, and its index.
type site struct {
	*testcluster.Cluster
	t     *testing.T
	index *index
	// mute has the index save each POST, and then fail it. So each entry comes many times.
	mute atomic.Bool
}

func startSite(t *testing.T) *site {
	const secret = "whsec_c2VjcmV0IG9mIHRoZSB0ZXN0"
	testcluster.SkipIfShort(t)
	program := testcluster.Program(t, "./examples/wiki", "")
	s := &site{t: t, index: testkit.Must(openIndex(filepath.Join(t.TempDir(), "index.db"), secret))}
	t.Cleanup(func() { s.index.db.Close() })
	consumer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if s.index.ServeHTTP(w, r); s.mute.Load() {
			panic(http.ErrAbortHandler)
		}
	}))
	t.Cleanup(consumer.Close)
	s.Cluster = testcluster.Start(t, rig.Options{})
	s.Apply(fmt.Sprintf("name: wiki\nnodes: 2\nfeed: {url: %q}\nenv: {FEED_SECRET: %s}", consumer.URL, secret))
	s.Run("deploy", "wiki", program, "--wait")
	return s
}

func (s *site) send(want int, user, method, path, body string) string {
	s.t.Helper()
	answer := s.Do(testcluster.Request{Fleet: "wiki", Method: method, Path: path, Body: body, Header: http.Header{"User": {user}}})
	if answer.Status != want {
		s.t.Fatalf("%s %s as %s: got %d %s, want %d", method, path, user, answer.Status, answer.Body, want)
	}
	return answer.Body
}

// query returns the rows of the index, with spaces between all values.
func (s *site) query(sql string) string {
	rows := testkit.Must(s.index.db.Query(sql))
	defer rows.Close()
	var all []string
	for rows.Next() {
		values := make([]string, len(testkit.Must(rows.Columns())))
		places := make([]any, len(values))
		for i := range values {
			places[i] = &values[i]
		}
		s.Must(rows.Scan(places...))
		all = append(all, values...)
	}
	s.Must(rows.Err())
	return strings.Join(all, " ")
}

// awaitEqual returns once the index has just what the pages have.
func (s *site) awaitEqual(pages ...string) {
	var want []string
	for _, cell := range pages {
		var p page
		if s.Must(json.Unmarshal([]byte(s.send(200, "ada", "GET", "/"+cell+"/text", "")), &p)); p.Edits > 0 {
			want = append(want, fmt.Sprint(cell, " ", p.Text, " ", p.Edits))
		}
	}
	look := func() (string, error) { return s.query(`SELECT cell, text, edits FROM pages ORDER BY cell`), nil }
	testcluster.Await(s.Cluster, look, func(got string) bool { return got == strings.Join(want, " ") })
}

// manual returns the blocks of one language in the page that describes this example.
func manual(language string) (blocks []string) {
	text := string(testkit.Must(os.ReadFile("../../docs/across-cells.md")))
	for _, match := range regexp.MustCompile("(?s)```"+language+"\n(.*?)```").FindAllStringSubmatch(text, -1) {
		blocks = append(blocks, match[1])
	}
	return blocks
}

func TestSharingSearchAndAnalytics(t *testing.T) {
	s := startSite(t)
	s.send(403, "ada", "PUT", "/acme.plans/text", "no team yet")
	s.send(200, "ada", "PUT", "/acme/members/ada", "")
	s.send(200, "ada", "PUT", "/zenith/members/ada", "")
	s.send(403, "bob", "PUT", "/acme/members/bob", "")
	s.send(200, "ada", "PUT", "/acme/members/bob", "")
	s.send(200, "bob", "PUT", "/acme.plans/text", "draft")
	s.send(200, "ada", "DELETE", "/acme/members/bob", "")
	s.send(403, "bob", "PUT", "/acme.plans/text", "vandalised")

	pages := []string{"acme.copy", "acme.deleted", "acme.plans", "acme.purged", "zenith.plans"}
	for _, cell := range pages[1:] {
		s.send(200, "ada", "PUT", "/"+cell+"/text", "launch in May")
	}
	s.awaitEqual(pages...)
	queries := manual("sql")
	if got := s.query(queries[1]); got != "acme 3 4 zenith 1 1" {
		t.Errorf("the figures are %q", got)
	}

	file, past := filepath.Join(t.TempDir(), "plans.db"), time.Now().Truncate(time.Second).Add(2*time.Second)
	time.Sleep(time.Until(past.Add(2 * time.Second))) // History goes by whole seconds.
	s.mute.Store(true)
	s.send(200, "ada", "PUT", "/acme.plans/text", "cancelled")
	s.Run("cell", "export", "wiki", "acme.plans", file)
	s.Run("cell", "import", "wiki", "acme.copy", file, "--replace")
	s.Run("cell", "restore", "wiki", "acme.plans", "--at", past.Format(time.RFC3339))
	s.Run("cell", "delete", "wiki", "acme.purged", "--purge", "--yes")
	s.send(200, "ada", "DELETE", "/acme.deleted/text", "")
	s.mute.Store(false)
	s.awaitEqual(pages...)
	if got := s.query(queries[0]); got != "acme.plans" {
		t.Errorf("the search finds %q", got)
	}

	testkit.Must(s.index.db.Exec(`DELETE FROM pages`))
	s.Run("fleet", "mail", "wiki", "publish")
	s.awaitEqual(pages...)
}

func TestTheManualShowsThisCode(t *testing.T) {
	source := string(testkit.Must(os.ReadFile("team.go"))) + string(testkit.Must(os.ReadFile("page.go")))
	for _, block := range manual("go") {
		if !strings.Contains(source, block) {
			t.Errorf("the example lacks:\n%s", block)
		}
	}
}
