package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	record "sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/testkit"
)

// Only the test's own cells have notes of four letters.
const (
	uniqueNotes = `CREATE UNIQUE INDEX once ON notes (text) WHERE length(text) = 4`
	dropTwins   = `DELETE FROM notes WHERE length(text) = 4 AND seq NOT IN (SELECT min(seq) FROM notes GROUP BY text)`
	repaired    = dropTwins + "; " + uniqueNotes + "\n-- migrate:down"
)

func notesWith(t *testing.T, migration string) string {
	return testcluster.Program(t, "./examples/notes", "-X main.version=v2 -X 'main.migration="+migration+"'")
}

func wantRefusal(t *testing.T, c *testcluster.Cluster, want string, args ...string) {
	t.Helper()
	if _, err := c.Rig.Run(c.Context(), args...); err == nil || !strings.Contains(err.Error(), want) {
		t.Fatalf("%s: got %v, want %q", args, err, want)
	}
}

func wantAnswer(t *testing.T, c *testcluster.Cluster, r testcluster.Request, status int, body string) {
	t.Helper()
	if a := c.Do(r); a.Status != status || !strings.Contains(a.Body, body) {
		t.Fatalf("%s: got %d %q, want %d %q", r.Path, a.Status, a.Body, status, body)
	}
}

func addTwins(t *testing.T, c *testcluster.Cluster, cell string) {
	for range 2 {
		wantAnswer(t, c, post("/"+cell+"/notes", "twin", nil), http.StatusCreated, "")
	}
}

func awaitSchemas(c *testcluster.Cluster, want ...record.SchemaStatus) {
	testcluster.Await(c, func() (record.Status, error) { return rig.JSON[record.Status](c.Context(), c.Rig.CLI, "status", fleet) },
		func(s record.Status) bool { return slices.Equal(s.Schemas, want) && s.UnknownSchemas == 0 })
}

func TestMigrationsThatDisagreeAreRefused(t *testing.T) {
	c, load := loadedFleet(t)
	tags, pins := notesWith(t, `CREATE TABLE tags (name)`), notesWith(t, `CREATE TABLE pins (seq)`)
	c.Apply("name: notes\nnodes: 3\nrollout: {watch: 0s}")
	wantAnswer(t, c, post("/cold/notes", "cold", nil), http.StatusCreated, "")
	c.Run("deploy", fleet, tags, "--wait")
	wantRelease(t, c, load, 2, "v2")
	awaitSchemas(c, record.SchemaStatus{Migrations: 2, Cells: cells}, record.SchemaStatus{Migrations: 1, Cells: 1})
	if status, want := c.Run("status", fleet), fmt.Sprintf("Schemas: %d at migration 2, 1 at migration 1\n", cells); !strings.Contains(status, want) {
		t.Errorf("the status lacks %q:\n%s", want, status)
	}

	c.Run("rollback", fleet, "--wait")
	c.Must(rig.KillAndWipe(c.Context(), c.AwaitProcess(leader)))
	wantRefusal(t, c, "migration 2 is not the one that cells may have applied since release 2", "deploy", fleet, pins, "--wait")
	for cell, a := range readAll(c.Context(), t, load) {
		if a.From.Release != 3 {
			t.Fatalf("cell %d is served by %+v", cell, a.From)
		}
	}
	c.Run("deploy", fleet, notesWith(t, `CREATE  TABLE tags( name ); -- the same`), "--wait")
	c.Run("deploy", fleet, pins, "--force", "--wait")
	wantRelease(t, c, load, 6, "v2")
	if tally := load.Verify(); tally.Failed() > 0 {
		t.Errorf("requests failed: %+v", tally)
	}
}

func TestAMigrationMustSayWhereItEnds(t *testing.T) {
	t.Parallel()
	const up, down = "UPDATE notes SET text = upper(text);\n", "UPDATE notes SET text = substr(text, 2)"
	c := testcluster.Start(t, rig.Options{Hosts: 1})
	c.Apply("name: notes\nrollout: {watch: 0s}")
	c.Run("deploy", fleet, notesWith(t, ""), "--wait")
	wantAnswer(t, c, post("/ada/notes", "kept", nil), http.StatusCreated, "")

	unended := notesWith(t, up+down)
	wantRefusal(t, c, "migration 2 drops", "deploy", fleet, unended, "--dry-run")
	wantRefusal(t, c, "write the line `-- migrate:down`", "deploy", fleet, unended, "--wait")
	c.Run("deploy", fleet, notesWith(t, up+"-- migrate:down\n"+down), "--urgent", "--wait")
	wantAnswer(t, c, get("/ada/notes"), http.StatusOK, "KEPT")
}

