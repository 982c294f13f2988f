// Package warm keeps a host's warm copies: the packs of ranges that nodes on other hosts hold.
//
// The leader says which ranges, and how far their leases have come. The keeper reads a lease from the store when it has
// changed, fetches the packs that it lacks, and deletes those that the lease no longer names. A node that takes the range
// links the files, as it would those of an earlier node on its host. If the holder has only part of a range on its disk, the copy has the same
// pages, which the holder lists in a lease.WorkingSet, and holes for the rest.
//
// A copy is only a cache. Nothing waits for it, nothing is synced when it is written, and its reader verifies every block. So a copy
// that is missing, stale or damaged costs a read from the store. The one thing that the keeper must get right is to delete:
//
//   - Erase returns only when no file, and no download, can have a purged cell. Later downloads follow a lease that is read afterwards.
//   - A pack goes when its lease stops naming it, and each lease is read again every hour, whatever the leader says.
//   - A range's copy goes if its lease could not be read for two hours, and a fleet's if no leader has asked for them for one.
//   - Copies give way when the disk fills.
//
// rules.go has these decisions, keeper.go what is known, and fetch.go the work in the background.
package warm
