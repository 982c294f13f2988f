# `Sluice-Tried` said `false` of a saved write

**Found by** an independent tester of the clients (a model).

**How it showed.** A write with a UUID for its key was saved. Its repeat had no cookie, and got 401 with `false; within=3073`.

**Cause.** For a key that could be guessed, the node counts only tries with the same headers. The manual did not say so.

**What was done.** The manual now does, and the product is unchanged. The header exists for a browser's own repeats, which have the same headers.
To say `true` would tell a stranger that a key is in use. To say `within=0` for all such keys would make every plain 401 an unknown outcome. The header has been in no release.
