package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	version "sluice.dev/sluice/internal/base/build"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/testkit"
)

// appOfLastRelease builds an app of testdata with that version's library.
func appOfLastRelease(t *testing.T, name string) string {
	source, program := testcluster.SourceOfVersion(t, lastRelease), filepath.Join(t.TempDir(), name)
	if err := os.CopyFS(filepath.Join(source, name), os.DirFS("testdata/"+name)); err != nil {
		t.Fatal(err)
	}
	if err := rig.Build(t.Context(), source, "./"+name, program, ""); err != nil {
		t.Fatal(err)
	}
	return program
}

func killNodeOf(c *testcluster.Cluster, release int) {
	c.Must(c.AwaitProcess(func(p rig.Process) bool { return servingNode(p) && p.Release == release }).Signal(syscall.SIGKILL))
}

// Half of the fleet is upgraded. It has enough nodes for the batches of both versions to share lanes.
func TestNodesOfBothProtocolsExchangeMailAndAreRecovered(t *testing.T) {
	t.Parallel()
	const senders = 16
	p := servePayments(t, appOfLastRelease(t, "payments"))
	p.Apply(fmt.Sprintf("name: %s\nnodes: 4\nenv: {CLOSED: %q}\nrollout: {watch: 0s, stages: [{percent: 50, watch: 0s, manual: true}]}\n", fleet, p.closed))
	p.Await(fleet, func(s rig.Status) bool { return s.Ready() && s.Nodes == 4 })
	payAll := func(id string) {
		for i := range senders {
			awaitOK(p.Cluster, post(fmt.Sprintf("/c%d/pay?to=c%d&id=%s", i, (i+1)%senders, id), "", http.Header{"Idempotency-Key": {id}}))
		}
	}
	wantAll := func(want string) {
		t.Helper()
		for i := range senders {
			testcluster.Await(p.Cluster, func() (string, error) { return p.log(fmt.Sprint("c", i), "got"), nil }, func(got string) bool { return got == want })
		}
	}
	payAll("1")
	p.Run("deploy", fleet, testcluster.Program(t, paymentsApp, ""))
	testcluster.Await(p.Cluster, func() (string, error) { return p.Run("status", fleet), nil }, func(s string) bool { return strings.Contains(s, "waits for an operator to promote") })
	if status := p.Run("status", fleet); !strings.Contains(status, lastRelease) || !strings.Contains(status, version.Version) {
		t.Errorf("the status does not name both versions:\n%s", status)
	}
	payAll("2")
	killNodeOf(p.Cluster, 1)
	payAll("3")
	killNodeOf(p.Cluster, 2)
	wantAll("1 2 3")

	then := atNextSecond()
	payAll("undone")
	wantAll("1 2 3 undone")
	p.Run("rollout", "promote", fleet)
	p.Await(fleet, rig.Status.Ready)
	p.wantLetters(outcomeOf(p.restoreFleet(then)))
	payAll("4")
	wantAll("1 2 3 4")
}

func TestAProgramOfProtocol6NeverHasACell(t *testing.T) {
	t.Parallel()
	retired := buildOfVersion(t, "0.5.0")
	c := testcluster.Start(t, rig.Options{})
	c.ServeNotes(1)
	keyed := post("/a/notes", "once", http.Header{"Idempotency-Key": {"pay"}})
	wantAnswer(t, c, keyed, http.StatusCreated, "")
	c.Run("cell", "delete", fleet, "a", "--purge", "--yes")

	wantRefusal(t, c, "protocol 4-6", "deploy", fleet, retired.notes, "--force", "--wait")
	if a := c.Do(keyed); a.Status == http.StatusCreated || a.Header.Get("Sluice-Release") == "2" {
		t.Errorf("the repeat got %+v", a)
	}
	if _, err := (rig.CLI{Sluice: retired.sluice, Context: c.Rig.Context}).Run(c.Context(), "status", fleet); !strings.Contains(fmt.Sprint(err), "upgrade the older") {
		t.Errorf("its command got %v", err)
	}
}

func TestNoEarlierControllerLeadsAfterANewOne(t *testing.T) {
	t.Parallel()
	s := testcluster.NewSite(t, testcluster.SiteOptions{})
	for _, role := range []string{"store", "controller", "gateway", "supervisor"} {
		s.Add(role, role+"-1")
	}
	s.Must(s.Init())
	s.Join(s.Machines...)
	s.ServeNotes(1)
	current, retired := s.Of("controller")[0], s.Add("controller", "retired")
	config := testkit.Must(cluster.ReadConfig(s.ClusterFile()))
	config.PreviewDomain = "" // A role of 0.5.0 would refuse that key first.
	s.Must(cluster.WriteFile(s.ClusterFile(), config))
	if code, said := retired.Try(buildOfVersion(t, "0.5.0").sluice); code != 1 || !strings.Contains(said, "protocol") {
		t.Errorf("a controller of protocol 6 has exit code %d:\n%s", code, said)
	}
	released := s.Add("controller", "released")
	released.Sluice = buildOfVersion(t, lastRelease).sluice
	s.Join(released)

	current.Stop()
	time.Sleep(5 * time.Second) // A standby takes a seat that was given up at once, and any other within 3 s.
	if said := released.Log(); strings.Contains(said, "leading") {
		t.Fatalf("a controller of protocol 7 has led:\n%s", said)
	}
	s.Join(current)
	s.Run("env", "set", fleet, "A=1", "--wait")
}

func TestAnUpgradeShowsWhatIsLeft(t *testing.T) {
	t.Parallel()
	released := buildOfVersion(t, lastRelease)
	s := testcluster.NewSite(t, testcluster.SiteOptions{OneAddress: true})
	for _, role := range []string{"store", "controller", "gateway", "supervisor"} {
		if m := s.Add(role, role+"-1"); role == "supervisor" {
			m.Sluice = released.sluice
		}
	}
	s.Must(s.Init())
	s.Join(s.Machines...)
	s.Apply("name: notes\nnodes: 1\nrollout: {watch: 0s}")
	s.Run("deploy", fleet, released.notes, "--wait")
	for _, p := range testkit.Must(rig.JSON[[]struct{ Role, Build string }](s.Context(), s.Rig.CLI, "ps")) {
		if old := p.Role == "supervisor" || p.Role == "node"; old != (p.Build == lastRelease) {
			t.Errorf("the %s is shown as %q", p.Role, p.Build)
		}
	}
	for _, shown := range []string{s.Run("hosts"), s.Run("status", fleet)} {
		if !strings.Contains(shown, lastRelease) {
			t.Errorf("the last release is not named in\n%s", shown)
		}
	}
}
