// Package upgrade tests that this build opens whole what released builds have stored.
//
// Each archive in testdata is the disks of a cluster whose machines lost power, less the programs.
// TestWriteFixture had the version of that name write it. Its secrets have never guarded anything.
package upgrade

import (
	"context"
	"encoding/json"
	"flag"
	"maps"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/protocol/address"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/testkit"
)

var write = flag.String("write", "", "a `version` that is to write a fixture")

const (
	steady, stuck, preview = "steady", "stuck", "trial.steady"
	writtenFile            = "written.json"
)

// site has one machine of each role, and a second host.
type site struct {
	*testcluster.Site
	t       *testing.T
	written written
}

func newSite(t *testing.T, sluice string) *site {
	s := &site{Site: testcluster.NewSite(t, testcluster.SiteOptions{Sluice: sluice}), t: t}
	s.Add("gateway", "g1")
	s.Add("controller", "c1")
	s.Add("supervisor", "h1")
	s.Add("supervisor", "h2")
	s.Add("store", "s1")
	return s
}

func TestStoredDataOpensWhole(t *testing.T) {
	fixtures := testkit.Must(filepath.Glob("testdata/*.tar.gz"))
	if len(fixtures) == 0 {
		t.Fatal("there is no fixture")
	}
	for _, fixture := range fixtures {
		t.Run(filepath.Base(fixture), func(t *testing.T) {
			unpack(t, fixture).upgrade()
		})
	}
}

// unpack returns the machines of a fixture, none of which runs.
func unpack(t *testing.T, fixture string) *site {
	s := newSite(t, "")
	if output, err := exec.Command("tar", "-xzf", fixture, "--no-same-owner", "-C", s.Dir).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	s.Must(json.Unmarshal(testkit.Must(os.ReadFile(filepath.Join(s.Dir, writtenFile))), &s.written))
	// The machines have other addresses than they had.
	config, operator := testkit.Must(cluster.ReadConfig(s.ClusterFile())), testkit.Must(cluster.ReadContext(s.Rig.Context))
	config.Store.Endpoints, operator.Admin = []string{config.StoreURL(s.Of("store")[0].Addr())}, []string{s.Of("controller")[0].AdminAddr()}
	s.Must(cluster.WriteFile(s.ClusterFile(), config))
	s.Must(cluster.WriteFile(s.Rig.Context, operator))
	// Since 0.6.0 a store records its address, and would now pass for a copy.
	store, objects := s.Of("store")[0], testkit.Must(bucket.Open(config.Store))
	store.Start()
	testkit.Must(bucket.Insist(s.Context(), func(ctx context.Context) (struct{}, error) { return struct{}{}, objects.Delete(ctx, cluster.HomeKey) }))
	store.Stop()
	return s
}

func TestAStoppedClusterIsUpgraded(t *testing.T) { upgradeStopped(t, "0.4.0", "0.5.0", "0.6.0") }

func TestAStoppedClusterOfAnEarlyVersionIsUpgraded(t *testing.T) {
	upgradeStopped(t, "0.1.0", "0.2.0", "0.3.0")
}

// Here the old nodes outlive their supervisors, and the old programs are still there to be tried.
func upgradeStopped(t *testing.T, versions ...string) {
	for _, version := range versions {
		t.Run(version, func(t *testing.T) {
			old := buildRelease(t, version)
			s := newSite(t, old.sluice)
			s.write(old)
			s.Of("gateway")[0].Kill() // A gateway that stops would close the socket.
			for _, m := range s.Machines[1:] {
				m.Stop()
			}
			s.upgrade()
		})
	}
}

// startThisBuild starts every role, once all have stopped, and ends the old nodes.
func (s *site) startThisBuild() {
	config := testkit.Must(cluster.ReadConfig(s.ClusterFile()))
	config.PreviewDomain = address.LocalPreviews
	s.Must(cluster.WriteFile(s.ClusterFile(), config))
	s.Rig.Sluice = testcluster.Sluice(s.t)
	for _, m := range s.Machines {
		m.Sluice = s.Rig.Sluice
	}
	s.Join(s.Machines...)
	for _, host := range s.Of("supervisor") {
		host.End(testcluster.StopHost)
		s.Join(host)
	}
}

