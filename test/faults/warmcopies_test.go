//go:build linux

package faults

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/protocol/cluster"
	"sluice.dev/sluice/internal/protocol/fleet"
	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/internal/testkit/markers"
)

func copiesDir(m *testcluster.Machine) string { return filepath.Join(m.Dir, "supervisor", "copies") }

// awaitCopyOf returns the host whose warm copies have a marker.
func awaitCopyOf(l *testcluster.Lab, marker string) *testcluster.Machine {
	at := testcluster.Await(l.Cluster, func() (int, error) {
		return slices.IndexFunc(l.Hosts, func(m *testcluster.Machine) bool {
			found, _ := markers.InDir(copiesDir(m), marker) // The directory may not exist yet.
			return len(found) > 0
		}), nil
	}, func(at int) bool { return at >= 0 })
	return l.Hosts[at]
}

// One cell is purged while the host of its copy answers, and another while it is down.
func TestAPurgeErasesWarmCopies(t *testing.T) {
	l := startLab(t, testcluster.LabOptions{Hosts: 2})
	l.Apply(settings(1, noWatch))
	l.Run("deploy", notes, release(t, "v1"), "--wait")
	first, second := markers.New(), markers.New()
	text := []string{first, importSecret(t, l, first), second, importSecret(t, l, second)}
	deployIntoPacks(l, release(t, "v2"))
	awaitCopyOf(l, first)
	l.Run("cell", "delete", notes, first, "--purge", "--yes", "--wait")
	if found := search(l, l.Hosts, text[:2]); len(found) > 0 {
		t.Errorf("markers are in %v", found)
	}

	keeper := awaitCopyOf(l, second)
	keeper.Crash()
	l.Run("cell", "delete", notes, second, "--purge", "--yes", "--wait")
	if found := search(l, []*testcluster.Machine{keeper}, text); len(found) == 0 {
		t.Fatal("the host that is away has no marker")
	}
	keeper.Start()
	testcluster.Await(l.Cluster, func() (markers.Found, error) { return search(l, l.Hosts, text), nil }, func(found markers.Found) bool { return len(found) == 0 })
}

// A supervisor's other reads of a fleet's data have a cap, which the simulation's store lacks.
func TestAPackOverTheCapOnReadsGetsAWarmCopy(t *testing.T) {
	l := startLab(t, testcluster.LabOptions{Hosts: 2})
	l.Apply(settings(1, noWatch))
	l.Run("deploy", notes, release(t, "v1"), "--wait")
	size, file := 3*cluster.DataCap().Bytes, filepath.Join(t.TempDir(), "cell.db")
	db := testkit.Must(sqlite3.Open(file))
	l.Must(errors.Join(db.Exec(fmt.Sprintf(`CREATE TABLE diary AS SELECT randomblob(%d) AS text`, size)), db.Close()))
	l.Run("cell", "import", notes, "large", file, "--force") // So large a commit is a pack at once.
	awaitStatus(t, l, func(s fleet.Status) bool { return s.WarmCopies != nil && s.WarmCopies.Bytes >= size })
}

// Of the files that the takers find, a quarter are sound, and the rest have a wrong bit, are cut short or are gone.
func TestAHostIsLostWhoseWarmCopiesAreDamaged(t *testing.T) {
	l := startLab(t, testcluster.LabOptions{})
	load := serve(t, l, settings(3, noWatch), 300)
	deployIntoPacks(l, release(t, "v2"))
	awaitStatus(t, l, func(s fleet.Status) bool {
		return s.WarmCopies != nil && s.WarmCopies.Covered == 1 && s.WarmCopies.Bytes > 0
	})
	// The status goes by the revisions that holders last told of, which may be from before the handoffs' packs.
	testcluster.Await(l.Cluster, func() (copies int, _ error) {
		for _, m := range l.Hosts[1:] {
			copies += len(testkit.Must(filepath.Glob(filepath.Join(copiesDir(m), "*", "*.pack"))))
		}
		return copies, nil
	}, func(copies int) bool { return copies >= 16 })
	random := rand.New(rand.NewPCG(*seed, 0))
	var harmed int
	for _, m := range l.Hosts[1:] {
		for _, path := range testkit.Must(filepath.Glob(filepath.Join(copiesDir(m), "*", "*.pack"))) {
			data, err := os.ReadFile(path)
			if err != nil || len(data) == 0 {
				continue // Its lease has stopped naming it.
			}
			switch at := random.IntN(len(data)); random.IntN(4) {
			case 0:
				continue
			case 1:
				data[at] ^= 1
				l.Must(os.WriteFile(path, data, 0o600))
			case 2:
				l.Must(os.WriteFile(path, data[:at], 0o600))
			case 3:
				l.Must(os.RemoveAll(path))
			}
			harmed++
		}
	}
	if harmed == 0 {
		t.Fatal("no copy was found")
	}
	l.Hosts[0].Crash()
	load.goOn()
	l.Hosts[0].Start()
	load.verify()
}
