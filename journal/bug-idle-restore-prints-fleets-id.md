# A restore that found nothing printed the fleet's ID as its own

**Found by** an independent tester of the storage core (a model), on real processes.

**How it showed.** With `--json`, `fleet restore` gives the restore's number as `id`. One that found nothing to do had the fleet's ID there, so a script could take it that a restore had been made.

**Cause.** That result is the plan, which carries the fleet's ID to pin the order that follows. The reference does not list the field.

**Fix.** The result has no `id`. That of `--dry-run`, which never makes a restore, is as it was.

**Test.** `TestARestoreTakesOnlyTheCellsThatItsStatementFinds` fails without the fix.
