# J35: A backup was refused by a fleet that it fitted, and taken by one that it did not

**Found by** the test of the manual's drill (the refusal), and by an independent tester of the operator's tools (a model).

**How it showed.**

- The original had rolled back a release whose migration no cell ever ran. A new fleet refused its backup without `--force`.
- The original's second migration was `a`, and then `b` by `--force`. A fleet that had only had `a` took the backup, and 20 of 20 cells answered 500.

**Cause.** The check compared the two fleets' ledgers. A ledger has what some cell may have had, and the check was content with any script in common, even a displaced one.

**Fix.** A displaced script does not count. If the ledgers disagree, the command reads each cell's header in the backup, and compares only as many migrations as some cell has.

**Options.** Saving that number when the backup is made would spare the reading, but would not help the backups that exist.

**Cost.** A restore that was refused before reads the first chunk of each cell once more.

**Tests.** `TestABackupNeedsOnlyTheMigrationsThatItsCellsHave` and `TestAMigrationThatWasDisplacedDoesNotMakeABackupFit`, in `internal/backup`.
