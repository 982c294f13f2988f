# SERVE46: A range stalled for at least 49 s, with no fault

**Found by** `TestRestores` in `test/audit`, in its plot `split`, once, in a full run of all tests. It had passed in the two full runs before.

**How it showed.** A fleet was restoring and scaling out at once. The status said that the leases of one new node were 48.9 s behind, and that the store did not take the packs or the lease of one range.
A request got 503 for having waited too long for its cell, and the restore stood at 52 of 64 cells. The test then gave that plot up, so it is not known whether the range recovered. Nothing else failed.

**Cause.** An heir kept the range's turn until it had copied the tail's pack (`settler.index` in `internal/engine/owner`). Over 256 KiB, from another host, that copy waits for the fleet's byte budget,
which the plot cuts to kilobytes a second. A large commit needs the turn, and restoring a cell of over 1 MiB can make one. Its requests queued behind it.
Our first reading blamed a wait for the lease or for the indexes. Goroutine dumps from the plot, with its small budget prolonged, showed the wait for the budget.

**Fix.** Whoever holds a range's turn waits for no byte budget. The heir reads the index, ends the turn, and leaves the copy to ordinary warming. That costs one GET for each such range.

**Test.** `internal/sim/heirbudget_test.go`. Without the fix its commit takes 32 simulated seconds. With a prototype of the fix on real processes, writes that had waited 60 s took 0.1 s.
