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

func TestReadsWaitForTheStoreUnlessTheFleetTrustsItsLease(t *testing.T) {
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
	wantStrict := func(release string) {
		t.Helper()
		wantRead(release)
		resume := testcluster.Pause(c.AwaitProcess(role("store")))
		within, cancel := context.WithTimeout(c.Context(), time.Second) // The shortest lease is longer.
		defer cancel()
		status := statusOf(within, c, get("/a/notes"))
		if resume(); status == http.StatusOK {
			t.Errorf("release %s answered a read without the store", release)
		}
		wantRead(release)
	}
	wantStrict("1")
	c.Run("deploy", fleet, thisBuild(t).notes, "--wait")
	wantStrict("2")
	killNodeOf(c, 2)
	c.Await(fleet, rig.Status.Ready)
	wantStrict("2")

	c.Apply(file + "strictReads: false\n")
	c.Await(fleet, func(s rig.Status) bool { return s.Ready() && s.Release == 3 })
	if said := c.Run("rollback", fleet, "--to", "2", "--dry-run"); !strings.Contains(said, "strictReads") {
		t.Errorf("a rollback does not say that it turns them on:\n%s", said)
	}
	c.Run("rollback", fleet, "--to", "2", "--wait")
	wantStrict("4")
}
