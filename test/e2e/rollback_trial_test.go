package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	record "sluice.dev/sluice/internal/protocol/fleet"
)

func TestARollbackToAProgramThatWritesADroppedColumnIsRefused(t *testing.T) {
	var calls sync.Map
	var repeated atomic.Int64
	outside := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if _, twice := calls.LoadOrStore(r.URL.RawQuery, nil); twice {
			repeated.Add(1)
		}
	}))
	t.Cleanup(outside.Close)
	s := startShelf(t, fmt.Sprintf("env: {HOOK: %q}", outside.URL))
	s.deploy("drops", "--wait")
	defer s.visit(s.write, readShelf("items"))()
	s.says("rollback notes --wait", 1, "has no column named legacy", "--force")
	s.says("rollback notes --dry-run", 1, "has no column named legacy")
	s.wantAll(s.write, http.StatusOK, "")
	if status := s.status(); status.Release != 2 || s.failed.Load() > 0 {
		t.Fatalf("after the refusal the newest release is %d, and %d requests have failed", status.Release, s.failed.Load())
	}
	// No cell has moved under traffic yet, so only a trial could have run a handler again.
	if repeated.Load() > 0 {
		t.Errorf("%d writes called out twice", repeated.Load())
	}

	s.says("rollback notes --force", 0)
	if status := s.awaitStatus(hasVerdict); !strings.Contains(status.Verdict, "POST /items") || status.Health != record.Degraded {
		t.Errorf("the verdict is %q, and the fleet is %s", status.Verdict, status.Health)
	}
	s.says("rollback notes --to 2 --wait", 0)
	s.wantAll(s.write, http.StatusOK, "")
}

// What each release's SQL was must outlast the leader that saw it run.
func TestARollbackToAProgramThatIsReadyForTheDropPasses(t *testing.T) {
	s := startShelf(t, "")
	s.deploy("ready", "--wait")
	s.wantAll(s.write, http.StatusOK, "")
	defer s.visit(s.write, readShelf("items"))()
	s.deploy("drops", "--wait")
	s.says("rollback notes --dry-run", 0, "statements", "what is gone: items.legacy")
	s.Must(rig.KillAndWipe(s.Context(), s.AwaitProcess(leader)))
	s.says("rollback notes --to 1", 1, "has no column named legacy")
	s.says("rollback notes --wait", 0)
	s.wantAll(readShelf("identity"), http.StatusOK, "ready")
	if s.failed.Load() > 0 {
		t.Errorf("%d requests failed", s.failed.Load())
	}
}

func TestARollbackIsNotRefusedForAnAddedColumnOrARouteThatItLacks(t *testing.T) {
	s := startShelf(t, "")
	s.deploy("adds", "--wait")
	defer s.visit(s.write, readShelf("items"), readShelf("colours"))()
	s.says("rollback notes --wait", 0, "lacks 1 migration")
	s.wantAll(s.write, http.StatusOK, "")
}

func TestARollbackWhoseReadsFailOnCopiesIsRefused(t *testing.T) {
	s := startShelf(t, "")
	s.deploy("adds-and-garbles", "--wait")
	s.wantAll(s.write, http.StatusOK, "")
	defer s.visit(readShelf("items"))()
	s.says("rollback notes --wait", 1, "GET /items", "an item is in an unknown format", "--force")
	if s.failed.Load() > 0 {
		t.Errorf("%d requests failed", s.failed.Load())
	}
}

func TestRollbackOnFailureLeavesAloneWhatItWouldBreak(t *testing.T) {
	trigger := filepath.Join(t.TempDir(), "trigger")
	s := startShelf(t, fmt.Sprintf("env: {TRIGGER: %q}", trigger))
	defer s.visit(s.write)()
	s.deploy("drops", "--wait", "--rollback-on-failure")
	s.Must(os.WriteFile(trigger, nil, 0o600))
	status := s.awaitStatus(func(s record.Status) bool { return s.Release > 2 || strings.Contains(s.Verdict, "not rolled back") })
	if status.Release != 2 || !strings.Contains(status.Verdict, "has no column named legacy") {
		t.Errorf("the newest release is %d, and its verdict is %q", status.Release, status.Verdict)
	}
}
