package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/store/storetest"
	"sluice.dev/sluice/internal/testkit"
)

// notesOfAll returns the texts of each loaded cell's notes.
func notesOfAll(t *testing.T, c *testcluster.Cluster) (all [][]string) {
	t.Helper()
	for cell := range cells {
		var texts []string
		for more := true; more; {
			var page struct {
				Count int
				Notes []struct{ Text string }
			}
			a := c.Do(get(fmt.Sprintf("/load-%d/notes?limit=1000&after=%d", cell, len(texts))))
			if err := json.Unmarshal([]byte(a.Body), &page); err != nil || a.Status != http.StatusOK {
				t.Fatalf("cell %d: %+v", cell, a)
			}
			for _, note := range page.Notes {
				texts = append(texts, note.Text)
			}
			more = len(texts) < page.Count
		}
		all = append(all, texts)
	}
	return all
}

func TestABackupThroughFaultsRestoresIntoAnotherCluster(t *testing.T) {
	c, load := loadedFleet(t)
	other, dir := testcluster.Start(t, rig.Options{Hosts: 2, StoreLatency: 50 * time.Millisecond}), t.TempDir()
	other.ServeNotes(2)
	large := strings.Repeat("large ", 150_000)
	for range 12 {
		wantAnswer(t, c, post("/large/notes", large, nil), http.StatusCreated, "")
	}
	c.Run("backup", "create", fleet, dir)

	// The frozen node holds the backup up until its ranges have moved, and the leader is lost meanwhile.
	before, first := notesOfAll(t, c), c.AwaitProcess(leader)
	defer testcluster.Pause(c.AwaitProcess(servingNode))()
	backedUp := background(c, "backup", "create", fleet, dir)
	deployed := background(c, "deploy", fleet, testcluster.Notes(t, "v2"), "--wait")
	time.Sleep(500 * time.Millisecond)
	c.Must(first.Kill(c.Context()))
	backedUp()
	deployed()

	victim := other.AwaitProcess(func(p rig.Process) bool { return p.Role == "node" })
	thaw := testcluster.Pause(victim)
	restored := background(other, "backup", "restore", fleet, dir, "--replace")
	time.Sleep(500 * time.Millisecond)
	thaw()
	time.Sleep(30 * time.Millisecond)
	other.Must(rig.KillAndWipe(other.Context(), victim))
	restored()

	copied, after := notesOfAll(t, other), notesOfAll(t, c)
	for cell, texts := range copied {
		if len(texts) < len(before[cell]) || len(texts) > len(after[cell]) || !slices.Equal(texts, after[cell][:len(texts)]) {
			t.Fatalf("cell %d had %d notes before the backup and %d after, and was restored with %q", cell, len(before[cell]), len(after[cell]), texts)
		}
	}
	wantAnswer(t, other, get("/large/notes?after=11"), http.StatusOK, large)
	wantAnswer(t, other, post("/large/notes", "only here", nil), http.StatusCreated, `"seq":13`)
	wantAnswer(t, c, get("/large/notes?limit=0"), http.StatusOK, `"count":12`)
	load.Verify()
}

func TestABackupThatCannotBeTrustedChangesNothing(t *testing.T) {
	t.Parallel()
	c, dir := testcluster.Start(t, rig.Options{Hosts: 1}), t.TempDir()
	c.ServeNotes(1)
	c.Apply("name: other\nrollout: {watch: 0s}")
	c.Run("deploy", "other", testcluster.Notes(t, "v1"), "--wait")
	for _, cell := range []string{"a", "b", "c"} {
		wantAnswer(t, c, post("/"+cell+"/notes", "kept", nil), http.StatusCreated, "")
	}
	wantRefusal(t, c, "no complete backup", "backup", "restore", "other", dir)
	wantRefusal(t, c, "no complete backup", "backup", "list", dir)
	c.Run("backup", "create", fleet, dir)
	wantRefusal(t, c, "has cells", "backup", "restore", fleet, dir)
	wantRefusal(t, c, "a place of its own", "backup", "create", "other", dir)

	blob := testkit.Must(filepath.Glob(dir + "/data/*/*"))[0]
	sound := testkit.Must(os.ReadFile(blob))
	c.Must(os.WriteFile(blob, bytes.ToUpper(sound), 0o600))
	wantRefusal(t, c, "nothing was restored: the backup is damaged", "backup", "restore", "other", dir)
	c.Must(os.WriteFile(blob, sound, 0o600))

	c.Run("deploy", fleet, notesWith(t, `CREATE TABLE tags (name)`), "--wait")
	c.Run("fleet", "migrate", fleet, "--wait")
	c.Run("backup", "create", fleet, dir)
	wantRefusal(t, c, "have had only 1", "backup", "restore", "other", dir)
	if listed := c.Run("cell", "list", "other", "--json"); strings.Contains(listed, "name") {
		t.Errorf("refused restores left %s", listed)
	}
	if events := c.Run("events", fleet); !strings.Contains(events, "root: backup create") {
		t.Errorf("the events are\n%s", events)
	}
}

func TestABackupGoesToABucketAndBack(t *testing.T) {
	place := storetest.Start(t).Config
	t.Setenv("SLUICE_S3_ACCESS_KEY", place.AccessKey)
	t.Setenv("SLUICE_S3_SECRET_KEY", place.SecretKey)
	in := func(args ...string) []string {
		return append(args, "s3://"+place.Bucket+"/of/notes", "--s3-endpoint", place.Endpoints[0])
	}
	c := testcluster.Start(t, rig.Options{Hosts: 1})
	c.ServeNotes(1)
	wantAnswer(t, c, post("/a/notes", "kept", nil), http.StatusCreated, "")
	c.Run(in("backup", "create", fleet)...)
	c.Run("fleet", "delete", fleet, "--yes", "--wait")
	c.ServeNotes(1)
	c.Run(in("backup", "restore", fleet)...)
	wantAnswer(t, c, get("/a/notes"), http.StatusOK, "kept")

	t.Setenv("SLUICE_S3_SECRET_KEY", "wrong")
	wantRefusal(t, c, "SignatureDoesNotMatch", in("backup", "list")...)
}
