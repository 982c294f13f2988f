# A seed of a held cell kept real rows (SIDE6)

**Found by** a tester (a model) of roles, secrets and seeds.

**How it showed.** Release 2 moved `drafts` into `notes`, and a group was held on release 1. A script that scrubbed `notes` exited 0. The preview's own migration then brought the held cell's real drafts into `notes`. A rollout that waited at a stage did the same.

**Cause.** A node migrated its copy with its own program's list. So one seed could have several schemas, and its script was written for one.

**Fix.** A seed has one list of migrations, that of the release which serves, and records it as it begins. The leader reads the count in each scrubbed file's header, and refuses a cell that is behind or ahead.
No seed begins while a release that may have other migrations rolls out. [The options](seeds-and-migrations.md) are apart.

**Cost.** A held cell that lacks a migration cannot be in a seed, and neither can one that has a withdrawn migration. A seed of 0.6.0 names no list, so each of its cells must have the count of the release that serves when a preview asks for it.

**Tests.** `TestASeedRefusesACellWhoseNodeLacksAMigration`, `TestASeedTakesOnlyCellsThatHaveHadJustItsMigrations` and `TestNoSeedIsMadeWhileAReleaseThatMayHaveOtherMigrationsRollsOut`.
