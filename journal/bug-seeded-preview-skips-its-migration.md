# A seeded preview skipped its own migration, or was told to try again for ever (SIDE2, SIDE9)

**Found by** a tester (a model) who used Sluice as a newcomer.

**How it showed.** A branch had its own migration 2, which only changed rows, and the seed had had the main branch's. `preview create --seed` exited 0, and the branch's never ran.
A branch that only lacked migration 2 was told to run the command again, with exit code 2, although the preview had been made.

**Cause.** A cell knows only how many migrations it has had, and a seed recorded nothing. The import compared shapes, which such a migration leaves alike. The command gave one piece of advice for every error.

**Fix.** A seed records its migrations' digests, and no cell is planted unless the preview's list begins with them. A repair that the parent's ledger admits counts as the same migration.
The command exits 1, and advises a repeat only for an error that may pass.
The first version refused a seed after `--reset`, since the command planted before the new preview had told its migrations. Following the error's own advice on a real cluster showed that. Both the command and the leader now wait.

**Cost.** A program's migrations are known only once it runs, so the preview exists by then. It serves without the seed until it is created again.

**Tests.** `TestAPreviewTakesASeedOnlyIfItsMigrationsBeginWithTheSeeds`, `TestAPreviewWhoseMigrationsHavePartedFromTheSeedsGetsNoCellOfIt` and `TestAPreviewThatLacksItsSeedIsToldToTryAgainOnlyIfThatCanHelp`.
