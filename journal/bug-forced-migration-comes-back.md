# L26: A migration that had been forced out came back unnoticed

**Found by** an independent tester of the controller (a model).

**How it showed.** Migration `b`, then `x` with `--force`, then `b` again without. Cells that had `x` skipped `b`, and answered 500.

**Cause.** The ledger accepted any script that had ever stood at a place. That is right after a repair, which leaves the same schema, but not after a force.

**Fix.** An entry counts the scripts that were displaced, and a release with one of those is refused. If it is forced, or is a rollback, its script becomes the latest and displaces the others.
The holders of an old release do not bring a script back. Forces from before this version are not known.

An independent tester of these fixes (a model) found that a plain rollback still brought `b` back. That now takes `--force` too, and `--rollback-on-failure` is withheld
(`TestARollbackToAMigrationThatWasForcedOutIsRefused`). A forced edit that leaves the same schema displaces nothing, but only if that schema is known when its first cells move. Often it is not, and the rollback then takes `--force` needlessly.

**Tests:** `TestALedgerObjectsToWhatCellsWouldSkip`.
