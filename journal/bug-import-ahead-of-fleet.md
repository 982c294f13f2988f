# L26: An export that was ahead of the fleet was imported, and skipped a later migration

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A cell was exported after a rollback, and imported into a fleet that had had one migration fewer. That fleet's next
migration never ran in the cell, which answered "no such table".

**Cause.** Such an export had a mark that waived the check of `user_version`, so that it could go back into its own fleet.

**Fix.** The mark is neither written nor read. The check already goes by the most migrations that any release of the fleet has had,
so the cell's own fleet still takes the file.

**Cost.** Another fleet takes it only after a release with those migrations.

**Test.** `TestExportOfANewerSchemaGoesOnlyIntoAFleetThatHasHadIt` in `internal/node/celldb`. It replaces a test that asked for the waiver.
