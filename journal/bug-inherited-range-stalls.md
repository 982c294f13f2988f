# SERVE46: A range stalled for at least 49 s, with no fault

**Found by** `TestRestores` in `test/audit`, in its plot `split`, once, in a full run of all tests. It had passed in the two full runs before.

**How it showed.** A fleet was restoring and scaling out at once. The status said that the leases of one new node were 48.9 s behind, and that the store did not take the packs or the lease of one range.
A request got 503 for having waited too long for its cell, and the restore stood at 52 of 64 cells. The test then gave that plot up, so it is not known whether the range recovered. Nothing else failed.

**Cause.** It is not known. That node's log was not kept. By reading, the status fits a range that stayed `inheriting`: its heir was waiting in `settler.follow` or `settler.adopt`, in `internal/engine/owner`.
Those wait for the lease, for a load of the indexes, and for a copy from the giver.

**Open.** No fix was built, and the test is unchanged, so it can fail again by chance. To look for it, run `go test ./test/audit -run 'TestRestores$' -length 0 -plots split -keep DIR`. Three such runs passed.
