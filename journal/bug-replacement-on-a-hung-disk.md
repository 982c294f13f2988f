# H10: A replacement was started on the host whose disk hung

**Found by** an independent tester of the storage core (a model). Cells were down for 69 s, while that start hung.

**Cause.** The supervisor answered as usual, and a replacement prefers the lost node's host.

**Fix.** A supervisor touches its directory each second. While that takes over 5 s, it reports no free disk, so nodes start elsewhere, and it refuses the starts that are waiting for the disk.

**A wrong guess.** The report alone did nothing for the case: the replacement was ordered 3 s after the disk froze. Nor did it help to bound only the start: the check of the cached program hung first.

**Test.** `TestADiskThatHangsOffersNoRoom`.

**Options.** A shorter limit on starts would count against the release, and would cut off a slow fetch of its program.