func TestANewFleetTakesNoDataThatLacksAMigrationWithoutAnEnd(t *testing.T) {
	t.Parallel()
	const update = "UPDATE notes SET text = upper(text);\n"
	c, dir := testcluster.Start(t, rig.Options{Hosts: 1}), t.TempDir()
	for name, program := range map[string]string{fleet: notesWith(t, ""), "other": notesWith(t, update)} {
		c.Apply("name: " + name + "\nrollout: {watch: 0s}")
		c.Run("deploy", name, program, "--wait")
	}
	wantAnswer(t, c, post("/ada/notes", "kept", nil), http.StatusCreated, "")
	c.Run("cell", "export", fleet, "ada", dir+"/ada.db")
	c.Run("backup", "create", fleet, dir+"/backups")

	wantRefusal(t, c, "migration 2 drops", "cell", "import", "other", "ada", dir+"/ada.db", "--force")
	wantRefusal(t, c, "migration 2 drops", "backup", "restore", "other", dir+"/backups")

	c.Run("deploy", "other", notesWith(t, ""), "--wait")
	c.Run("cell", "import", "other", "ada", dir+"/ada.db")
	wantRefusal(t, c, "migration 2 drops", "deploy", "other", notesWith(t, update), "--wait")
}

// --force stands in for Sluice 0.4.0, which took the second migration without a word.
func TestMigrationsThatSharedATemporaryTableAcrossReleasesAreSettledByTheNextProgram(t *testing.T) {
	t.Parallel()
	const (
		count = `CREATE TABLE IF NOT EXISTS log (n); CREATE TEMP TABLE IF NOT EXISTS stash (n); INSERT INTO stash VALUES (1); INSERT INTO log SELECT n FROM stash;`
		next  = "/* next */"
		line  = `DROP TABLE IF EXISTS temp."stash";`
	)
	c := testcluster.Start(t, rig.Options{Hosts: 1})
	c.Apply("name: notes\nrollout: {watch: 0s}")
	wantRows := func(cell, rows string) {
		t.Helper()
		wantAnswer(t, c, post("/"+cell+"/notes", "text", nil), http.StatusCreated, "")
		if got := c.Run("cell", "query", fleet, cell, "SELECT count(*) || ' in all' FROM log"); !strings.Contains(got, rows+" in all") {
			t.Errorf("%s has %s, want %s", cell, got, rows)
		}
	}
	c.Run("deploy", fleet, notesWith(t, count), "--wait")
	wantRows("old", "1")
	c.Run("deploy", fleet, notesWith(t, count+next+count), "--force", "--wait")
	c.Run("env", "set", fleet, "A=1", "--wait")
	wantRows("old", "2")
	wantRows("unlucky", "3")

	wantRefusal(t, c, line, "deploy", fleet, notesWith(t, count+next+count+" "), "--wait")
	c.Run("deploy", fleet, notesWith(t, count+next+line+count), "--wait")
	wantRows("new", "2")
	c.Run("rollback", fleet, "--wait")
}

func TestAPreviewsMigrationsMustAgree(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, rig.Options{Hosts: 1})
	c.Apply("name: notes")
	if hosts := testkit.Must(rig.JSON[[]record.HostStatus](c.Context(), c.Rig.CLI, "hosts")); hosts[0].CannotConfine != "" {
		t.Skip(hosts[0].CannotConfine)
	}
	pins := []string{"preview", "create", fleet, "pr", notesWith(t, `CREATE TABLE pins (seq)`), "--wait"}
	c.Run("preview", "create", fleet, "pr", notesWith(t, `CREATE TABLE tags (name)`), "--wait")
	wantRefusal(t, c, "migration 2 is not the one", pins...)
	note := post("/a/notes", "still served", nil)
	note.Fleet = "pr." + fleet
	if a := c.Do(note); a.Status != http.StatusCreated || a.Header.Get("Sluice-Release") != "1" {
		t.Errorf("after the refusal, the preview answers %+v", a)
	}
	wantRefusal(t, c, "migration 2 is not the one", append(pins, "--force")...)
	wantAnswer(t, c, note, http.StatusCreated, `"seq":2`)
	c.Run(append(pins, "--reset")...)
	wantAnswer(t, c, note, http.StatusCreated, `"seq":1`)
	c.Run("cell", "query", note.Fleet, "a", "SELECT * FROM pins")
}

