package e2e

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
)

func TestAProgramOfTheLastReleaseIsNotAskedWhatItWouldIgnore(t *testing.T) {
	t.Parallel()
	released := buildOfVersion(t, lastRelease)
	away := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(away.Close)
	c := testcluster.Start(t, rig.Options{})
	c.Apply("name: " + fleet + "\nnodes: 1\nrollout: {watch: 0s, rehearseWrites: never}\nfeed: {url: '" + away.URL + "'}\n")
	c.Run("deploy", fleet, testcluster.Notes(t, "v1"), "--wait")
	write := func(cell, text string) { wantAnswer(t, c, post("/"+cell+"/notes", text, nil), http.StatusCreated, "") }
	want := func(cell, text string) {
		wantAnswer(t, c, testcluster.Request{Fleet: fleet, Method: http.MethodGet, Path: "/" + cell + "/notes"}, http.StatusOK, text)
	}
	backups, files := t.TempDir(), t.TempDir()
	write("a", "good")
	write("gone", "good")
	c.Run("cell", "export", fleet, "a", filepath.Join(files, "a.db"))
	c.Run("cell", "delete", fleet, "gone", "--yes")
	c.Run("backup", "create", fleet, backups)
	write("a", "later")
	write("gone", "newcomer")
	c.Run("deploy", fleet, released.notes, "--wait")

	wantRefusal(t, c, "cannot tell a repeat", "fleet", "import", fleet, files, "--replace")
	wantRefusal(t, c, "nothing was restored", "backup", "restore", fleet, backups, "--replace")
	want("a", "later")
	c.Run("backup", "restore", fleet, backups, "--replace", "--force")
	want("a", `"count":1,`)
	want("gone", "newcomer")
}
