package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	record "sluice.dev/sluice/internal/protocol/fleet"
)

// marking shows in each idle cell how often it was applied. The load's own notes are left as they are.
const marking = "UPDATE notes SET text = text || text WHERE length(text) = 1\n-- migrate:down"

func awaitMigration(c *testcluster.Cluster, done func(*record.MigrationJob) bool) *record.MigrationJob {
	status := func() (record.Status, error) { return rig.JSON[record.Status](c.Context(), c.Rig.CLI, "status", fleet) }
	return testcluster.Await(c, status, func(s record.Status) bool { return s.Migration != nil && done(s.Migration) }).Migration
}

// migrateAndFail runs `fleet migrate --wait`, which must exit with 1, and returns what it prints.
func migrateAndFail(t *testing.T, c *testcluster.Cluster, flags ...string) string {
	t.Helper()
	command := c.Rig.Command(c.Context(), append([]string{"fleet", "migrate", fleet, "--wait"}, flags...)...)
	out, err := command.Output()
	if command.ProcessState.ExitCode() != 1 {
		t.Fatalf("got %s, and %v", out, err)
	}
	return string(out)
}

func TestFleetMigrateReachesEveryIdleCellThroughFaults(t *testing.T) {
	const idle = 600
	c, load := loadedFleet(t)
	c.Apply("name: notes\nnodes: 3\nrollout: {watch: 0s}")
	for i := range idle {
		wantAnswer(t, c, post(fmt.Sprintf("/idle%d/notes", i), "x", nil), http.StatusCreated, "")
	}
	c.Run("deploy", fleet, notesWith(t, marking), "--wait")
	c.Apply("name: notes\nnodes: 3\nrollout: {watch: 0s, bytesPerSecond: 100KB}") // The job then takes long enough for the faults.

	// No idle cell is touched while the release may still be judged bad.
	c.Run("fleet", "migrate", fleet)
	if out := c.Run("fleet", "migrate", fleet, "--json"); !strings.Contains(out, `"unchanged": true`) {
		t.Errorf("a repeat printed %s", out)
	}
	awaitMigration(c, func(job *record.MigrationJob) bool {
		return job.Left == idle && strings.Contains(job.Reason, "is judged")
	})
	if status := c.Run("status", fleet); !strings.Contains(status, "has 600 cells left, and waits") {
		t.Errorf("the status is:\n%s", status)
	}
	awaitMigration(c, func(job *record.MigrationJob) bool { return job.Reason == "" })
	awaitMigration(c, func(job *record.MigrationJob) bool { return job.Left < idle })

	if out := c.Run("fleet", "migrate", fleet, "--cancel"); !strings.Contains(out, "was cancelled") {
		t.Errorf("cancelling printed %s", out)
	}
	if out := c.Run("fleet", "migrate", fleet, "--cancel"); !strings.Contains(out, "no migration") {
		t.Errorf("cancelling again printed %s", out)
	}

	wait := background(c, "fleet", "migrate", fleet, "--wait")
	awaitMigration(c, func(job *record.MigrationJob) bool { return job.Number == 2 && job.Left < idle })
	c.Must(rig.KillAndWipe(c.Context(), c.AwaitProcess(leader)))
	c.Must(rig.KillAndWipe(c.Context(), c.AwaitProcess(servingNode)))
	if job := awaitMigration(c, func(*record.MigrationJob) bool { return true }); !job.Running() {
		t.Fatalf("the job ended before the faults: %+v", job)
	}
	c.Apply("name: notes\nnodes: 5\nrollout: {watch: 0s}")
	wait()

	awaitSchemas(c, record.SchemaStatus{Migrations: 2, Cells: cells + idle})
	for i := range idle {
		wantAnswer(t, c, get(fmt.Sprintf("/idle%d/notes", i)), http.StatusOK, `"text":"xx"`)
	}
	if events := c.Run("events", fleet); !strings.Contains(events, "fleet migrate --cancel") {
		t.Errorf("the events are:\n%s", events)
	}
	if tally := load.Verify(); tally.Failed() > 0 {
		t.Errorf("requests failed: %+v", tally)
	}
}

func TestFleetMigrateNamesFailedCellsAndStopsForAReleaseOrARestore(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, rig.Options{Hosts: 2})
	c.ServeNotes(2)
	for _, cell := range []string{"mended", "erased", "sound"} {
		wantAnswer(t, c, post("/"+cell+"/notes", "twin", nil), http.StatusCreated, "")
	}
	c.Run("fleet", "migrate", fleet, "--wait") // There is nothing to do.

	c.Apply("name: notes\nnodes: 2\nrollout: {watch: 0s}")
	c.Run("rollout", "pause", fleet)
	c.Run("deploy", fleet, notesWith(t, uniqueNotes))
	_, err := c.Rig.Run(c.Context(), "fleet", "migrate", fleet)
	if exit, ok := errors.AsType[*rig.ExitError](err); !ok || exit.Code != 1 || !strings.Contains(err.Error(), "release 2 is still being rolled out") {
		t.Fatalf("during a rollout: %v", err)
	}
	c.Run("rollout", "resume", fleet)
	c.Run("rollout", "status", fleet, "--watch")
	c.Run("fleet", "migrate", fleet)
	c.Run("env", "set", fleet, "A=1", "--wait")
	if job := awaitMigration(c, func(job *record.MigrationJob) bool { return !job.Running() }); job.Reason != "release 3 was made" {
		t.Errorf("the job is %+v", job)
	}

	c.Run("fleet", "migrate", fleet)
	wantAnswer(t, c, post("/sound/notes", "a mistake", nil), http.StatusCreated, "")
	c.Run("fleet", "restore", fleet, "--before-release", "3", "--yes", "--wait")
	if job := awaitMigration(c, func(job *record.MigrationJob) bool { return !job.Running() }); job.Reason != "restore 1 began" {
		t.Errorf("the job is %+v", job)
	}

	for _, cell := range []string{"mended", "erased"} {
		c.Run("cell", "exec", fleet, cell, `INSERT INTO notes (text) VALUES ('twin')`)
	}
	c.Run("fleet", "migrate", fleet)
	awaitMigration(c, func(job *record.MigrationJob) bool { return job.Reason == "" })
	if out := migrateAndFail(t, c); !strings.Contains(out, "failed in 2 cells\n  erased: migration 2: sqlite3: constraint failed: UNIQUE") {
		t.Errorf("it printed:\n%s", out)
	}
	var job record.MigrationJob
	c.Must(json.Unmarshal([]byte(migrateAndFail(t, c, "--json")), &job))
	if job.State != record.MigrationFailed || job.Failed != 2 || job.Failures[1].Cell != "mended" {
		t.Errorf("the job is %+v", job)
	}

	c.Run("cell", "delete", fleet, "erased", "--purge", "--yes", "--wait")
	if status := c.Run("status", fleet, "--json"); strings.Contains(status, `"erased"`) || !strings.Contains(status, `"mended"`) {
		t.Errorf("after a purge, the status is:\n%s", status)
	}
	c.Run("cell", "exec", fleet, "mended", dropTwins)
	if out := c.Run("fleet", "migrate", fleet, "--wait"); out != "notes: the migration of cells to release 3 is done\n" {
		t.Errorf("it printed %q", out)
	}
	awaitSchemas(c, record.SchemaStatus{Migrations: 2, Cells: 2})
}
