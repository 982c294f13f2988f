//go:build linux

package faults

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ncruces/go-sqlite3"

	"sluice.dev/sluice/internal/bench/testcluster"
	"sluice.dev/sluice/internal/store"
	"sluice.dev/sluice/internal/testkit"
	"sluice.dev/sluice/internal/testkit/markers"
)

func TestWritesThatLandLateDoNotUndoAPurge(t *testing.T) {
	const lateBy = 4 * time.Second
	l := startLab(t, testcluster.LabOptions{Hosts: 2})
	l.Apply(settings(2, noWatch))
	l.Run("deploy", notes, release(t, "v1"), "--wait")
	secret, file := markers.New(), filepath.Join(t.TempDir(), "cell.db")
	db := testkit.Must(sqlite3.Open(file))
	l.Must(errors.Join(db.Exec(fmt.Sprintf(`CREATE TABLE diary (text); INSERT INTO diary VALUES ('%s')`, markers.Row(secret))), db.Close()))
	names := make([]string, 16)
	for i := range names {
		names[i] = markers.New()
		l.Run("cell", "import", notes, names[i], file, "--force")
	}
	outwaitImports()

	heal := l.TroubleStore(store.Faults{LateWriteRate: 0.2, LateBy: lateBy})
	var purges sync.WaitGroup
	for _, name := range names {
		purges.Go(func() {
			if _, err := l.Rig.Run(l.Context(), "cell", "delete", notes, name, "--purge", "--yes", "--wait"); err != nil {
				t.Error(err)
			}
		})
	}
	purges.Wait()
	heal()
	time.Sleep(lateBy + time.Second) // Whatever is still to land, lands.
	if found := search(l, l.Hosts, slices.Concat(names, []string{secret})); len(found) > 0 {
		t.Errorf("markers are in %v", found)
	}
}
