package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	record "sluice.dev/sluice/internal/protocol/fleet"
)

// Versions before the last no longer run, but their backups are still on people's disks.
func TestBackupsOfEarlierVersionsAreRestored(t *testing.T) {
	t.Parallel()
	for version, lacksMail := range map[string]bool{"0.2.0": true, "0.3.0": false, "0.4.0": false, "0.5.0": false, lastRelease: false} {
		t.Run(version, func(t *testing.T) {
			earlier, folder := buildOfVersion(t, version), t.TempDir()
			old := testcluster.Start(t, rig.Options{Sluice: earlier.sluice})
			old.Apply("name: notes\nnodes: 1\nrollout: {watch: 0s}\n")
			old.Run("deploy", fleet, earlier.notes, "--wait")
			wantAnswer(t, old, post("/alice/notes", "hello", nil), http.StatusCreated, "")
			old.Run("backup", "create", fleet, folder)

			c := testcluster.Start(t, rig.Options{})
			c.ServeNotes(1)
			for _, args := range [][]string{{"backup", "verify", folder}, {"backup", "restore", fleet, folder}} {
				output, err := c.Rig.Command(c.Context(), args...).CombinedOutput()
				if err != nil || strings.Contains(string(output), "may lose or repeat letters") != lacksMail {
					t.Errorf("%v ended with %v, and printed\n%s", args, err, output)
				}
			}
			wantAnswer(t, c, get("/alice/notes"), http.StatusOK, "hello")
		})
	}
}

func TestAKeyTakesEffectOnceAcrossARebuildOfTheApp(t *testing.T) {
	t.Parallel()
	c := startMeter(t, appOfLastRelease(t, "meter"), "")
	expect := func(key, uid string, status int, count string) {
		t.Helper()
		header := http.Header{"Idempotency-Key": {key}, "Authorization": {"app"}, "X-Uid": {uid}}
		if a := c.Do(post("/a/add", "", header)); a.Status != status || status == http.StatusOK && a.Body != count {
			t.Errorf("key %s of %s got %d %s, want %d %s", key, uid, a.Status, a.Body, status, count)
		}
	}
	expect("old", "alice", http.StatusOK, "1")
	c.Run("deploy", fleet, meter(t, "v2"), "--wait")
	expect("old", "alice", http.StatusOK, "1")
	expect("old", "bob", http.StatusUnprocessableEntity, "")
	expect("new", "alice", http.StatusOK, "2")
	expect("new", "bob", http.StatusUnprocessableEntity, "")
	if count := readMeter(c, "a"); count != "2" {
		t.Errorf("the cell has had %s writes", count)
	}
}

func TestALetterThatWaitedUnderTheLastReleaseIsDeliveredAfterARestore(t *testing.T) {
	t.Parallel()
	p := servePayments(t, appOfLastRelease(t, "payments"))
	p.pay("ann", "bob", "1")
	p.awaitLog("bob", "got", "1")
	p.close()
	p.pay("ann", "bob", "2")
	onItsWay := atNextSecond()
	p.open()
	p.pay("ann", "bob", "3")
	p.awaitLog("bob", "got", "1 2 3")

	p.Run("deploy", fleet, testcluster.Program(t, paymentsApp, ""), "--wait")
	p.wantLetters(outcomeOf(p.restoreFleet(onItsWay)))
	p.awaitLog("bob", "got", "1 2")
}

// The restore is held to a byte rate at which it would take minutes, until the controllers have been upgraded.
func TestARestoreThatTheLastReleaseBeganIsFinishedByThisOne(t *testing.T) {
	t.Parallel()
	released, ours := buildOfVersion(t, lastRelease), thisBuild(t)
	s := serveSite(t, released)
	const count, file = 16, "name: past\nnodes: 2\nrollout: {watch: 0s, bytesPerSecond: %s}\n"
	each := func(method, body string, status int, want string) {
		t.Helper()
		for cell := range count {
			wantAnswer(t, s.Cluster, testcluster.Request{Fleet: pastFleet, Method: method, Path: fmt.Sprintf("/cell-%d/notes", cell), Body: body}, status, want)
		}
	}
	s.Apply(fmt.Sprintf(file, "1GB"))
	s.Run("deploy", pastFleet, released.notes, "--wait")
	each(http.MethodPost, strings.Repeat("good ", 200_000), http.StatusCreated, "")
	s.Run("env", "set", pastFleet, "BAD=yes", "--wait")
	each(http.MethodPost, "bad", http.StatusCreated, "")
	s.Run("rollback", pastFleet, "--wait")
	s.Apply(fmt.Sprintf(file, "64KiB"))
	s.Run("fleet", "restore", pastFleet, "--before-release", "2", "--yes")

	s.restart(ours.sluice, s.controllers()...)
	s.Rig.Sluice = ours.sluice
	status := func() (record.Status, error) {
		return rig.JSON[record.Status](s.Context(), s.Rig.CLI, "status", pastFleet)
	}
	if r := testcluster.Await(s.Cluster, status, func(s record.Status) bool { return s.Restore != nil }).Restore; !r.Running() {
		t.Fatalf("the restore has ended too soon: %s", r)
	}
	s.Apply(fmt.Sprintf(file, "1GB"))
	testcluster.Await(s.Cluster, status, func(s record.Status) bool { return s.Restore != nil && !s.Restore.Running() })
	each(http.MethodGet, "", http.StatusOK, `"count":1,`)
	if tally := s.load.Verify(); tally.Failed() > 0 {
		t.Errorf("requests failed: %+v", tally)
	}
}
