package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	record "sluice.dev/sluice/internal/protocol/fleet"
)

func TestAChangeOfSettingsChoosesItsProgram(t *testing.T) {
	c, load := loadedFleet(t)
	c.Apply("name: notes\nnodes: 3\nrollout: {watch: 0s, stages: [{percent: 30, manual: true}]}")
	c.Run("deploy", fleet, notesWith(t, `CREATE TABLE tags (name)`))
	testcluster.Await(c, func() (record.Status, error) { return rig.JSON[record.Status](c.Context(), c.Rig.CLI, "status", fleet) },
		func(s record.Status) bool { return s.AwaitsPromotion })

	wantRefusal(t, c, "add --on live", "env", "set", fleet, "A=1")
	c.Run("env", "set", fleet, "A=1", "--on", "live", "--urgent", "--wait")
	wantRelease(t, c, load, 4, "v1")
	if history := c.Run("rollout", "history", fleet); !strings.Contains(history, "rollback to release 1") {
		t.Errorf("the history has no rollback:\n%s", history)
	}
	c.Run("rollback", fleet, "--wait")
	if wantRelease(t, c, load, 5, "v1"); c.Run("env", "list", fleet) != "" {
		t.Error("the rollback has kept the setting")
	}

	c.Run("deploy", fleet, testcluster.Notes(t, "v2"))
	c.Run("env", "set", fleet, "A=2", "--on", "newest", "--urgent", "--wait")
	wantRelease(t, c, load, 7, "v2")
	if tally := load.Verify(); tally.Failed() > 0 {
		t.Errorf("requests failed: %+v", tally)
	}
}

func TestADeployersRollbackPassesAnAdminsPauseAndLeavesIt(t *testing.T) {
	c, load := loadedFleet(t)
	c.Apply("name: notes\nnodes: 3\nrollout: {watch: 0s}")
	token := filepath.Join(t.TempDir(), "ci.json")
	c.Must(os.WriteFile(token, []byte(c.Run("token", "create", "ci", "--role", "deployer")), 0o600))
	c.Run("deploy", fleet, testcluster.Notes(t, "v2"), "--wait")
	c.Run("rollout", "pause", fleet)

	c.Run("--context", token, "rollback", fleet, "--wait")
	wantRelease(t, c, load, 3, "v1")
	wantRefusal(t, c, "needs the role admin", "--context", token, "rollout", "resume", fleet)
	wantRefusal(t, c, "paused", "--context", token, "deploy", fleet, testcluster.Notes(t, "v2"), "--timeout", "3s")
	for cell, a := range readAll(c.Context(), t, load) {
		if a.From.Release != 3 {
			t.Fatalf("cell %d is served by %+v", cell, a.From)
		}
	}
	c.Run("rollout", "resume", fleet)
	c.Run("rollout", "status", fleet, "--watch")
	wantRelease(t, c, load, 4, "v2")
}
