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
	"sluice.dev/sluice/internal/bench/traffic"
	"sluice.dev/sluice/internal/supervisor/sandbox"
	"sluice.dev/sluice/internal/testkit"
)

// appOfFormat2 builds an app of testdata with the library of lastOfFormat2.
func appOfFormat2(t *testing.T, name string) string {
	source, program := testcluster.SourceOfVersion(t, lastOfFormat2), filepath.Join(t.TempDir(), name)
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

// Half of the fleet is upgraded. It has enough nodes for the batches of both formats to share lanes.
func TestNodesOfBothProtocolsExchangeMailAndAreRecovered(t *testing.T) {
	t.Parallel()
	const senders = 16
	p := servePayments(t, appOfFormat2(t, "payments"))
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
	p.Run("deploy", fleet, testcluster.Program(t, paymentsApp, ""), "--upgrade")
	testcluster.Await(p.Cluster, func() (string, error) { return p.Run("status", fleet), nil }, func(s string) bool { return strings.Contains(s, "waits for an operator to promote") })
	if status := p.Run("status", fleet); !strings.Contains(status, lastOfFormat2) || !strings.Contains(status, version.Version) {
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

func TestNoProgramOfFormat2FollowsANewOneThatHasHadCells(t *testing.T) {
	t.Parallel()
	released := buildOfVersion(t, lastOfFormat2)
	faulty := func(fault string) string {
		return testcluster.Program(t, "./examples/notes", rig.Notes{Version: fault, Fault: fault}.LinkerFlags())
	}
	c := testcluster.Start(t, rig.Options{})
	c.Apply(fmt.Sprintf("name: notes\nnodes: %d\nrollout: {watch: 20s}\n", nodes))
	c.Run("deploy", fleet, released.notes, "--wait")
	load := c.StartLoad(fleet, cells, traffic.Load{Rate: rate, Writes: 0.5, Keyed: 0.5, Seed: 1})
	load.AwaitEveryCell()

	t.Log("a release that is stopped before it has a cell commits the fleet to nothing")
	wantRefusal(t, c, "migration", "deploy", fleet, faulty("migration"), "--upgrade", "--rollback-on-failure", "--wait")
	c.Await(fleet, func(s rig.Status) bool { return s.Ready() && s.Release == 3 })

	t.Log("one that fails at its canary is not rolled back, by itself or by force")
	wantRefusal(t, c, "", "deploy", fleet, faulty("writes"), "--upgrade", "--rollback-on-failure", "--wait")
	testcluster.Await(c, func() (string, error) { return c.Run("status", fleet), nil }, func(s string) bool { return strings.Contains(s, "it was not rolled back") })
	wantRefusal(t, c, "cannot read", "rollback", fleet)
	wantRefusal(t, c, "cannot read", "rollback", fleet, "--to", "1", "--force")
	if status := testkit.Must(c.Rig.Status(c.Context(), fleet)); status.Release != 4 {
		t.Fatalf("the fleet has %+v", status)
	}
	var upgraded []uint32
	for cell, a := range readAll(c.Context(), t, load) {
		if a.From.Version != released.name {
			upgraded = append(upgraded, uint32(cell))
		}
	}
	wantUpgraded := func(when string) {
		t.Helper()
		for _, cell := range upgraded {
			a := testcluster.Await(c, func() (traffic.Answer, error) { return load.Read(c.Context(), cell), nil }, func(a traffic.Answer) bool { return a.Err() == nil })
			if a.From.Version == released.name {
				t.Fatalf("%s, cell %d is back on the old program", when, cell)
			}
		}
	}
	if len(upgraded) == 0 {
		t.Fatal("the canary has no cell")
	}

	t.Log("an old program gets no cell from a deploy, from an overruled verdict, or from a repair")
	wantRefusal(t, c, "cannot read", "deploy", fleet, released.notes, "--force", "--wait")
	c.Run("rollout", "resume", fleet, "--force")
	c.Await(fleet, func(s rig.Status) bool { return s.Phase == "Paused" && strings.Contains(s.Reason, "cannot read") })
	wantUpgraded("after a deploy")
	killNodeOf(c, 4)
	wantUpgraded("after a failover")

	c.Apply(fmt.Sprintf("name: notes\nnodes: %d\nrollout: {watch: 0s}\n", nodes))
	c.Run("deploy", fleet, testcluster.Notes(t, "v1"), "--wait")
	wantRelease(t, c, load, 6, "v1")
	load.Verify()
}

func TestAPreviewIsUpgradedWithoutAFlagAndNeverGoesBack(t *testing.T) {
	if err := sandbox.Check(); err != nil {
		t.Skip("this machine cannot confine: ", err)
	}
	t.Parallel()
	released := buildOfVersion(t, lastOfFormat2)
	c := testcluster.Start(t, rig.Options{})
	c.ServeNotes(1)
	create := []string{"preview", "create", fleet, "pr", "--wait"}
	c.Run(append(create, released.notes)...)
	write := testcluster.Request{Fleet: "pr." + fleet, Method: http.MethodPost, Path: "/a/notes", Body: "kept"}
	wantAnswer(t, c, write, http.StatusCreated, "")
	c.Run(append(create, testcluster.Notes(t, "v1"))...)
	wantRefusal(t, c, "--reset", append(create, released.notes)...)
	wantAnswer(t, c, testcluster.Request{Fleet: "pr." + fleet, Method: http.MethodGet, Path: "/a/notes"}, http.StatusOK, "kept")
	c.Run(append(create, released.notes, "--reset")...)
}

// Version 0.2.0 knew nothing of a purged cell's keys, of leases' revisions, or of a restore's hold on mail.
func TestAProgramOfProtocol3NeverHasACell(t *testing.T) {
	t.Parallel()
	retired := buildOfVersion(t, "0.2.0")
	c := testcluster.Start(t, rig.Options{})
	c.ServeNotes(1)
	keyed := post("/a/notes", "once", http.Header{"Idempotency-Key": {"pay"}})
	wantAnswer(t, c, keyed, http.StatusCreated, "")
	c.Run("cell", "delete", fleet, "a", "--purge", "--yes")

	wantRefusal(t, c, "protocol 3", "deploy", fleet, retired.notes, "--force", "--wait")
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
	current, retired, standby := s.Of("controller")[0], s.Add("controller", "retired"), s.Add("controller", "standby")
	if code, said := retired.Try(buildOfVersion(t, "0.2.0").sluice); code != 1 || !strings.Contains(said, "protocol") {
		t.Errorf("a controller of protocol 3 has exit code %d:\n%s", code, said)
	}
	standby.Sluice = buildOfVersion(t, lastOfFormat2).sluice
	released := s.Add("controller", "released")
	released.Sluice = buildOfVersion(t, lastRelease).sluice
	s.Join(standby, released)

	current.Stop()
	time.Sleep(5 * time.Second) // A standby takes a seat that was given up at once, and any other within 3 s.
	if said := standby.Log() + released.Log(); strings.Contains(said, "leading") {
		t.Fatalf("a controller of protocol 4 or 5 has led:\n%s", said)
	}
	s.Join(current)
	s.Run("env", "set", fleet, "A=1", "--wait")
}

func TestAnUpgradeWaitsForEveryHostAndShowsWhatIsLeft(t *testing.T) {
	t.Parallel()
	released := buildOfVersion(t, lastOfFormat2)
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
		if old := p.Role == "supervisor" || p.Role == "node"; old != (p.Build == lastOfFormat2) {
			t.Errorf("the %s is shown as %q", p.Role, p.Build)
		}
	}
	for _, shown := range []string{s.Run("hosts"), s.Run("status", fleet)} {
		if !strings.Contains(shown, lastOfFormat2) {
			t.Errorf("the last release is not named in\n%s", shown)
		}
	}
	wantRefusal(t, s.Cluster, "supervisor-1", "deploy", fleet, testcluster.Notes(t, "v1"), "--upgrade")
	wantRefusal(t, s.Cluster, "upgrade every controller and supervisor", "deploy", fleet, testcluster.Notes(t, "v1"), "--wait")
}
