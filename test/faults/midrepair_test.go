//go:build linux

package faults

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/protocol/keyspace"
	"sluice.dev/sluice/internal/protocol/lease"
	"sluice.dev/sluice/internal/store"
)

// packsOf waits until the packs of a cell's range are as wanted.
func packsOf(l *testcluster.Lab, cell string, wanted func([]lease.Pack) bool) []lease.Pack {
	return testcluster.Await(l.Cluster, func() ([]lease.Pack, error) {
		held, err := lease.Find(l.Context(), fleetData(l), firstRange(cell), keyspace.HashOf(cell))
		return held.Value.Packs, err
	}, wanted)
}

func hasAny(packs []lease.Pack) bool { return len(packs) > 0 }

// The blow comes once the range is salvaged, and before its cells have the backup's states. The backup has every write.
func TestARepairThatIsInterruptedLosesNothingOfItsBackup(t *testing.T) {
	for _, victim := range []string{"nodes", "leader", "command"} {
		t.Run(victim, func(t *testing.T) {
			l := startLab(t, testcluster.LabOptions{Hosts: 2})
			load := serve(t, l, settings(2, noWatch), 100)
			deployIntoPacks(l, release(t, "v2"))
			load.stop()
			dir, cell := t.TempDir(), load.Name(0)
			key := packsOf(l, cell, hasAny)[0].Key()
			l.Run("backup", "create", notes, dir)
			lose(l, key)
			awaitStatus(t, l, func(s fleet.Status) bool { return names(s, key) })

			heal := l.TroubleStore(store.Faults{Latency: 300 * time.Millisecond})
			repair := []string{"fleet", "repair", notes, "--yes", "--from", dir}
			first := l.Rig.Command(l.Context(), repair...)
			l.Must(first.Start())
			packsOf(l, cell, func(packs []lease.Pack) bool { return slices.ContainsFunc(packs, lease.Pack.IsGap) })
			switch leader, _ := l.Leader(); victim {
			case "nodes":
				for _, host := range l.Hosts {
					host.Crash()
					host.Start()
				}
			case "leader":
				leader.Crash()
				leader.Start()
			case "command":
				l.Must(first.Process.Signal(syscall.SIGKILL))
			}
			heal()
			logf(t, "the first repair ends with %v", first.Wait())
			logf(t, "the second says %s", l.Run(repair...))
			awaitStatus(t, l, func(s fleet.Status) bool { return s.Health == fleet.Healthy && len(s.Problems) == 0 })
			load.verify()
		})
	}
}

func TestARepairDeliversLostLettersAgainAndNamesExtraOnes(t *testing.T) {
	l := startLab(t, testcluster.LabOptions{Hosts: 2})
	l.Apply(settings(2, noWatch))
	l.Run("deploy", notes, build(t, "./test/e2e/testdata/payments", ""), "--wait")
	pay := func(from, to, id string) {
		if answer := l.Do(testcluster.Request{Fleet: notes, Method: http.MethodPost, Path: fmt.Sprintf("/%s/pay?to=%s&id=%s", from, to, id)}); answer.Status != http.StatusOK {
			t.Fatalf("the payment got %+v", answer)
		}
		waiting := func() (string, error) {
			return l.Run("cell", "query", notes, from, "SELECT count(*) FROM _sluice_recipients", "--json"), nil
		}
		testcluster.Await(l.Cluster, waiting, func(count string) bool { return !strings.Contains(count, "1") })
	}
	pay("alice", "bob", "x")
	pay("bob", "carol", "y")
	if said := l.Run("fleet", "letters", notes); !strings.Contains(said, "no letter") {
		t.Errorf("before any damage, the letters are %q", said)
	}
	whileDown(l, func() {}) // A recovery packs every commit.
	l.Must(l.Rig.Command(l.Context(), "cell", "query", notes, "bob", "SELECT 1").Run())
	key := packsOf(l, "bob", hasAny)[0].Key()
	lose(l, key)
	awaitStatus(t, l, func(s fleet.Status) bool { return names(s, key) })
	wantFailure(t, l, key, "fleet", "letters", notes)
	for _, command := range [][]string{{"fleet", "repair", notes, "--yes"}, {"fleet", "letters", notes, "bob"}, {"fleet", "letters", notes}} {
		said := l.Run(command...)
		if strings.Count(said, " letter ") != 1 || strings.Contains(said, "missing: ") || !strings.Contains(said, "extra: 1 letter") || !strings.Contains(said, `to "carol"`) {
			t.Errorf("%v says %s", command, said)
		}
		logf(t, "%v says %s", command, said)
	}
	pay("alice", "bob", "z")
	if got := l.Do(testcluster.Request{Fleet: notes, Method: http.MethodGet, Path: "/bob/got"}); got.Body != "x z" {
		t.Errorf("bob has had %+v", got)
	}
}
