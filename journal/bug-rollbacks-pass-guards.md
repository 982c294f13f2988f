# HELD7: Rollbacks passed pauses and the second person

**Found by** two testers (models), on real processes.

**How it showed.** A deployer's `rollback --to` took a bad release through an admin's pause and a freeze. An author brought back her own bad release, and ended a colleague's pause by rolling back. A pause that 0.5.0 had stored was anybody's to lift.

**Cause.** Each guard had its own idea of a harmless rollback. Pauses were checked only if no release was made, and by the newest release's authors, of whom a rollback has none.

**Fix.** A rollback that does not skip its stops [is a deploy to every guard](orders-decide-first.md). Authors are looked for past sound rollbacks. A pause in a record of 0.5.0 is read as an admin's. One that 0.6.0 has already rewritten cannot be told from a deployer's.

**Cost.** A freeze refuses a rollback to a bad or unfinished release.

**Tests.** `TestNoOrderPassesAGuardOrChangesWhatItDoesNotName` and `TestAPauseThatVersion5StoredIsAnAdmins`.
