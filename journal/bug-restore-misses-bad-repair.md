# N3: A restore missed cells that the repair of a migration had harmed

**Found by** an independent tester of restores and the gate (a model).

**How it showed.** A migration fails in one cell. The next release repairs it in place, with a `DELETE` that also removes good rows. The restore to before that release exited 0 and left 10 of 10 cells without their rows, in three ways:

| case | the cells were | cause |
| --- | --- | --- |
| A later release corrects the repair. | not listed | The ledger named only the release that brought a migration's latest text. |
| The release repairs two migrations, and the second repair is the bad one. | `schema-only` | Nodes were told of only the first repair. |
| A migration that changes rows follows the repaired one. | `schema-only` | A commit recorded only what each tail of its migrations did, so the later one hid the repair. |

**Fix.** The ledger keeps which text each run of releases has had (`migration.Version`), and nodes are told of every migration whose text differs from that of the release before the scope, and in which releases.
That also covers a bad repair that is rolled back and deployed again. A commit has a second set of bits, for the migrations that changed data by themselves.

**Options.**

- Taking every cell whose commit ran a repair and changed data was the first rule. It [took good writes](bug-restore-blames-earlier-migration.md) from cells that were only read.
- Replaying the repair at restore time needs its text, and only digests are stored.
- One digit in base 3 for each migration would fit 16 in the tag, where two sets of bits fit 13. It was not worth the reader's trouble.

**Cost.** The tag's 26 bits are now two sets of 13. A repair that an app of fa2ef7c ran before other migrations can still be hidden by them, and its cell is then listed as `schema-only`. The ledger grows by about 30 bytes for each change of a text, up to 32 of them.
A controller of fa2ef7c drops those, and then only the latest repair is known.

**More than 13 at once.** At first a repair that 13 or more migrations followed was hidden too, and a release with over 13 of its own was blamed for earlier ones. Such a commit now leaves both whole sets in its cell, in `_sluice_migrated`,
and a spare bit of its tag says so. A restore reads them from the state after that commit, if its question reaches that far.

| option | against |
| --- | --- |
| One more bit, for "one of the earlier ones changed data" | It still cannot say which. |
| More commits in front, as a restore has | One that a failed large commit leaves behind could be read as part of a later restore's. |
| A row in the table of answers | It would be swept within the same step, or an app of fa2ef7c would keep it as an answer for ever. |

That costs one page in a cell that gets 14 or more migrations at once, of which an early one differs from the rest. The watch also reads the schema before each migration, and no longer only before the last 13.

**Tests.** `TestAMigrationIsJudgedByItselfHoweverManyFollowIt` in `internal/node/restore`, `TestALedgerKnowsWhichReleasesHaveRepairedWhat` in `internal/protocol/migration`, and `TestAReleaseThatRepairsAMigrationIsJudgedByThatOneOnly` in `internal/node/restore`. The tester's script passes in all three forms.