func TestAColdCellHoldsAMigrationUntilItIsRepaired(t *testing.T) {
	c, load := loadedFleet(t)
	c.Apply("name: notes\nnodes: 3\nrollout: {watch: 0s}")
	addTwins(t, c, "twins")
	wantRefusal(t, c, `"twins"`, "deploy", fleet, notesWith(t, uniqueNotes), "--wait")
	wantAnswer(t, c, get("/twins/notes"), http.StatusOK, `"count":2`)

	wantRefusal(t, c, "the cell is empty", "cell", "exec", fleet, "twnis", dropTwins)
	for _, want := range []string{"twins: 1 row changed\n", "twins: 1 row changed, by an earlier attempt\n"} {
		if got := c.Run("cell", "exec", fleet, "twins", dropTwins, "--key", "k"); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
	c.Run("rollout", "resume", fleet, "--force")
	c.Run("rollout", "status", fleet, "--watch")
	wantRelease(t, c, load, 2, "v2")
	wantAnswer(t, c, get("/twins/notes"), http.StatusOK, `"count":1`)
	awaitSchemas(c, record.SchemaStatus{Migrations: 2, Cells: cells + 1})
	if said := c.Run("events", fleet) + c.Run("logs", fleet); strings.Contains(said, "DELETE") {
		t.Errorf("the statement was recorded:\n%s", said)
	}
	if tally := load.Verify(); tally.Failed() > 0 {
		t.Errorf("requests failed: %+v", tally)
	}
}

// The cell gets its twins after its rehearsal and its move, so the migration fails there and has passed elsewhere.
func TestAFailedMigrationIsRepairedInPlace(t *testing.T) {
	c, load := loadedFleet(t)
	c.Apply("name: notes\nnodes: 3\nrollout: {watch: 0s}")
	wantAnswer(t, c, post("/twins/notes", "twin", nil), http.StatusCreated, "")
	c.Run("deploy", fleet, notesWith(t, uniqueNotes), "--wait")
	c.Run("cell", "exec", fleet, "twins", `INSERT INTO notes (text) VALUES ('twin')`)
	if a := c.Do(get("/twins/notes")); a.Status != http.StatusInternalServerError || strings.Contains(fmt.Sprint(a), "UNIQUE") {
		t.Fatalf("the cell answers %+v", a)
	}
	testcluster.Await(c, func() (string, error) { return c.Run("logs", fleet), nil }, func(logs string) bool { return strings.Contains(logs, "migration 2: sqlite3") })

	wantRefusal(t, c, "leaves another schema", "deploy", fleet, notesWith(t, `CREATE TABLE pins (seq)`), "--wait")
	c.Run("deploy", fleet, notesWith(t, repaired), "--wait")
	wantAnswer(t, c, get("/twins/notes"), http.StatusOK, `"count":1`)
	wantRelease(t, c, load, 4, "v2")
	if tally := load.Verify(); tally.Failed() > 0 {
		t.Errorf("requests failed: %+v", tally)
	}
}

func TestAMigrationThatFailsALateRehearsalIsRepairedInPlace(t *testing.T) {
	c, load := loadedFleet(t)
	c.Apply("name: notes\nnodes: 3\nrollout: {watch: 0s, stages: [{percent: 20, manual: true}]}")
	c.Run("deploy", fleet, notesWith(t, uniqueNotes))
	c.Await(fleet, func(s rig.Status) bool { return strings.Contains(s.Reason, "waits for an operator") })
	var cell string
	for i := 0; cell == ""; i++ {
		if name := fmt.Sprint("twins", i); c.Do(get("/"+name+"/notes")).Header.Get("Sluice-Release") == "1" {
			cell = name
		}
	}
	addTwins(t, c, cell)
	c.Apply("name: notes\nnodes: 3\nrollout: {watch: 0s}")
	wantRefusal(t, c, `"`+cell+`"`, "rollout", "status", fleet, "--watch")

	wantRefusal(t, c, "leaves another schema", "deploy", fleet, notesWith(t, `CREATE TABLE pins (seq)`), "--wait")
	c.Run("deploy", fleet, notesWith(t, repaired), "--wait")
	wantAnswer(t, c, get("/"+cell+"/notes"), http.StatusOK, `"count":1`)
	wantRelease(t, c, load, 4, "v2")
	if tally := load.Verify(); tally.Failed() > 0 {
		t.Errorf("requests failed: %+v", tally)
	}
}
