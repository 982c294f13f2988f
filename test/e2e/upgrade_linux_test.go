package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"sluice.dev/sluice/internal/base/record"
	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/bench/traffic"
	"sluice.dev/sluice/internal/mutant"
)

// build is one version of Sluice, and the example app as built with its library.
type build struct{ name, sluice, notes string }

func thisBuild(t *testing.T) build {
	return build{"v1", testcluster.Sluice(t), testcluster.Notes(t, "v1")}
}

func editedBuild(t *testing.T, name string, edits ...mutant.Edit) build {
	overlay := mutant.Overlay(t, edits...)
	return build{
		name, testcluster.Program(t, "./cmd/sluice", "", overlay),
		testcluster.Program(t, "./examples/notes", rig.Notes{Version: name}.LinkerFlags(), overlay),
	}
}

func buildOfVersion(t *testing.T, version string) build {
	source := testcluster.SourceOfVersion(t, version)
	b := build{version, filepath.Join(source, "sluice"), filepath.Join(source, "notes")}
	if err := rig.BuildSluice(t.Context(), source, b.sluice); err != nil {
		t.Fatal(err)
	}
	if err := rig.BuildNotes(t.Context(), source, b.notes, rig.Notes{Version: version}); err != nil {
		t.Fatal(err)
	}
	return b
}

// raise adds one to a constant, given its declaration up to the number.
func raise(file, declaration string, value int) mutant.Edit {
	return mutant.Edit{File: "../../internal/" + file, Old: fmt.Sprint(declaration, value), New: fmt.Sprint(declaration, value+1)}
}

var (
	addProtocol  = raise("base/rpc/protocol.go", "\tProtocol       = ", rpc.Protocol)
	dropProtocol = mutant.Edit{File: addProtocol.File, Old: fmt.Sprint("OldestProtocol = ", rpc.OldestProtocol), New: "OldestProtocol = Protocol"}
	changeFormat = raise("base/record/record.go", "const Format = ", record.Format)
	changeCommit = mutant.Edit{File: changeFormat.File, Old: fmt.Sprint("const CommitFormat = ", record.CommitFormat), New: "const CommitFormat = Format"}
	changeShared = mutant.Edit{File: changeFormat.File, Old: fmt.Sprint("const SharedFormat = ", record.SharedFormat), New: "const SharedFormat = Format"}
	dropFormat   = mutant.Edit{File: changeFormat.File, Old: fmt.Sprint("const OldestFormat = ", record.OldestFormat), New: "const OldestFormat = Format"}
	changeDisk   = raise("store/disk/format.go", "const format = ", 1)
)

// addField gives a message or a record a field that other builds do not know.
func addField(file, name string) mutant.Edit {
	declaration := "type " + name + " struct {"
	return mutant.Edit{File: "../../internal/" + file, Old: declaration, New: declaration + "\nAdded int"}
}

// balancer spreads requests over the gateways that are in. It never sends one twice, which would hide a failure.
type balancer struct {
	mu       sync.Mutex
	in       []*testcluster.Machine
	turn     int
	underWay map[*testcluster.Machine]*sync.WaitGroup
}

func (b *balancer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	b.mu.Lock()
	b.turn++
	gateway := b.in[b.turn%len(b.in)]
	underWay := b.underWay[gateway]
	underWay.Add(1)
	b.mu.Unlock()
	defer underWay.Done()
	(&httputil.ReverseProxy{
		Rewrite:   func(r *httputil.ProxyRequest) { r.Out.URL.Scheme, r.Out.URL.Host = "http", gateway.Addr() },
		Transport: &http.Transport{DisableKeepAlives: true},
		// The client is left with no answer, as it would be by the gateway itself.
		ErrorHandler: func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) },
	}).ServeHTTP(w, r)
}

func (b *balancer) putIn(gateway *testcluster.Machine) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.in, b.underWay[gateway] = append(b.in, gateway), &sync.WaitGroup{}
}

// takeOut returns once the gateway has no request.
func (b *balancer) takeOut(gateway *testcluster.Machine) {
	b.mu.Lock()
	b.in = slices.DeleteFunc(b.in, func(m *testcluster.Machine) bool { return m == gateway })
	underWay := b.underWay[gateway]
	b.mu.Unlock()
	underWay.Wait()
}

// servingSite has a store and two machines of each other role, under checked traffic.
type servingSite struct {
	*testcluster.Site
	t        *testing.T
	balancer *balancer
	load     *testcluster.Load
}

