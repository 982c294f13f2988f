package role_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/testkit"
)

// fileWith returns a copy of a site's cluster file in which only the store's address differs.
func fileWith(s *testcluster.Site, name, addr string) string {
	config, file := testkit.Must(cluster.ReadConfig(s.ClusterFile())), filepath.Join(s.Dir, name+".json")
	config.Store.Endpoints = []string{config.StoreURL(addr)}
	s.Must(cluster.WriteFile(file, config))
	return file
}

// appendNote adds a note through a gateway, and fails unless it is the cell's seq-th.
func appendNote(t *testing.T, s *testcluster.Site, gateway *testcluster.Machine, seq int) {
	t.Helper()
	key := fmt.Sprint(gateway.Name, seq)
	answer := testkit.Must(rig.Poll(s.Context(), func() (string, error) {
		request := testkit.Must(http.NewRequestWithContext(s.Context(), http.MethodPost, "http://"+gateway.Addr()+"/ada/notes", strings.NewReader("x")))
		request.Host = "notes.localhost"
		request.Header.Set("Idempotency-Key", key)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return "", err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		return strings.Join(strings.Fields(string(body)), ""), err
	}, func(body string) bool { return strings.HasPrefix(body, `{"seq"`) }))
	if answer != fmt.Sprintf(`{"seq":%d}`, seq) {
		t.Fatalf("through %s, note %d was answered with %s", gateway, seq, answer)
	}
}

// wantRefused demands that each role exits at its start, and says something.
func wantRefused(t *testing.T, says string, machines ...*testcluster.Machine) {
	t.Helper()
	for _, m := range machines {
		if code, output := m.Try(m.Sluice); code != 1 || !strings.Contains(output, says) {
			t.Fatalf("%s exits with %d, and does not say %q:\n%s", m, code, says, output)
		}
	}
}

func servingSite(t *testing.T) *testcluster.Site {
	t.Parallel()
	s := testcluster.NewSite(t, testcluster.SiteOptions{OneAddress: true})
	for _, role := range []string{"store", "controller", "gateway", "supervisor"} {
		s.Add(role, role)
	}
	s.Must(s.Init())
	s.Join(s.Machines...)
	s.ServeNotes(1)
	appendNote(t, s, s.Of("gateway")[0], 1)
	return s
}

// eachCopy runs a test on a copy that is forked, and on one that runs unasked, since it was made before stores had a record of their addresses.
func eachCopy(t *testing.T, test func(t *testing.T, forked bool)) {
	t.Parallel()
	t.Run("forked", func(t *testing.T) { test(t, true) })
	t.Run("from before 0.6.0", func(t *testing.T) { test(t, false) })
}

// letRun makes a copy one of those two kinds. The earlier kind has no roll of witnesses either, and a person's word has the same effect.
func letRun(s *testcluster.Site, file string, forked bool) {
	if forked {
		s.Run("cluster", "fork", "--yes", "--cluster", file)
		return
	}
	objects := testkit.Must(bucket.Open(testkit.Must(cluster.ReadConfig(file)).Store))
	testkit.Must(bucket.Insist(s.Context(), func(ctx context.Context) (bool, error) { return true, objects.Delete(ctx, cluster.HomeKey) }))
	s.Run("store", "accept", "--yes", "--cluster", file)
}

func TestACopyOfTheStoreMakesAClusterOfItsOwn(t *testing.T) { eachCopy(t, testCopyAsCluster) }

