package fleet

import (
	"slices"
	"time"
)

// A preview is reset by deleting it as any other is, and then giving its name a new ID. Its record never stops being a
// preview's, and keeps its receipts. So the order needs no client to finish it, and a late repeat of any earlier order changes nothing.

// resetIfRefused begins a reset, if the newest release's migrations have been refused and its order asked for that.
func (f Fleet) resetIfRefused() Fleet {
	newest, rollout := f.Newest(), f.Progress.Rollout
	if newest.Resets && !f.Deleted && rollout.Release == newest.Number && rollout.Refused && f.Verdict(newest) != "" {
		f.Deleted, f.Resetting = true, true
	}
	return f
}

// Delete has the fleet removed for good, even if it was being reset.
func (f Fleet) Delete() Fleet {
	f.Deleted, f.Resetting = true, false
	return f
}

// Answers reports whether an order to delete the fleet with some ID is for this one. A reset may have come in between.
func (f Fleet) Answers(id string) bool { return f.ID == id || f.ResetFrom != "" && f.ResetFrom == id }

// AfterRemoval returns what takes the place of a deleted fleet once nothing is left of it. After a reset that is an empty
// preview with the given ID. It has the same settings, and the newest release under the same number.
func (f Fleet) AfterRemoval(id string, v Vault, now time.Time) Fleet {
	if !f.Resetting {
		return Fleet{Spent: f.spentWithPreview()}
	}
	release := f.Newest()
	release.Config.Secrets, release.Resets = v.reseal(f.ID, id, release.Config.Secrets), false
	next := Fleet{
		ID: id, ResetFrom: f.ID, Name: f.Name, Parent: f.Parent, ParentID: f.ParentID, Created: now, Renewed: f.Renewed, Expires: f.Expires,
		Spec: f.Spec, FixedTimes: f.FixedTimes, Config: release.Config, Releases: []Release{release}, Receipts: slices.Clone(f.Receipts), Spent: f.Spent,
	}
	next.Seed.Name = f.Seed.Name
	for i := range next.Receipts {
		next.Receipts[i].Event = nil // The events have gone with the data.
	}
	return next
}
