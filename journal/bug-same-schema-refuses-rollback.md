# N5: A forced migration with the same schema refused a rollback

**Found by** an independent tester of the earlier fixes (a model). The last two faults below were suspected by testers, and confirmed by reading and a test.

**How it showed.** In an idle fleet, `deploy --force` changed only a migration's backfill. `sluice rollback` was then refused as if the schema differed, and `--rollback-on-failure` would have been withheld.

**Cause.** A forced release's scripts entered the ledger at its first step, even if its node had yet to try them on an empty database. An unknown schema counted as another one, for good.

**Fix.** A forced release that replaces a script waits for that trial, as a repair does. Mending the entry later was the other option, but the ledger does not keep the schema that was replaced.

Two faults lay beside it:

- A rollback was refused if *any* script in a place had been displaced, and the place had changed since the target. So a later repair of the forced script barred the way back to the release that forced it. It now looks at the target's own script.
- `rollback --force` past a displaced script did not force its release. If that was watched, it was at once judged bad for its migrations, with the advice to add `--force`.

**Cost.** Such a deploy's first step waits until its migrations have run on an empty database, for `limits.handler` at most.

**Tests:** `TestAForcedScriptEntersTheLedgerOnlyWithItsSchema`, `TestOnlyTheTargetsOwnScriptDecidesWhetherARollbackNeedsForce`.
