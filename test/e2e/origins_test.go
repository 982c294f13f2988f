package e2e

import (
	"encoding/json"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
)

// jotter drives a fleet of the app in testdata/jotter.
type jotter struct {
	*testcluster.Cluster
	t *testing.T
}

func (j jotter) post(path string, cells ...string) {
	j.t.Helper()
	for _, cell := range cells {
		wantAnswer(j.t, j.Cluster, post("/"+cell+path, "", nil), http.StatusOK, "")
	}
}

// want reads cells without a request, which would make one that does not exist. Such a cell has "none".
func (j jotter) want(when string, cells map[string]string, flags ...string) {
	j.t.Helper()
	for cell, want := range cells {
		query := []string{"cell", "query", fleet, cell, `SELECT '<' || group_concat(text, ' ') || '>' AS texts FROM texts`}
		got, err := j.Rig.Run(j.Context(), append(query, flags...)...)
		if err != nil && strings.Contains(err.Error(), "the cell is empty") {
			got = []byte("<none>")
		}
		if !strings.Contains(string(got), "<"+want+">") {
			j.t.Errorf("%s, %s has %q (%v), want %q", when, cell, got, err, want)
		}
	}
}

func TestARestoreUndoesOnlyWhatTheReleaseWrote(t *testing.T) {
	t.Parallel()
	j, file := jotter{testcluster.Start(t, rig.Options{}), t}, filepath.Join(t.TempDir(), "given.db")
	j.Apply("name: notes\nnodes: 2\nrollout: {watch: 0s}\n")
	j.Run("deploy", fleet, testcluster.Program(t, "./test/e2e/testdata/jotter", ""), "--wait")
	j.post("/texts/old", "harmed", "urgent", "read", "idle", "reminded", "forgotten", "unreminded", "repaired", "removed", "left", "destroyed")
	j.post("/remind", "forgotten")
	j.Run("cell", "export", fleet, "idle", file)

	j.Run("deploy", fleet, testcluster.Program(t, "./test/e2e/testdata/jotter", "-X main.edition=next"), "--wait")
	j.post("/texts/bad", "harmed", "urgent", "left", "created")
	wantAnswer(t, j.Cluster, get("/read/texts"), http.StatusOK, "old")
	j.post("/remind", "reminded")
	j.post("/forget", "forgotten", "unreminded")
	j.post("/leave", "destroyed")
	j.Run("cell", "exec", fleet, "repaired", `INSERT INTO texts VALUES ('repair')`)
	j.Run("cell", "import", fleet, "imported", file)
	j.Run("cell", "delete", fleet, "removed", "--yes")

	j.Run("rollback", fleet, "--wait")
	j.post("/texts/later", "harmed", "read", "idle", "reminded", "forgotten", "unreminded", "repaired", "imported")
	j.post("/leave", "left")
	j.want("before release 2", map[string]string{"harmed": "old", "left": "old", "repaired": "old repair"}, "--before-release", "2")

	for cell, reason := range map[string]string{"idle": "release 2", "repaired": "release 2", "read": "schema"} {
		if said := j.Run("cell", "restore", fleet, cell, "--before-release", "2"); !strings.Contains(said, reason) || !strings.Contains(said, "nothing was changed") {
			t.Errorf("the restore of %s, which release 2 never changed, said %q", cell, said)
		}
	}
	j.Run("cell", "restore", fleet, "urgent", "--before-release", "2", "--dry-run")
	j.want("after a dry run", map[string]string{"urgent": "old bad"})
	j.Run("cell", "restore", fleet, "urgent", "--before-release", "2")
	j.post("/texts/since", "urgent")

	restore := []string{"fleet", "restore", fleet, "--before-release", "2", "--yes", "--wait"}
	j.Run(restore...)
	want := map[string]string{
		"harmed": "old", "reminded": "old", "forgotten": "old", "destroyed": "old", "created": "none", "urgent": "old since",
		"read": "old later", "idle": "old later", "unreminded": "old later",
		"repaired": "old repair later", "imported": "old later", "removed": "none", "left": "none",
	}
	j.want("after the restore", want)
	if list := j.Run("fleet", "restore", fleet, "--before-release", "2", "--list"); !strings.Contains(list, "left") {
		t.Errorf("the cell that stays deleted is not in the list:\n%s", list)
	}

	j.post("/texts/since", "harmed", "created")
	want["harmed"], want["created"] = "old since", "since"
	j.Restart()
	j.Await(fleet, rig.Status.Ready)
	j.Run(restore...)
	j.want("after a repeat", want)

	var history struct{ Writers []struct{ By string } }
	j.Must(json.Unmarshal([]byte(j.Run("cell", "history", fleet, "repaired", "--json")), &history))
	var makers []string
	for _, w := range history.Writers {
		makers = append(makers, w.By)
	}
	if !slices.Equal(makers, []string{"app", "operator", "app"}) {
		t.Errorf("the repaired cell was written by %v", makers)
	}
}
