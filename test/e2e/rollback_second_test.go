package e2e

import (
	"net/http"
	"slices"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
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

// rollBackFrom returns once no node of the release is left.
func (s *shelf) rollBackFrom(release int) {
	s.says("rollback notes --wait", 0)
	testcluster.Await(s.Cluster, func() ([]rig.Process, error) { return s.Rig.Nodes(s.Context(), fleet) }, func(nodes []rig.Process) bool {
		return !slices.ContainsFunc(nodes, func(n rig.Process) bool { return n.Release == release })
	})
}
