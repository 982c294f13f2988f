# An import into a new fleet ran an unmarked Down part (DATA7)

**Found by** a tester of the library's rules (a model).

**How it showed.** A team deployed to a new fleet, and imported files that lacked the last migration. That had its Down part under `-- Unapply`. Both commands exited 0, and each cell lost a row.

**Cause.** [A new fleet is exempt](bug-unmarked-down-part-runs.md) from saying where its migrations end, since "it has no data to lose". An import brings data.

**Fix.** A node refuses a file with tables that lacks such a migration, even with `--force`. The marker is a comment, so it can be added to a migration that cells have had.
A restore refuses a backup whose fleet never had such a migration, unless it is forced. A move needs no check, since both fleets must run the same program.

We did not end the exemption, since then few tools' folders could be deployed as they are.

**Cost.** An older fleet must add those markers before it imports a file from before the migration.

**Test.** `TestAnImportRunsNoMigrationThatDoesNotSayWhereItEnds`, and on real processes `TestANewFleetTakesNoDataThatLacksAMigrationWithoutAnEnd`.
