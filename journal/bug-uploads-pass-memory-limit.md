# D6: Uploads took a small node far past its memory

**Found by** an independent tester (a model).

**How it showed.** A node of 256 MiB reached up to 876 MiB, and about half of small writes failed.

**Cause.** Its budget had a floor of 192 MiB, a running upload is held about eight times, and idle connections kept what they had grown by.

**Fix.** Bodies wait unread until there is room, and running uploads take turns. The options are in [upload-memory.md](upload-memory.md).

**Cost and limits.** An upload that has waited 10 s gets 503. `limits.memory` is still no hard cap.

**Test.** `TestAFloodOfUploadsKeepsASmallNodeWithinItsMemory` in `test/e2e`.