// upgrade takes the steps that docs/upgrading.md gives for a change of protocol, once every role has stopped.
func (s *site) upgrade() {
	s.startThisBuild()
	if history := s.Run("rollout", "history", stuck); !strings.Contains(history, "Bad") {
		s.t.Errorf("the verdict is gone from the history:\n%s", history)
	}
	app := testcluster.Program(s.t, "./test/upgrade/testdata/keeper", "-X main.version=new")
	s.Run("deploy", steady, app, "--wait")
	s.Run("deploy", stuck, app, "--wait")
	if s.written.Past.Release != 0 {
		s.Run("deploy", recorded, app, "--wait")
		s.wantPast()
	}
	if s.written.Items[preview] != nil && s.confines() {
		s.Run("preview", "create", steady, "trial", app, "--wait")
	} else {
		delete(s.written.Items, preview)
	}

	s.t.Log("a timer that was due fires, though no request has come")
	testcluster.Await(s.Cluster, func() (string, error) { return s.Run("logs", steady), nil }, func(logs string) bool { return strings.Contains(logs, "the timer due has fired") })
	s.wantSchemasKnown()
	s.wantItems()
	s.wantTheRest()

	s.t.Log("what is written on top of the old data outlasts a rollout, and the loss of every host's disk")
	for fleet := range s.written.Items {
		s.fill(fleet, "upgraded")
		s.mustPut(fleet, "imported", "later", "on")
	}
	s.Run("deploy", stuck, app, "--wait")
	for _, host := range s.Of("supervisor") {
		host.Crash()
		host.WipeDisk()
	}
	s.Join(s.Of("supervisor")...)
	s.wantItems()
}

// wantSchemasKnown demands that the cells are counted by schema, though they were stored without it and have had no request.
func (s *site) wantSchemasKnown() {
	for _, name := range []string{steady, stuck} {
		testcluster.Await(s.Cluster, func() (fleet.Status, error) { return rig.JSON[fleet.Status](s.Context(), s.Rig.CLI, "status", name) },
			func(status fleet.Status) bool {
				counted := 0
				for _, schema := range status.Schemas {
					counted += schema.Cells
				}
				return status.UnknownSchemas == 0 && counted == len(s.written.Items[name])
			})
	}
}

// wantItems demands that each fleet has exactly the cells and the items that were written.
func (s *site) wantItems() {
	type listing []struct{ Name string }
	for fleet, cells := range s.written.Items {
		for cell, want := range cells {
			answer := testcluster.Await(s.Cluster, func() (testcluster.Answer, error) {
				return s.call(fleet, "GET /"+url.PathEscape(cell)+"/items", "", nil), nil
			},
				func(a testcluster.Answer) bool { return a.Status != http.StatusServiceUnavailable })
			var got map[string]string
			if err := json.Unmarshal([]byte(answer.Body), &got); err != nil || !maps.Equal(got, want) {
				s.t.Errorf("cell %q of %s answers %d %.300q, want %.300q", cell, fleet, answer.Status, answer.Body, want)
			}
		}
		var names []string
		for _, cell := range testkit.Must(rig.JSON[listing](s.Context(), s.Rig.CLI, "cell", "list", fleet, "--limit", "0")) {
			names = append(names, cell.Name)
		}
		if want := slices.Sorted(maps.Keys(cells)); !slices.Equal(names, want) {
			s.t.Errorf("%s lists the cells %q, want %q", fleet, names, want)
		}
	}
}