func serveSite(t *testing.T, b build) servingSite {
	s := servingSite{Site: testcluster.NewSite(t, testcluster.SiteOptions{Sluice: b.sluice}), t: t, balancer: &balancer{underWay: map[*testcluster.Machine]*sync.WaitGroup{}}}
	s.Rig.Sluice = b.sluice
	s.Add("store", "s1", "--latency", "10ms")
	for _, n := range []string{"1", "2"} {
		s.Add("supervisor", "h"+n)
		s.Add("controller", "c"+n)
		s.balancer.putIn(s.Add("gateway", "g"+n))
	}
	front := httptest.NewServer(s.balancer)
	t.Cleanup(front.Close)
	s.Rig.Gateway = front.Listener.Addr().String()
	s.Must(s.Init())
	s.Join(s.Machines...)
	s.Apply(fmt.Sprintf("name: notes\nnodes: {min: %d, max: %[1]d}\nrollout: {watch: 0s}\n", nodes))
	s.Run("deploy", fleet, b.notes, "--wait")
	s.load = s.StartLoad(fleet, cells, traffic.Load{Rate: rate, Writes: 0.5, Keyed: 0.5, Seed: 1})
	s.load.AwaitAnswers(rate / 2)
	return s
}

// start runs a program on some machines, and returns once the leader lists them all.
func (s servingSite) start(sluice string, machines ...*testcluster.Machine) {
	s.t.Helper()
	for _, m := range machines {
		m.Sluice = sluice
	}
	s.Join(machines...)
}

func (s servingSite) nodes() []rig.Process {
	s.t.Helper()
	listed, err := s.Rig.Nodes(s.Context(), fleet)
	s.Must(err)
	return listed
}

// controllers returns the one that stands by, and then the leader.
func (s servingSite) controllers() []*testcluster.Machine {
	both := s.Of("controller")
	if s.AwaitProcess(leader).Name == both[0].Name {
		slices.Reverse(both)
	}
	return both
}

// subscribed runs f while some cells have WebSockets, which must notice nothing.
func (s servingSite) subscribed(f func()) {
	stop, err := s.load.Start(s.t.Context(), traffic.Load{Rate: rate / 10, Writes: 1, SubscribeEvery: 10, Seed: 2})
	s.Must(err)
	defer stop()
	f()
}

func (s servingSite) restart(sluice string, machines ...*testcluster.Machine) {
	for _, m := range machines {
		m.Stop()
		s.start(sluice, m)
		s.load.AwaitAnswers(rate / 4)
	}
}

// upgrade takes the steps of docs/upgrading.md.
func (s servingSite) upgrade(to build) {
	s.t.Helper()
	release := s.nodes()[0].Release
	s.upgradeRoles(to)
	s.rebuildApp(to)
	wantRelease(s.t, s.Cluster, s.load, release+1, to.name)
}

func (s servingSite) upgradeRoles(to build) {
	s.t.Helper()
	before := s.nodes()
	s.subscribed(func() { s.restart(to.sluice, slices.Concat(s.Of("store"), s.Of("supervisor"), s.controllers())...) })
	for _, gateway := range s.Of("gateway") {
		s.balancer.takeOut(gateway)
		s.restart(to.sluice, gateway)
		s.balancer.putIn(gateway)
	}
	s.Rig.Sluice = to.sluice
	s.wantStillRunning(before)
}

func (s servingSite) rebuildApp(to build) {
	s.t.Helper()
	// Until an app is built again, the new roles must be able to start its old program.
	s.subscribed(func() {
		s.Run("drain", "h1", "--wait")
		s.Run("undrain", "h1")
		s.Run("deploy", fleet, to.notes, "--wait")
	})
	s.wantVersion(to.name)
}

func (s servingSite) wantVersion(version string) {
	s.t.Helper()
	for cell, a := range readAll(s.Context(), s.t, s.load) {
		if a.From.Version != version {
			s.t.Fatalf("cell %d is served by %+v, want version %s", cell, a.From, version)
		}
	}
}

func (s servingSite) wantStillRunning(nodes []rig.Process) {
	s.t.Helper()
	for _, node := range nodes {
		if found := nodeNamed(s.Cluster, node.Name); found.PID != node.PID || !node.Running() {
			s.t.Fatalf("the node was %+v, and is now %+v", node, found)
		}
	}
}

func (s servingSite) wantNoFailure() {
	s.t.Helper()
	if tally := s.load.Verify(); tally.Failed() > 0 {
		s.t.Errorf("requests failed: %+v", tally)
	}
}

