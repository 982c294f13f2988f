package e2e

import (
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
)

// No mix of the last release and this one may restore cells in the earlier way, or do less than it says.
func TestRestoresDuringAnUpgrade(t *testing.T) {
	testcluster.SkipIfShort(t)
	if exec.Command("git", "cat-file", "-e", lastRelease+"^{commit}").Run() != nil {
		t.Skip("needs a git history that has " + lastRelease)
	}
	t.Parallel()
	released, ours := buildOfRevision(t, lastRelease), thisBuild(t)
	s := serveSite(t, released)
	const count, file = 6, "name: past\nnodes: 2\nrollout: {watch: 0s, bytesPerSecond: %s}\n"
	each := func(method, body string, want func(testcluster.Answer) bool) {
		t.Helper()
		for cell := range count {
			if a := s.Do(testcluster.Request{Fleet: pastFleet, Method: method, Path: fmt.Sprintf("/cell-%d/notes", cell), Body: body}); !want(a) {
				t.Fatalf("cell %d answers %d %.100q", cell, a.Status, a.Body)
			}
		}
	}
	created := func(a testcluster.Answer) bool { return a.Status == http.StatusCreated }
	as := func(b build) *testcluster.Cluster {
		s.Rig.Sluice = b.sluice
		return s.Cluster
	}
	s.Apply(fmt.Sprintf(file, "1GB"))
	s.Run("deploy", pastFleet, released.notes, "--wait")
	each(http.MethodPost, strings.Repeat("good ", 200_000), created)
	s.Run("env", "set", pastFleet, "BAD=yes", "--wait")
	each(http.MethodPost, "bad", created)
	s.Run("deploy", pastFleet, ours.notes, "--wait")
	restore := []string{"fleet", "restore", pastFleet, "--before-release", "2", "--yes"}
	ofCell := []string{"cell", "restore", pastFleet, "cell-0", "--before-release", "2"}
	for _, command := range [][]string{restore, ofCell} {
		wantRefusal(t, as(released), "upgrade them first", command...)
		wantRefusal(t, as(ours), "upgrade the controllers first", command...)
	}

	t.Log("a restore that the last release has begun is ended by the first leader of this one")
	as(released).Run("deploy", pastFleet, released.notes, "--wait")
	s.Apply(fmt.Sprintf(file, "64KiB"))
	s.Run(restore...)
	s.restart(ours.sluice, s.controllers()...)
	wantRefusal(t, as(released), "use the new one", restore...)
	testcluster.Await(as(ours), func() (string, error) { return s.Run("status", pastFleet), nil }, func(status string) bool {
		return strings.Contains(status, "rebuild the app, deploy it, and run the restore again")
	})
	for _, command := range [][]string{restore, ofCell} {
		wantRefusal(t, s.Cluster, "rebuild the app", command...)
	}

	t.Log("none begins while a controller of the last release could become the leader")
	s.Apply(fmt.Sprintf(file, "1GB"))
	s.Run("deploy", pastFleet, ours.notes, "--wait")
	standby := s.controllers()[0]
	s.restart(released.sluice, standby)
	for _, command := range [][]string{restore, ofCell} {
		wantRefusal(t, as(ours), "upgrade", command...)
	}
	s.restart(ours.sluice, standby)

	t.Log("run again, it finishes the job, and outlasts a leader of the last release and a rollback to its program")
	s.Apply(fmt.Sprintf(file, "64KiB"))
	s.Run(restore...)
	s.restart(released.sluice, s.controllers()...)
	as(released).Apply(fmt.Sprintf(file, "1GB"))
	s.Run("rollback", pastFleet, "--wait")
	s.restart(ours.sluice, s.controllers()...)
	testcluster.Await(as(ours), func() (string, error) { return s.Run("fleet", "restores", pastFleet), nil }, func(listed string) bool {
		return strings.Contains(listed, "rebuild the app")
	})
	testcluster.Await(as(ours), func() (string, error) { return s.Run("status", pastFleet), nil }, func(status string) bool {
		return strings.Contains(status, "Degraded") && strings.Contains(status, "timers and mail wait for restore 2")
	})
	s.Run("deploy", pastFleet, ours.notes, "--wait")
	if said := s.Run(append(restore, "--wait", "--json")...); !strings.Contains(said, `"id": 2`) {
		t.Errorf("the restore was not carried on: %s", said)
	}
	each(http.MethodGet, "", func(a testcluster.Answer) bool { return strings.Contains(a.Body, `"count":1,`) })
	s.Await(fleet, rig.Status.Ready)
}