func (s *site) wantTheRest() {
	want := func(what, got, want string) {
		s.t.Helper()
		if !strings.Contains(got, want) {
			s.t.Errorf("%s: got %q, want %q", what, got, want)
		}
	}
	for _, fleet := range []string{steady, stuck} {
		if status := s.Await(fleet, rig.Status.Ready); status.Release != s.written.Newest[fleet]+1 {
			s.t.Errorf("after release %d, %s has %+v", s.written.Newest[fleet], fleet, status)
		}
		want("the secret", s.ask(fleet, "GET /cell-0/env/SECRET", ""), secret)
		want("the setting", s.ask(fleet, "GET /cell-0/env/SETTING", ""), setting)
		type details struct{ Wake time.Time }
		if wake := testkit.Must(rig.JSON[details](s.Context(), s.Rig.CLI, "cell", "inspect", fleet, "timed")).Wake; wake.Unix() != farFuture {
			s.t.Errorf("the timer that is not due is set for %v", wake)
		}
		for _, cell := range []string{"imported", "large", "cell-39"} {
			want("the integrity of "+cell, s.Run("cell", "query", fleet, cell, "PRAGMA integrity_check", "--json"), `"ok"`)
		}
	}

	want("the old socket", s.ask(steady, "GET /talking/states", ""), "of the old socket")
	socket := s.dial(steady, "/talking/live")
	defer func() { _ = socket.CloseNow() }()
	s.mustPut(steady, "talking", "key", "news")
	_, message, err := socket.Read(s.Context())
	s.Must(err)
	want("a new socket's first message", string(message), "news")

	// A key is forgotten after ten minutes, so an aged fixture shows only that its record does no harm.
	again := s.keyedPut("once")
	replayed := again.Header.Get("Sluice-Replayed") == "true" && again.Body == "stored by old"
	if forgotten := time.Since(s.written.At).Abs() > 10*time.Minute; !replayed && (!forgotten || again.Body != "stored by new") {
		s.t.Errorf("a repeated request got %+v", again)
	}
	if other := s.keyedPut("twice"); other.Status != http.StatusUnprocessableEntity {
		s.t.Errorf("another request with the same key got %+v", other)
	}

	want("the deleted cell", s.ask(steady, "GET /deleted/items", ""), "{}")
	s.mustPut(steady, "deleted", "back", "again")
}

func (s *site) confines() bool { return strings.Contains(s.Run("hosts"), "accepted") }

// call makes one request, given as a method and a path.
func (s *site) call(fleet, line, body string, header http.Header) testcluster.Answer {
	method, path, _ := strings.Cut(line, " ")
	request := testcluster.Request{Fleet: fleet, Method: method, Path: path, Body: body, Header: header}
	if fleet == preview && testkit.Must(cluster.ReadConfig(s.ClusterFile())).PreviewDomain == "" {
		request.Host = fleet + ".localhost" // That was a preview's address before 0.6.0.
	}
	return s.Do(request)
}

// ask returns the body of an answer that must be a success.
func (s *site) ask(fleet, line, body string) string {
	s.t.Helper()
	answer := s.call(fleet, line, body, nil)
	if answer.Status != http.StatusOK {
		s.t.Fatalf("%s in %s got %+v", line, fleet, answer)
	}
	return answer.Body
}

func (s *site) keyedPut(value string) testcluster.Answer {
	return s.call(steady, "PUT /keyed/items/key", value, http.Header{"Idempotency-Key": {"order-17"}, "Authorization": {"Bearer ada"}, "Cookie": {"theme=dark"}})
}

// put reports whether an item was stored. Only a bad release may fail to.
func (s *site) put(fleet, cell, key, value string) bool {
	s.t.Helper()
	answer := s.call(fleet, "PUT /"+url.PathEscape(cell)+"/items/"+key, value, nil)
	if answer.Status == http.StatusOK {
		s.expect(fleet, cell)[key] = value
	} else if !strings.Contains(answer.Body, "on purpose") || s.Rig.Sluice == testcluster.Sluice(s.t) {
		s.t.Fatalf("a write to cell %q of %s got %+v", cell, fleet, answer)
	}
	return answer.Status == http.StatusOK
}

func (s *site) mustPut(fleet, cell, key, value string) {
	s.t.Helper()
	if !s.put(fleet, cell, key, value) {
		s.t.Fatalf("a bad release has cell %q of %s", cell, fleet)
	}
}

// expect returns the items that a cell should have.
func (s *site) expect(fleet, cell string) map[string]string {
	if s.written.Items[fleet] == nil {
		s.written.Items[fleet] = map[string]map[string]string{}
	}
	if s.written.Items[fleet][cell] == nil {
		s.written.Items[fleet][cell] = map[string]string{}
	}
	return s.written.Items[fleet][cell]
}
