package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
)

// The last release's commits have no origin, so this rests on the signs that its library really leaves in a cell.
func TestOnlyTheAppsWritesAreUndoneAmongTheLastReleasesCommits(t *testing.T) {
	testcluster.SkipIfShort(t)
	t.Parallel()
	const app = "./test/e2e/testdata/jotter"
	j, source := jotter{testcluster.Start(t, rig.Options{}), t}, testcluster.SourceOf(t, lastRelease)
	old, file := filepath.Join(source, "jotter"), filepath.Join(source, "given.db")
	j.Must(os.CopyFS(filepath.Join(source, app), os.DirFS("testdata/jotter")))
	j.Must(rig.Build(t.Context(), source, app, old, "-X main.edition=seeded"))
	current := testcluster.Program(t, app, "")
	j.Apply("name: notes\nnodes: 2\nrollout: {watch: 0s}\n")
	j.Run("deploy", fleet, current, "--wait")
	j.post("/texts/old", "harmed", "read", "given", "repaired", "removed", "destroyed")
	j.Run("cell", "export", fleet, "given", file)

	j.Run("deploy", fleet, old, "--wait")
	j.post("/texts/bad", "harmed", "created")
	wantAnswer(t, j.Cluster, get("/read/texts"), http.StatusOK, "old")
	j.post("/leave", "destroyed")
	j.Run("cell", "exec", fleet, "repaired", `INSERT INTO texts VALUES ('repair')`)
	j.Run("cell", "import", fleet, "imported", file)
	j.Run("cell", "delete", fleet, "removed", "--yes")

	j.Run("rollback", fleet, "--wait")
	j.post("/texts/later", "harmed", "read", "repaired", "imported")
	j.Run("fleet", "restore", fleet, "--before-release", "2", "--yes", "--wait")
	j.want("after the restore", map[string]string{
		"harmed": "old", "created": "none", "destroyed": "old",
		"read": "old later", "repaired": "old repair later", "imported": "old later", "removed": "none",
	})
}