func testCopyAsCluster(t *testing.T, forked bool) {
	s := servingSite(t)
	store, gateway := s.Of("store")[0], s.Of("gateway")[0]
	before := testkit.Must(s.Rig.Nodes(s.Context(), "notes"))

	copied := s.Add("store", "copy-store")
	store.Stop()
	s.Must(os.CopyFS(copied.Dir, os.DirFS(store.Dir)))
	store.Start()
	appendNote(t, s, gateway, 2)

	file := fileWith(s, "copy", copied.Addr())
	copied.Start()
	var roles []*testcluster.Machine
	for _, role := range []string{"gateway", "controller", "supervisor"} {
		roles = append(roles, s.Add(role, "copy-"+role, "--cluster", file))
	}
	wantRefused(t, "sluice cluster fork", roles...)
	if _, err := s.Rig.Run(s.Context(), "cluster", "fork", "--yes", "--cluster", s.ClusterFile()); err == nil {
		t.Fatal("the original was forked")
	}
	letRun(s, file, forked)
	for _, m := range roles {
		m.Start()
	}
	for seq := 2; seq <= 5; seq++ {
		appendNote(t, s, s.Of("gateway")[1], seq)
	}
	appendNote(t, s, gateway, 3)

	// The original's leader still commands its host, which runs nothing of the copy's.
	s.Await("notes", rig.Status.Ready)
	if after := s.Of("supervisor")[0].Nodes(); len(after) != 1 || after[0].PID != before[0].PID {
		t.Errorf("the original's nodes were %+v, and are %+v", before, after)
	}
	s.Must(s.Rig.Deploy(s.Context(), "notes", testcluster.Notes(t, "v2"), "--wait"))
	appendNote(t, s, gateway, 4)
	appendNote(t, s, s.Of("gateway")[1], 6)

	if !forked {
		s.Run("cluster", "forget", "supervisor", "--cluster", file)
	}
	if !slices.ContainsFunc(testkit.Must(s.Rig.Processes(s.Context())), func(p rig.Process) bool { return p.Name == "supervisor" }) {
		t.Error("the original has forgotten its host")
	}
}

func TestAStoreWithTwoAddressesMakesOneCluster(t *testing.T) {
	s := servingSite(t)
	file := fileWith(s, "other", strings.Replace(s.Of("store")[0].Addr(), "127.0.0.1", "localhost", 1))
	gateway, host := s.Add("gateway", "other-gateway", "--cluster", file), s.Add("supervisor", "other-host", "--cluster", file)
	s.Join(gateway, host)
	appendNote(t, s, gateway, 2)
	s.Run("drain", "supervisor", "--wait")
	appendNote(t, s, gateway, 3)
	appendNote(t, s, s.Of("gateway")[0], 4)
	if !strings.Contains(gateway.Log(), "following the leader") || len(host.Nodes()) != 1 {
		t.Errorf("the host runs %+v, and the gateway has logged\n%s", host.Nodes(), gateway.Log())
	}
}

func TestDeletingAFleetInACopyWithItsHostsDirectoriesSparesTheOriginal(t *testing.T) {
	eachCopy(t, testDeletingInCopy)
}

func testDeletingInCopy(t *testing.T, forked bool) {
	s := servingSite(t)
	store, gateway, host := s.Of("store")[0], s.Of("gateway")[0], s.Of("supervisor")[0]
	before := host.Nodes()

	copiedStore := s.Add("store", "copy-store")
	store.Stop()
	s.Must(os.CopyFS(copiedStore.Dir, os.DirFS(store.Dir)))
	store.Start()
	copiedStore.Start()
	file := fileWith(s, "copy", copiedStore.Addr())
	letRun(s, file, forked)
	copiedHost := s.Add("supervisor", "copy-supervisor", "--cluster", file, "--name", host.Name)
	s.Must(exec.CommandContext(s.Context(), "cp", "-a", host.Dir+"/.", copiedHost.Dir).Run())
	copiedHost.Start()
	s.Add("gateway", "copy-gateway", "--cluster", file).Start()
	controller := s.Add("controller", "copy-controller", "--cluster", file)
	controller.Start()
	appendNote(t, s, s.Of("gateway")[1], 2)
	operator := filepath.Join(s.Dir, "copy-context.json")
	s.Must(cluster.WriteFile(operator, testkit.Must(cluster.ReadConfig(file)).Context([]string{controller.AdminAddr()}, nil)))
	s.Run("fleet", "delete", "notes", "--yes", "--wait", "--context", operator)

	appendNote(t, s, gateway, 2)
	if after := host.Nodes(); len(after) != 1 || after[0].PID != before[0].PID {
		t.Errorf("the original's nodes were %+v, and are %+v", before, after)
	}
}
