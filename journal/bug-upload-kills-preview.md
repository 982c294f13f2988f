# An upload within `limits.body` killed a preview's node

**Found by** an independent tester of the clients (a model).

**How it showed.** With default limits, replacing a file of 64 MiB in a preview got 504, and its host ended three nodes in turn for their memory.

**Cause.** A preview's memory was cut to its quota, but its `limits.body` stayed its parent's. A request takes about seven times its size.

**Fix.** A preview's `limits.body` is cut to an eighth of its memory, so a larger request gets 413. Letting the host allow eight bodies more was ruled out:
the quota bounds unreviewed code, and would have doubled without its owner's word.

**Cost.** A preview takes 32 MiB by default. For 64 MiB, set `previews.memory` to 512 MiB.

**Test.** `TestAPreviewInheritsOnlyLimits` in `internal/protocol/fleet`.
