package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	version "sluice.dev/sluice/internal/base/build"
	"sluice.dev/sluice/internal/bench/rig"
	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/protocol/cluster"
	record "sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/store"
	"sluice.dev/sluice/internal/testkit"
)

func TestACommandOfAnotherVersionOnlyWatchesAndRollsBack(t *testing.T) {
	t.Parallel()
	released, ours := buildOfVersion(t, lastRelease), thisBuild(t)
	for _, pair := range [][2]build{{ours, released}, {released, ours}} {
		roles, command := pair[0], pair[1]
		c := testcluster.Start(t, rig.Options{Sluice: roles.sluice})
		c.Apply("name: notes\nnodes: 1\nrollout: {watch: 0s}\n")
		c.Run("deploy", fleet, roles.notes, "--wait")
		c.Run("env", "set", fleet, "A=1", "--wait")
		other := rig.CLI{Sluice: command.sluice, Context: c.Rig.Context}
		for _, args := range [][]string{
			{"backup", "create", fleet, t.TempDir()}, {"deploy", fleet, command.notes, "--dry-run"}, {"env", "set", fleet, "A=2"},
			{"fleet", "restore", fleet, "--before-release", "2", "--list"},
		} {
			if _, err := other.Run(c.Context(), args...); !strings.Contains(fmt.Sprint(err), "protocol") {
				t.Errorf("%v of %s, on a cluster of %s, got %v", args, command.name, roles.name, err)
			}
		}
		for _, args := range [][]string{{"ps"}, {"hosts"}, {"status", fleet}, {"events", fleet}, {"rollout", "pause", fleet}, {"rollback", fleet, "--wait"}, {"drain", "host-1", "--wait"}} {
			if _, err := other.Run(c.Context(), args...); err != nil {
				t.Errorf("%v of %s, on a cluster of %s, got %v", args, command.name, roles.name, err)
			}
		}
	}
}

// The manual's reset of the cluster's clock deletes the leader's record.
func TestAnEarlierControllerThatFindsNoLeaderChangesNoFleet(t *testing.T) {
	t.Parallel()
	s := testcluster.NewSite(t, testcluster.SiteOptions{})
	for _, role := range []string{"store", "controller", "gateway", "supervisor"} {
		s.Add(role, role+"-1")
	}
	s.Must(s.Init())
	s.Join(s.Machines...)
	s.ServeNotes(1)
	current, released := s.Of("controller")[0], s.Add("controller", "released")
	released.Sluice = buildOfVersion(t, lastRelease).sluice
	stored := func() string { return string(testkit.Must(s.Bucket.Get(s.Context(), record.Key(fleet))).Data) }

	current.Stop()
	s.Must(s.Bucket.Delete(s.Context(), cluster.LeaderKey))
	before := stored()
	released.Start()
	testcluster.Await(s.Cluster, func() (string, error) { return released.Log(), nil }, func(said string) bool {
		// Each of its later terms begins from the epoch that ended the last one.
		return strings.Count(said, "no longer leading") >= 3 || stored() != before
	})
	if after := stored(); after != before {
		t.Fatalf("the fleet's record was\n%s\nand is now\n%s", before, after)
	}
	s.Join(current)
	s.Run("env", "set", fleet, "A=1", "--wait")
}

// On so slow a store a gateway gives requests longer, which it tells only a node that understands.
func TestAnAppOfTheLastReleaseServesOnASlowStore(t *testing.T) {
	t.Parallel()
	released := buildOfVersion(t, lastRelease)
	s := testcluster.NewSite(t, testcluster.SiteOptions{})
	for _, role := range []string{"store", "controller", "gateway", "supervisor"} {
		s.Add(role, role+"-1")
	}
	s.Must(s.Init())
	s.Join(s.Machines...)
	s.Apply("name: notes\nnodes: 1\nrollout: {watch: 0s}\n")
	s.Run("deploy", fleet, released.notes, "--wait")
	s.Must(s.Meter.SetFaults(s.Context(), store.Faults{Latency: time.Second}))
	for range 10 {
		wantAnswer(t, s.Cluster, post("/a/notes", "x", nil), http.StatusCreated, "")
	}
}

func TestAnUpgradeDoesNotBeginWhileARetiredProgramHasCells(t *testing.T) {
	t.Parallel()
	retired, released, ours := buildOfVersion(t, version.Retired), buildOfVersion(t, lastRelease), thisBuild(t)
	s := testcluster.NewSite(t, testcluster.SiteOptions{Sluice: released.sluice})
	s.Rig.Sluice = released.sluice
	for _, role := range []string{"store", "controller", "gateway", "supervisor"} {
		s.Add(role, role+"-1")
	}
	s.Must(s.Init())
	s.Join(s.Machines...)
	s.Apply("name: notes\nnodes: 1\nrollout: {watch: 0s}\n")
	s.Run("deploy", fleet, retired.notes, "--wait")
	for _, role := range []string{"supervisor", "controller", "gateway"} {
		if code, said := s.Add(role, role+"-2").Try(ours.sluice); code != 1 || !strings.Contains(said, "the app of notes") {
			t.Errorf("a %s has exit code %d:\n%s", role, code, said)
		}
	}
	wantAnswer(t, s.Cluster, post("/a/notes", "x", nil), http.StatusCreated, "")

	s.Run("deploy", fleet, released.notes, "--wait")
	host := s.Of("supervisor")[1]
	host.Sluice = ours.sluice
	s.Join(host)
}
