# R13: Cells stayed on their host if the fleet grew during `--replace-hosts`

**Found by** an independent tester of the controller (a model).

**How it showed.** 28 to 40 of 200 cells ended where they began.

**Cause.** Growth gave cells to a new node without regard to hosts, either on the new release or on the old, from where the rollout could bring them back.

**Fix.** During such a rollout, a new node takes cells only from nodes of its own release on its own host. So only the rollout changes a cell's host, and does so once.

Putting growth off until the end was simpler, but would starve a fleet that waits at a manual stage. **Cost:** growth starts one node at a time meanwhile.

**Tests:** `TestEveryCellChangesItsHostWhateverElseChanges`.
