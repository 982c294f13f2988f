package role_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/testkit"
)

// No purge waits for a forgotten host, or notes that it was away.
func TestAForgottenHostErasesItsLinesAboutCellsBeforeItJoinsAgain(t *testing.T) {
	s := smallSite(t)
	s.Join(s.Machines...)
	host := s.Of("supervisor")[0]
	log := filepath.Join(host.Dir, "nodes", "notes.r1-e1-1", "output.log")
	s.Must(os.MkdirAll(filepath.Dir(log), 0o700))
	s.Must(os.WriteFile(log, []byte("msg=started\nmsg=\"a handler panicked\" cell=alice\n"), 0o600))
	logOnceJoined := func() string {
		host.Start()
		wantStatus(t, s, host.MetricsAddr(), "/readyz", http.StatusOK)
		return string(testkit.Must(os.ReadFile(log)))
	}

	host.Kill()
	if got := logOnceJoined(); !strings.Contains(got, "alice") {
		t.Errorf("a host that stayed listed has lost a line:\n%s", got)
	}
	host.Kill()
	s.Run("cluster", "forget", host.Name, "--cluster", s.ClusterFile())
	if got := logOnceJoined(); strings.Contains(got, "alice") || !strings.Contains(got, "started") {
		t.Errorf("after the host was forgotten, its log is:\n%s", got)
	}
}

func TestARoleThatStartsWithTheFileFromBeforeARotationJoinsWithTheNewOne(t *testing.T) {
	s := smallSite(t)
	s.Join(s.Machines...)
	host, old := s.Of("supervisor")[0], testkit.Must(os.ReadFile(s.ClusterFile()))
	host.Kill()
	s.Run("cluster", "forget", host.Name, "--cluster", s.ClusterFile())
	s.Run("cluster", "rotate", "--cluster", s.ClusterFile())
	rotated := testkit.Must(os.ReadFile(s.ClusterFile()))

	s.Must(os.WriteFile(s.ClusterFile(), old, 0o600)) // The other roles ignore it.
	host.Start()
	wantStatus(t, s, host.MetricsAddr(), "/readyz", http.StatusServiceUnavailable)
	s.Must(os.WriteFile(s.ClusterFile(), rotated, 0o600))
	wantStatus(t, s, host.MetricsAddr(), "/readyz", http.StatusOK)
}
