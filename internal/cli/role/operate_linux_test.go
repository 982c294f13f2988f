package role_test

import (
	"net/http"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/testkit"
)

func statusOf(addr, path string) (int, error) {
	response, err := http.Get("http://" + addr + path)
	if err != nil {
		return 0, nil // The role has yet to listen.
	}
	return response.StatusCode, response.Body.Close()
}

// wantStatus waits until addr gives a status, and fails at once if it lacks the path.
func wantStatus(t *testing.T, s *testcluster.Site, addr, path string, want int) {
	t.Helper()
	got := testcluster.Await(s.Cluster, func() (int, error) { return statusOf(addr, path) },
		func(status int) bool { return status == want || status == http.StatusNotFound })
	if got != want {
		t.Fatalf("%s%s answered %d, want %d", addr, path, got, want)
	}
}

func smallSite(t *testing.T) *testcluster.Site {
	s := testcluster.NewSite(t, testcluster.SiteOptions{OneAddress: true})
	for _, role := range []string{"store", "controller", "gateway", "supervisor"} {
		s.Add(role, role+"-1")
	}
	s.Must(s.Init())
	return s
}

func TestEveryRoleButTheGatewayIsReadyOnlyWhileItReachesTheStore(t *testing.T) {
	s := smallSite(t)
	store, others := s.Machines[0], s.Machines[1:]
	probed := []string{s.Rig.Gateway}
	for _, m := range others {
		m.Start()
		probed = append(probed, m.MetricsAddr())
	}
	wantAll := func(status int) {
		t.Helper()
		for _, addr := range probed {
			wantStatus(t, s, addr, "/healthz", http.StatusOK)
			wantStatus(t, s, addr, "/readyz", status)
		}
	}
	wantAll(http.StatusServiceUnavailable)
	store.Start()
	wantStatus(t, s, store.MetricsAddr(), "/readyz", http.StatusOK)
	wantAll(http.StatusOK)
	store.Stop()
	for _, m := range append(s.Of("controller"), s.Of("supervisor")...) {
		wantStatus(t, s, m.MetricsAddr(), "/healthz", http.StatusOK)
		wantStatus(t, s, m.MetricsAddr(), "/readyz", http.StatusServiceUnavailable)
	}
	wantStatus(t, s, s.Rig.Gateway, "/readyz", http.StatusOK)
	store.Start()
	wantAll(http.StatusOK)
}

func TestADeadHostIsForgottenWhileAnotherHasItsAddress(t *testing.T) {
	s := testcluster.NewSite(t, testcluster.SiteOptions{OneAddress: true})
	s.Add("store", "s1")
	s.Add("controller", "c1")
	addr := testkit.Must(rig.ReserveAddress())
	dead := s.Add("supervisor", "dead", "--listen", addr)
	s.Must(s.Init())
	s.Join(s.Machines...)
	dead.Kill()
	s.Join(s.Add("supervisor", "new", "--listen", addr))

	s.Run("cluster", "forget", "dead", "--cluster", s.ClusterFile())
	if _, err := s.Rig.Run(s.Context(), "cluster", "forget", "new", "--cluster", s.ClusterFile()); err == nil {
		t.Error("the host that answers was forgotten")
	}
	testcluster.Await(s.Cluster, func() ([]struct{ Name string }, error) {
		return rig.JSON[[]struct{ Name string }](s.Context(), s.Rig.CLI, "hosts")
	}, func(hosts []struct{ Name string }) bool { return len(hosts) == 1 && hosts[0].Name == "new" })
}

func TestASecondMachineWithARunningOnesNameIsRefused(t *testing.T) {
	s := smallSite(t)
	s.Join(s.Machines...)
	for _, first := range s.Machines[1:] {
		twin := s.Add(first.Role, "twin-"+first.Role, "--name", first.Name)
		if code, output := twin.Try(twin.Sluice); code != 1 || !strings.Contains(output, "is running as "+first.Name) {
			t.Errorf("a second %s exited with %d: %s", first.Role, code, output)
		}
		if s.Join(first); first.Role != "controller" { // Commands know only the first controller's address.
			first.Kill()
			s.Join(twin)
		}
	}
}
