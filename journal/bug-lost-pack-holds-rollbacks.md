# SERVE27: A pack that is lost for good holds every rollback

**Found by** an independent tester of the core's fixes (a model).

**How it shows.** One idle cell's pack was deleted, with its local copies, and the nodes were restarted. A rollback waited at `all_ranges_held`, also with `--force`.
`fleet query` named only the range, and `cell delete` and `cell import --replace` exited 1. With a corrupt block in place of a missing pack, both repairs work.

**Cause.** Without the pack's index, nobody knows which cells it had, so no cell of the range is served or written. The gate waits while any data is damaged.

**Fix.** Until a rollback that skips the stops has every cell, it does not wait for a node's damage, nor for that node's restoring. The damaged range moves like any other, and goes on refusing requests.

**A wrong guess.** Opening the gate was not enough. The rollback then stood at 50%, since no successor copies from a node that is restoring, and a node without one of its packs is restoring for ever.

**Cost.** In such a rollback, a damaged node's successor may read from the store what that node was still fetching.

**Test.** `TestDamageHoldsNoRollback` failed without the fix. The tester's rollback, which had timed out after 70 s, now ends in under a second.

**Still open.** Deploys, and rollbacks that are watched like them, still wait, and the range's cells cannot be deleted or replaced.
A repair needs a command that gives a pack up, and so accepts that unknown cells go back to older states. It was not built. SERVE27's script in `test/known` shows it.

**Later.** [One rule for damage](damage-and-repair.md) ended SERVE27: a lost pack holds no step, and `fleet repair` gives it up.
