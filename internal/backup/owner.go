package backup

import (
	"context"
	"encoding/json"
	"fmt"
	"time"
)

// ownerKey is alone in its folder. See Folder.Claim.
const ownerKey = "owner/fleet.json"

// owner is the fleet whose backups an archive holds. A name can be used again, and in another cluster, but an ID cannot.
type owner struct {
	Fleet string `json:"fleet"`
	ID    string `json:"id"`
}

// claim makes the archive a fleet's for good, and fails if it is another's. The fleet was created at a time, or at an unknown one if that is zero.
func (a Archive) claim(ctx context.Context, want owner, created time.Time, last Backup) error {
	if other, found := madeByAnother(last, want, created); found {
		return taken(other, want)
	}
	data, err := json.Marshal(want)
	if err == nil {
		data, err = a.Medium.Claim(ctx, data)
	}
	if err != nil {
		return fmt.Errorf("claim the place for %s: %w", want.Fleet, err)
	}
	var got owner
	if err := json.Unmarshal(data, &got); err != nil {
		return fmt.Errorf("%s, which says whose backups are there, is damaged: %w", ownerKey, err)
	}
	if got != want {
		return taken(got, want)
	}
	return nil
}

// madeByAnother says whose a backup is, if it cannot be the fleet's. One that has no fleet's ID is known by its name and its age.
func madeByAnother(b Backup, fleet owner, created time.Time) (owner, bool) {
	of := owner{b.Fleet, b.FleetID}
	switch {
	case b.Fleet == "":
		return of, false
	case b.FleetID != "":
		return of, of != fleet
	}
	return of, b.Fleet != fleet.Fleet || b.Began.Before(created)
}

func taken(by, want owner) error {
	whose := "the fleet " + by.Fleet
	if by.Fleet == want.Fleet {
		whose = "another fleet that had the name " + by.Fleet
	}
	return fmt.Errorf("the backups there are of %s: give each fleet a place of its own", whose)
}
