package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	record "sluice.dev/sluice/internal/protocol/fleet"
)

// After the first rollback the cells have a migration that no running program has. No request is there to show the fault.
func TestASecondRollbackIsTriedToo(t *testing.T) {
	s := startShelf(t, "")
	s.deploy("ready", "--wait")
	s.wantAll(s.write, http.StatusOK, "")
	s.deploy("drops", "--wait")
	s.wantAll(s.write, http.StatusOK, "")
	s.rollBackFrom(3)
	s.says("rollback notes --to 1 --wait", 1, "has no column named legacy", "--force")
	s.wantAll(s.write, http.StatusOK, "")
}

func TestASecondRollbackIsTriedAfterADeployThatGotNoCell(t *testing.T) {
	s := startShelf(t, "")
	s.deploy("ready", "--wait")
	s.wantAll(s.write, http.StatusOK, "")
	s.deploy("drops", "--wait")
	s.wantAll(s.write, http.StatusOK, "")
	s.rollBackFrom(3)
	s.says("deploy notes "+s.program("adds")+" --wait", 1, "migration 2 is not the one")
	s.says("rollback notes --to 1 --wait", 1, "has no column named legacy", "--force")
	s.wantAll(s.write, http.StatusOK, "")
}

func TestASecondRollbackThatFitsTheSchemaPasses(t *testing.T) {
	s := startShelf(t, "")
	s.deploy("ready", "--wait")
	s.deploy("adds", "--wait")
	s.wantAll(s.write, http.StatusOK, "")
	s.rollBackFrom(3)
	s.says("rollback notes --to 1 --dry-run", 0, "statements")
	s.says("rollback notes --to 1 --wait", 0)
	s.wantAll(s.write, http.StatusOK, "")
}

func TestARollbackLeavesACanaryWithAMigrationThatNoLongerStarts(t *testing.T) {
	s, crash := startCanaryWithAMigration(t)
	s.killCanaryForGood(crash)
	s.says("rollback notes --wait", 0)
	s.wantAll(s.write, http.StatusOK, "")
}

// The newest release is sound, but has no cell.
func TestARollbackLeavesACanaryThatNoLongerStartsWhileItsFixIsPaused(t *testing.T) {
	s, crash := startCanaryWithAMigration(t)
	s.Run("rollout", "pause", fleet)
	s.deploy("ready")
	s.Run("rollout", "pause", fleet)
	s.killCanaryForGood(crash)
	s.says("rollback notes --to 1 --wait", 0)
	s.wantAll(s.write, http.StatusOK, "")
}

// The release that brought the migration has no verdict, and no longer starts either.
func TestARollbackLeavesAFailedFixOfACanaryWithAMigration(t *testing.T) {
	s, crash := startCanaryWithAMigration(t)
	s.deploy("adds-and-garbles")
	s.awaitNoNodeOf(2)
	s.Must(os.WriteFile(crash, []byte("now"), 0o600))
	s.awaitStatus(hasVerdict)
	s.says("rollback notes --to 1 --wait", 0, "no node of release 2 has started")
	s.wantAll(s.write, http.StatusOK, "")
}

// The release that brought the migration has a verdict, but the one that serves is sound.
func TestASecondRollbackIsHeldIfTheMigrationsReleaseNoLongerStarts(t *testing.T) {
	crash := filepath.Join(t.TempDir(), "crash")
	s := startShelf(t, fmt.Sprintf("env: {CRASH: %q}", crash))
	s.deploy("ready", "--wait")
	s.deploy("drops", "--wait")
	s.Must(os.WriteFile(crash, []byte("now"), 0o600))
	s.awaitStatus(hasVerdict)
	s.rollBackFrom(3)
	s.says("rollback notes --to 1 --wait", 1, "no node of release 3 has started", "--force")

	// A bad release that has no cell changes nothing.
	s.says("deploy notes "+s.program("adds")+" --wait", 1, "never ready")
	s.says("rollback notes --to 1 --wait", 1, "no node of release 3 has started", "--force")
	s.wantAll(s.write, http.StatusOK, "")
}

// startCanaryWithAMigration returns once release 2 waits at its first stage. It also returns the name in CRASH.
func startCanaryWithAMigration(t *testing.T) (_ *shelf, crash string) {
	crash = filepath.Join(t.TempDir(), "crash")
	env := fmt.Sprintf("env: {CRASH: %q}", crash)
	s := startShelf(t, env)
	s.Apply("name: notes\nnodes: 4\nrollout: {watch: 0s, rehearse: 0s, stages: [{percent: 30, manual: true}]}\n" + env)
	s.deploy("adds")
	s.awaitStatus(func(s record.Status) bool { return s.Release == 2 && s.Moved > 0.28 })
	return s, crash
}

// killCanaryForGood returns once the cells of release 2 are down. It gets no verdict for that.
func (s *shelf) killCanaryForGood(crash string) {
	s.Must(os.WriteFile(crash, nil, 0o600))
	nodes, err := s.Rig.Nodes(s.Context(), fleet)
	s.Must(err)
	for _, n := range nodes {
		if n.Release == 2 && n.PID != 0 {
			_ = n.Kill(s.Context()) // It may have ended by itself.
		}
	}
	s.awaitStatus(func(s record.Status) bool { return s.Health == record.Down || s.Health == record.Degraded })
}

// rollBackFrom returns once no node of the release is left.
func (s *shelf) rollBackFrom(release int) {
	s.says("rollback notes --wait", 0)
	s.awaitNoNodeOf(release)
}

func (s *shelf) awaitNoNodeOf(release int) {
	testcluster.Await(s.Cluster, func() ([]rig.Process, error) { return s.Rig.Nodes(s.Context(), fleet) }, func(nodes []rig.Process) bool {
		return !slices.ContainsFunc(nodes, func(n rig.Process) bool { return n.Release == release })
	})
}
