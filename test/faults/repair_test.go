//go:build linux

package faults

import (
	"fmt"
	"net/http"
	"path"
	"slices"
	"strings"
	"testing"

	"sluice.dev/sluice/internal/base/bucket"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/internal/testkit/markers"
)

// names reports whether a status has a problem that names something.
func names(s fleet.Status, what string) bool {
	return slices.ContainsFunc(s.Problems, func(problem string) bool { return strings.Contains(problem, what) })
}

// flip changes one bit of an object, so many bytes from its start, or from its end if that is negative.
func flip(l *testcluster.Lab, key string, at int) {
	data := slices.Clone(testkit.Must(fleetData(l).Get(l.Context(), key)).Data)
	data[(at+len(data))%len(data)] ^= 1
	testkit.Must(fleetData(l).Bucket.Put(l.Context(), key, data, bucket.Condition{}))
}

// whileDown restarts all hosts with empty disks.
func whileDown(l *testcluster.Lab, harm func()) {
	for _, host := range l.Hosts {
		host.Crash()
		host.WipeDisk()
	}
	harm()
	for _, host := range l.Hosts {
		host.Start()
	}
}

// The backup has every write, so the record must show no loss.
func TestADamagedPackHoldsNoDeployOrDrainAndEndsByARepair(t *testing.T) {
	for _, how := range []string{"missing", "corrupt"} {
		t.Run(how, func(t *testing.T) {
			l := startLab(t, testcluster.LabOptions{Hosts: 3})
			load := serve(t, l, settings(2, noWatch), 100)
			deployIntoPacks(l, release(t, "v2"))
			load.stop()
			dir := t.TempDir()
			packsOfFirstCell := func() ([]lease.Pack, error) {
				held, err := lease.Find(l.Context(), fleetData(l), firstRange(load.Name(0)), keyspace.HashOf(load.Name(0)))
				return held.Value.Packs, err
			}
			key := testcluster.Await(l.Cluster, packsOfFirstCell, func(packs []lease.Pack) bool { return len(packs) > 0 })[0].Key()
			l.Run("backup", "create", notes, dir)
			whileDown(l, func() {
				if how == "missing" {
					l.Must(fleetData(l).Bucket.Delete(l.Context(), key))
				} else {
					flip(l, key, 0)
				}
			})
			wantFailure(t, l, "", "fleet", "query", notes, "SELECT count(*) FROM notes", "--yes")
			damaged := func(s fleet.Status) bool { return s.Health == fleet.Degraded && names(s, key) }
			awaitStatus(t, l, damaged)

			l.Run("deploy", notes, release(t, "v3"), "--wait")
			for _, host := range l.Hosts[:2] {
				l.Run("drain", host.Name, "--wait")
			}
			leader, _ := l.Leader()
			leader.Crash()
			leader.Start()
			awaitStatus(t, l, damaged)
			if listed := l.Run("fleet", "repair", notes); !strings.Contains(listed, key) || !strings.Contains(listed, "cell-") || !strings.Contains(listed, "nothing was changed") {
				t.Errorf("the listing is %q", listed)
			}
			awaitStatus(t, l, damaged)
			done := l.Run("fleet", "repair", notes, "--yes", "--from", dir)
			logf(t, "the repair says %s", done)
			awaitStatus(t, l, func(s fleet.Status) bool { return s.Health == fleet.Healthy && len(s.Problems) == 0 })
			if again := l.Run("fleet", "repair", notes, "--yes"); !strings.Contains(again, "no damage is known") {
				t.Errorf("a second repair says %q", again)
			}
			load.verify()
		})
	}
}

func TestDamageThatARolloutMeetsPausesItUntilItIsResumed(t *testing.T) {
	l := startLab(t, testcluster.LabOptions{Hosts: 2})
	load := serve(t, l, settings(2, noWatch), 100)
	deployIntoPacks(l, release(t, "v2"))
	load.stop()
	key := testcluster.Await(l.Cluster, func() ([]bucket.Info, error) { return fleetData(l).List(l.Context(), "packs/", "") }, func(packs []bucket.Info) bool { return len(packs) > 0 })[0].Key
	awaitStatus(t, l, atRest)
	l.Run("rollout", "pause", notes)
	l.Run("deploy", notes, release(t, "v3"))
	putBack := lose(l, key)
	awaitStatus(t, l, func(s fleet.Status) bool { return names(s, key) })
	waits := func(s fleet.Status) bool {
		return slices.ContainsFunc(s.Conditions, func(c fleet.Condition) bool { return c.Name == fleet.NoNewDamage && strings.Contains(c.Detail, key) })
	}
	awaitStatus(t, l, waits)
	l.Run("rollout", "resume", notes)
	awaitStatus(t, l, func(s fleet.Status) bool { return s.Done && names(s, key) })
	putBack()
	awaitStatus(t, l, func(s fleet.Status) bool { return s.Health == fleet.Healthy })
	load.verify()
}

// Four nodes save in lanes. The backup has every write of the record.
func TestAGarbledLogEndsByARepairAndThenHoldsNoPurge(t *testing.T) {
	for nodes, prefix := range map[int]string{2: "log/", 4: "lanes/"} {
		t.Run(path.Clean(prefix), func(t *testing.T) {
			l := startLab(t, testcluster.LabOptions{Hosts: 2})
			load := serve(t, l, settings(nodes, noWatch), 100)
			load.goOn()
			load.stop()
			dir, secret := t.TempDir(), markers.New()
			l.Run("backup", "create", notes, dir)
			if answer := l.Do(testcluster.Request{Fleet: notes, Method: http.MethodPost, Path: fmt.Sprintf("/%s/notes", secret), Body: "text"}); answer.Status >= 300 {
				t.Fatalf("the write got %+v", answer)
			}
			l.Must(load.Touch(l.Context(), cellsAtOnce))
			whileDown(l, func() {
				for _, slot := range testkit.Must(fleetData(l).List(l.Context(), prefix, "")) {
					if slot.Size > 16 && path.Base(slot.Key)[15] < '8' { // Runs of eight, so that some batches lose every copy.
						flip(l, slot.Key, -2)
					}
				}
			})
			awaitStatus(t, l, func(s fleet.Status) bool { return names(s, "damaged") })
			if listed := l.Run("fleet", "repair", notes); !strings.Contains(listed, "may have lost writes") {
				t.Errorf("the listing is %q", listed)
			}
			l.Run("fleet", "repair", notes, "--yes", "--from", dir)
			awaitStatus(t, l, func(s fleet.Status) bool { return s.Health == fleet.Healthy })
			l.Do(testcluster.Request{Fleet: notes, Method: http.MethodPost, Path: fmt.Sprintf("/%s/notes", secret), Body: "text"})
			l.Run("cell", "delete", notes, secret, "--purge", "--yes", "--wait")
			if found := search(l, l.Hosts, []string{secret}); len(found) > 0 {
				t.Errorf("markers are in %v", found)
			}
			load.verify()
		})
	}
}
