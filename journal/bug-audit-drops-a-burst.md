# A burst of commands was missing from the audit trail

**Found by** an independent tester of the product's guards (a model). Of 2,500 queries at once, all were answered, and about 1,500 never reached the trail.

**Cause.** The trail was fed from a fleet's events after those had been trimmed to 1,000. A caller went on once any later event was saved.

**Fix.** Entries have a queue of their own, which is never trimmed, and is emptied into the trail before the events are saved.

**Cost.** While 4,000 of a fleet's entries wait, a further command on its cells gets a 503, which `sluice` retries. Orders are let in regardless, so that no script can keep out a rollback.

**Test.** `TestEachCommandOfABurstIsInTheAuditTrail`.