func TestUpgradeAndBack(t *testing.T) {
	testcluster.SkipIfShort(t)
	t.Parallel()
	earlier, later := thisBuild(t), editedBuild(t, "next", addProtocol,
		addField("protocol/host/host.go", "StartOrder"), addField("protocol/host/host.go", "Process"),
		addField("protocol/launch/launch.go", "Config"), addField("protocol/cluster/members.go", "Member"))
	s := serveSite(t, earlier)
	s.upgrade(later)
	s.upgrade(earlier)
	s.wantNoFailure()
}

func TestAnIncompatibleBuildIsRefusedAndHarmsNothing(t *testing.T) {
	testcluster.SkipIfShort(t)
	t.Parallel()
	for name, c := range map[string]struct {
		edits []mutant.Edit
		// ours and theirs are what each refusal must name. A role's names shared in place of ours.
		ours, shared, theirs string
	}{
		"protocol": {[]mutant.Edit{addProtocol, dropProtocol}, "protocol " + rpc.Protocols(), "protocol " + rpc.Protocols(), fmt.Sprint("protocol ", rpc.Protocol+1)},
		"format":   {[]mutant.Edit{changeFormat, changeCommit, changeShared, dropFormat, changeDisk}, fmt.Sprint("format ", record.CommitFormat), fmt.Sprint("format ", record.SharedFormat), fmt.Sprint("format ", record.Format+1)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ours, theirs := thisBuild(t), editedBuild(t, "other", c.edits...)
			s := serveSite(t, ours)
			wantRefusal := func(who, said, named string) {
				t.Helper()
				if !strings.Contains(said, named) || !strings.Contains(said, c.theirs) {
					t.Errorf("%s does not name %s and %s:\n%s", who, named, c.theirs, said)
				}
			}
			before := s.nodes()

			if name == "protocol" {
				_, err := rig.CLI{Sluice: theirs.sluice, Context: s.Rig.Context}.Run(s.Context(), "drain", "h1")
				wantRefusal("the command line", fmt.Sprint(err), c.ours)
			} else {
				store := s.Of("store")[0]
				store.Stop()
				if code, said := store.Try(theirs.sluice); code != 1 || !strings.Contains(said, "format") {
					t.Errorf("the store has exit code %d", code)
				}
				s.start(ours.sluice, store)
			}

			// A role is refused as it is upgraded, and as it joins on a new machine.
			gateway := s.Of("gateway")[0]
			s.balancer.takeOut(gateway)
			for _, old := range []*testcluster.Machine{s.Of("supervisor")[0], s.controllers()[0], gateway} {
				old.Stop()
				for _, m := range []*testcluster.Machine{old, s.Add(old.Role, "new-"+old.Role)} {
					code, said := m.Try(theirs.sluice)
					if code != 1 {
						t.Errorf("%s has exit code %d", m.Name, code)
					}
					wantRefusal(m.Name, said, c.shared)
				}
				s.start(ours.sluice, old)
			}
			s.balancer.putIn(gateway)
			s.wantStillRunning(before)

			if _, err := s.Rig.Run(s.Context(), "deploy", fleet, theirs.notes, "--wait"); err == nil {
				t.Error("the app was deployed")
			}
			wantRefusal("the app's log", s.Run("logs", fleet), c.ours)
			s.wantStillRunning(before)
			s.Run("rollback", fleet, "--wait")
			wantRelease(t, s.Cluster, s.load, 3, ours.name)
			s.wantNoFailure()
		})
	}
}

// Builds that share no protocol cannot run side by side, but the data outlasts the change.
func TestUpgradeWithEveryRoleStopped(t *testing.T) {
	testcluster.SkipIfShort(t)
	t.Parallel()
	ours, theirs := thisBuild(t), editedBuild(t, "other", addProtocol, dropProtocol)
	s := serveSite(t, ours)
	for i, to := range []build{theirs, ours} {
		roles := slices.Concat(s.Of("gateway"), s.Of("controller"), s.Of("supervisor"), s.Of("store"))
		for _, m := range roles {
			m.Stop()
		}
		s.Rig.Sluice = to.sluice
		s.start(to.sluice, roles...)
		// The nodes have outlived their supervisors, and refuse the new gateways.
		if a := s.Do(post("/shop/notes", "refused", nil)); a.Status != http.StatusServiceUnavailable || !strings.Contains(a.Header.Get("Sluice-Error"), "protocol") {
			t.Errorf("a request to a node of the other protocol got %+v", a)
		}
		for _, host := range s.Of("supervisor") {
			host.End(testcluster.StopHost)
			s.start(to.sluice, host)
		}
		s.Run("deploy", fleet, to.notes, "--wait")
		s.load.AwaitEveryCell()
		wantRelease(t, s.Cluster, s.load, 2+i, to.name)
		wantCount(t, s.Cluster, "shop", 0)
	}
	s.load.Verify()
}
