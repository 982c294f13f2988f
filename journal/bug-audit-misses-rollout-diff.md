# A cell's audit missed `rollout diff` (SIDE8)

**Found by** a tester (a model) of roles, secrets and seeds.

**How it showed.** `rollout diff --save` gave an admin a cell's whole database, and `audit --cell` printed nothing.

**Cause.** An entry took its cell from the call's input. These two calls learn their cells only from the node's answer.

**Fix.** The leader saves an entry for each such cell before it answers. For `--save` the node names them, with any whose answers the sample holds.

**Cost.** One more wait for the store. A program of 0.6.0 names no cell for `--save`, so there only the entry of the `rollout diff` before it has the sample's cell.

**Tests.** `TestEachCellThatADiffShowsIsAudited`.
