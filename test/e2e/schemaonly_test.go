package e2e

import (
	"net/http"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
)

func TestAnAddedColumnIsTriedOnceForEachSchema(t *testing.T) {
	s := startShelf(t, "")
	s.says("deploy "+fleet+" "+s.program("adds")+" --dry-run", 0, "of the cells passed because another with the same schema did")

	s.Run("cell", "exec", fleet, "shelf-33", "ALTER TABLE items ADD COLUMN colour TEXT")
	s.says("deploy "+fleet+" "+s.program("adds")+" --wait", 1, `"shelf-33"`, "duplicate column name")
	s.wantAll(s.write, http.StatusOK, "")

	s.Run("cell", "exec", fleet, "shelf-33", "ALTER TABLE items DROP COLUMN colour")
	s.Run("rollout", "resume", fleet, "--force")
	s.Await(fleet, rig.Status.Ready)
	s.wantAll(s.write, http.StatusOK, "")
}
