# An upgraded store never heard a restarted controller of 0.6.0

**Found by** a tester (a model), on real processes. The store had been upgraded, which is the first step. It was then killed with a controller of 0.6.0, as when their machine reboots. No write was taken in the next 60 s.

**Cause.** The store now [hears only a witness's marked calls](bug-reader-vouches-for-older-store.md). A witness of 0.6.0 marks none until its first swap has passed, and the store refuses that swap while it waits.

**Fix.** The store also takes a conditional swap of a witness's count for that witness's call. A reader makes none, and whoever puts objects back sets no condition on their ETags. A witness swaps only once it has found its count no lower than its file says.

**What is left.** A store of several processes has each count on one of them, and the others hear only a listing, which any reader makes. There such a restart can still need the controller's upgrade, or `sluice store accept`. We did not run that case.

**Test.** `TestAnUnmarkedWitnessVouchesByItsSwapAndNobodyByPuttingItsObjectBack`.
