# L10: One place took the backups of two fleets

**Found by** two independent testers of the operator's tools (models).

**How it showed.** Two fleets' first backups began together in one place, and both exited 0. Or a fleet was lost and made again, and the
scheduled backup ran before the restore. `backup restore` then exited 0 with the other fleet's cells, or with 0 of 600.

**Cause.** A name was taken for an identity. `create` compared only the name in the newest backup, and only at its start.

**Fix.** The first backup claims the place for the fleet's id, in `owner/fleet.json`, and every later one must match it. A bucket does that with
`If-None-Match`. A folder does it by renaming a folder into place. `restore` names the fleet that the backup is of.

A place that fa2ef7c filled has no id. It goes to a fleet of its name, unless that fleet is younger than the newest backup there.

**Options.**

- A hard link is the usual way to create a file once, but exFAT and some network shares have none, and backups go to such disks.
- `O_EXCL` shows an empty file to a rival, and leaves one after a crash.
- One object for each claimant, and then a listing, needs no conditional write. But two that meet both lose, for good, since nothing there is ever deleted.

**Cost.** A fleet that is made again needs a new destination, and a bucket must take `If-None-Match`. A namesake in another cluster that is older
than a fa2ef7c place's newest backup cannot be told from its owner, so it gets the place if it comes first.

**Tests.** `TestOnlyOneOfTheFleetsThatBeginTogetherGetsAPlace` and `TestAFleetCannotAddToItsNamesakesBackups`, in `internal/backup`.

**A folder whose claim was deleted** could not be claimed again while the empty `owner/` stayed, since Go renames nothing over a folder. An empty one is now removed first: `TestAFolderWhoseClaimWasDeletedCanBeClaimed`.
