# At the storage quota, a migration had every read refused

**Found by** an independent tester of clients and the library (a model).

**How it showed.** In a fleet at `limits.storage`, a release added an empty table and exited 0. Then 84 of 85 reads got 503, and so did the `DELETE` that would have made room.

**Cause.** A cell's first request applies the migration, which grows it by a page, and the quota refused that commit. `limits.cell` already spared migrations.

**Fix.** A commit says how much of its growth is migrations', and the quota ignores that. A new cell gets no such allowance. Answering the read without its
commit would not have helped the `DELETE`.

**Cost.** Migrations can take a fleet past its quota. On Sluice's store, a preview's credentials still bound it.

**Test.** `TestAFullFleetReadsAndDeletesAfterAMigration`, in `internal/node/migrator`.
