package e2e

import (
	"net/http"
	"os/exec"
	"testing"

	"sluice.dev/sluice/internal/bench/testcluster"
)

func TestFleetMigrateDuringAnUpgrade(t *testing.T) {
	testcluster.SkipIfShort(t)
	if exec.Command("git", "cat-file", "-e", lastRelease+"^{commit}").Run() != nil {
		t.Skip("needs a git history that has " + lastRelease)
	}
	t.Parallel()
	released, ours := buildOfRevision(t, lastRelease), thisBuild(t)
	s := serveSite(t, released)
	wantAnswer(t, s.Cluster, post("/idle/notes", "x", nil), http.StatusCreated, "")
	s.Rig.Sluice = ours.sluice
	wantRefusal(t, s.Cluster, "upgrade the controllers first", "fleet", "migrate", fleet)

	s.restart(ours.sluice, s.controllers()...)
	// A leader that has yet to hear the nodes accepts the job, and then stops it.
	if _, err := s.Rig.Run(s.Context(), "fleet", "migrate", fleet, "--wait"); err == nil {
		t.Fatal("the nodes of the last release were taken to have migrated their cells")
	}
	wantRefusal(t, s.Cluster, "rebuild the app", "fleet", "migrate", fleet)

	s.Run("deploy", fleet, notesWith(t, marking), "--wait")
	s.Run("fleet", "migrate", fleet)
	s.restart(released.sluice, s.controllers()...)
	s.restart(ours.sluice, s.controllers()...)
	s.Run("fleet", "migrate", fleet, "--wait")
	if got := s.Run("cell", "query", fleet, "idle", "SELECT text FROM notes"); got != "text\nxx\n" {
		t.Errorf("the idle cell has %q", got)
	}
	if tally := s.load.Verify(); tally.Failed() > 0 {
		t.Errorf("requests failed: %+v", tally)
	}
}
