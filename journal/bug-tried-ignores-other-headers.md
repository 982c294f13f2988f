# `Sluice-Tried` said `false` of a saved write

**Found by** an independent tester of the clients (a model).

**How it showed.** A write with a UUID for its key was saved. Its repeat had no cookie, and got 401 with `false; within=3073`.

**Cause.** For a key that could be guessed, the node counts only tries with the same headers. The manual did not say so.

**What was done.** The manual now does, and the product is unchanged. The header exists for a browser's own repeats, which have the same headers.
To say `true` would tell a stranger that a key is in use. To say `within=0` for all such keys would make every plain 401 an unknown outcome. The header has been in no release.

## Fixed in 0.7.0 (CORE4)

Another tester (a model) found it again, after the manual's sentence had been cut. The header is now in a release, and `false` was a wrong answer.

If the app names no caller, a repeat must have the first try's headers, so `false` is true. Once `Admit` has named a caller on a node, that node says `within=0` for every key that could be guessed, in use or not. That tells a stranger nothing, and claims nothing.

**Cost.** Such a client learns nothing from the header. One with random keys, as `sluice/client`, is told what it was before.

**Test.** `TestARejectionVouchesForNothingIfItsFirstTryMayHaveHadOtherHeaders`.
