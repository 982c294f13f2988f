package e2e

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
)

func TestStrictReadsWaitForTheStoreAndNeedANewProgram(t *testing.T) {
	t.Parallel()
	const file = "name: notes\nrollout: {watch: 0s, compare: report}\nnodes: 4\n"
	c := testcluster.Start(t, rig.Options{})
	c.Apply(file)
	c.Run("deploy", fleet, buildOfVersion(t, lastRelease).notes, "--wait")
	wantAnswer(t, c, post("/a/notes", "first", nil), http.StatusCreated, "")
	wantRead := func(release string) {
		t.Helper()
		if a := answered(c, get("/a/notes")); !strings.Contains(a.Body, "first") || a.Header.Get("Sluice-Release") != release {
			t.Fatalf("got %+v, want the note from release %s", a, release)
		}
	}

	c.Apply(file + "strictReads: true\n")
	testcluster.Await(c, func() (string, error) { return c.Run("status", fleet), nil }, func(s string) bool { return strings.Contains(s, "cannot honour strictReads") })
	wantRead("1")

	c.Run("deploy", fleet, thisBuild(t).notes, "--wait")
	wantRead("3")
	resume := testcluster.Pause(c.AwaitProcess(role("store")))
	within, cancel := context.WithTimeout(c.Context(), time.Second) // The shortest lease is longer.
	defer cancel()
	status := statusOf(within, c, get("/a/notes"))
	if resume(); status == http.StatusOK {
		t.Error("a read was answered without the store")
	}
	wantRead("3")
	killNodeOf(c, 3)
	c.Await(fleet, rig.Status.Ready)
	wantRead("3")

	if said := c.Run("rollback", fleet, "--to", "1", "--dry-run"); !strings.Contains(said, "strictReads") {
		t.Errorf("a rollback does not say that it turns them off:\n%s", said)
	}
	c.Run("rollback", fleet, "--to", "1", "--wait")
	wantRead("4")
}
