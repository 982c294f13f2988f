package backup

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"sluice.dev/sluice/internal/store/storetest"
	"sluice.dev/sluice/internal/testkit"
)

func createAs(t *testing.T, a Archive, name, id string, created time.Time) error {
	layout := layoutAt(2)
	layout.ID, layout.Created = id, created
	_, err := a.Create(t.Context(), name, layout, newFleet(2, 10), unseen)
	return err
}

func TestOnlyOneOfTheFleetsThatBeginTogetherGetsAPlace(t *testing.T) {
	for name, medium := range map[string]Medium{"folder": Folder(t.TempDir()), "bucket": Bucket{storetest.Open(t, storetest.Start(t).Config)}} {
		a, failures := Archive{medium}, make([]error, 8)
		var all sync.WaitGroup
		for i := range failures {
			all.Go(func() { failures[i] = createAs(t, a, fmt.Sprint("fleet-", i), fmt.Sprint(i), time.Time{}) })
		}
		all.Wait()
		newest := testkit.Must(a.Open(t.Context(), ""))
		for i, err := range failures {
			if won := newest.Fleet == fmt.Sprint("fleet-", i); won != (err == nil) || !won && !strings.Contains(err.Error(), "of the fleet "+newest.Fleet) {
				t.Errorf("%s: the newest backup is of %s, and fleet-%d got %v", name, newest.Fleet, i, err)
			}
		}
	}
}

func TestAFolderWhoseClaimWasDeletedCanBeClaimed(t *testing.T) {
	folder := Folder(t.TempDir())
	for _, claim := range []string{"first", "second"} {
		if got, err := folder.Claim(t.Context(), []byte(claim)); string(got) != claim || err != nil {
			t.Fatalf("got %q, %v", got, err)
		}
		if err := os.Remove(folder.path(ownerKey)); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAFleetCannotAddToItsNamesakesBackups(t *testing.T) {
	born := time.Now().Add(-time.Hour)
	for _, hasID := range []bool{true, false} {
		a := Archive{Folder(t.TempDir())}
		var err error
		if hasID {
			err = createAs(t, a, "notes", "first", born)
		} else {
			err = a.save(t.Context(), Backup{Format: format, Fleet: "notes", Began: born.Add(time.Minute)})
		}
		if err != nil {
			t.Fatal(err)
		}
		if err := createAs(t, a, "notes", "second", time.Now()); err == nil || !strings.Contains(err.Error(), "another fleet that had the name notes") {
			t.Errorf("a later fleet of the name, beside a backup that has an ID (%v): %v", hasID, err)
		}
		if err := createAs(t, a, "notes", "first", born); err != nil {
			t.Errorf("the fleet itself, beside a backup that has an ID (%v): %v", hasID, err)
		}
	}
}

func TestAForkCannotUseTheOriginalsDestination(t *testing.T) {
	a, fork := Archive{Folder(t.TempDir())}, layoutAt(2)
	testkit.Must(0, createAs(t, a, "notes", "id", time.Time{}))
	fork.ID, fork.Fork = "id", "fork"
	if _, err := a.Create(t.Context(), "notes", fork, newFleet(2, 10), unseen); !strings.Contains(fmt.Sprint(err), "another fleet that had the name") {
		t.Errorf("got %v", err)
	}
}
