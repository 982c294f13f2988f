package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	record "sluice.dev/sluice/internal/protocol/fleet"
)

func TestACheckThatRedirectsFails(t *testing.T) {
	s := startShelf(t, "")
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/sign-in" {
			http.Redirect(w, r, "/sign-in", http.StatusFound)
		}
	}))
	defer site.Close()
	s.Apply(fmt.Sprintf("name: notes\nnodes: 4\nrollout: {watch: 0s, rehearse: 0s, checks: [%q]}", site.URL+"/smoke"))
	s.says("deploy notes --wait "+s.program("ready"), 1, "/smoke answered 302")
}

func TestTheNextLeaderGoesOnJudging(t *testing.T) {
	trigger := filepath.Join(t.TempDir(), "trigger")
	s := startShelf(t, fmt.Sprintf("env: {TRIGGER: %q}", trigger))
	defer s.visit(s.write, readShelf("items"))()
	s.deploy("ready", "--wait")
	s.Must(rig.KillAndWipe(s.Context(), s.AwaitProcess(leader)))
	s.Must(os.WriteFile(trigger, nil, 0o600))
	status := s.awaitStatus(hasVerdict)
	if !strings.Contains(status.Verdict, "POST /items") || status.Health != record.Degraded {
		t.Errorf("the verdict is %q, and the fleet is %s", status.Verdict, status.Health)
	}
}

func TestHealthFollowsTheErrorsThatUsersGet(t *testing.T) {
	trigger := filepath.Join(t.TempDir(), "trigger")
	s := startShelf(t, fmt.Sprintf("env: {TRIGGER: %q}", trigger))
	s.Do(post("/shelf-0/doom", "", nil))
	for until := time.Now().Add(4 * time.Second); time.Now().Before(until); time.Sleep(100 * time.Millisecond) {
		if status := s.status(); status.Health != record.Healthy {
			t.Fatalf("only timers and mail fail, and the fleet is %s: %v", status.Health, status.Problems)
		}
	}
	if logs := s.Run("logs", fleet); !strings.Contains(logs, "doomed") || !strings.Contains(logs, "undeliverable") {
		t.Fatalf("no timer or no letter has failed:\n%s", logs)
	}

	s.Must(os.WriteFile(trigger, nil, 0o600))
	defer s.visit(func(cell int) testcluster.Request {
		if cell%4 == 0 {
			return s.write(cell)
		}
		return readShelf("items")(cell)
	}, readShelf("items"))()
	s.awaitStatus(func(s record.Status) bool {
		return s.Health == record.Degraded && strings.Contains(s.Problems[0], "recent requests failed")
	})
	s.Must(os.Remove(trigger))
	s.awaitStatus(func(s record.Status) bool { return s.Health == record.Healthy })
}
