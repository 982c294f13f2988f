# REST15 and REST16: Two wrong answers from an overwritten cell

## A retry got a stub's status (REST16)

**How it showed.** Once, in [a record of random faults](last-checks-of-0.5.0.md): after a partition and a purge, a first request got its failure's status without the app's body.

**Cause.** A purge leaves a stub of each keyed answer. `FromStub` asked whether the request had failed before it asked whether this was a gateway's retry, so only a retried success got 504.

**Fix.** A retry that finds a stub always gets 504. A stub has no request's id, so that also holds for the retry of a client's repeat, which can simply be sent again.

**Test.** `TestARetryOfAFailureWhoseCellWasPurgedGets504` got 502 before.

## Old uploads' answers pushed out newer ones (REST15)

**Cause.** An overwritten cell keeps 2 MiB of whole answers, and took them in order of expiry. That was the order of writing until [a long upload's key lasted longer](bug-slow-repeat-outlasts-its-key.md).

| order by | verdict |
| --- | --- |
| the record's `Written` | It is a wall clock's second, so it has ties, and a wrong clock changes it. |
| the commit's number, which is in each row's slot already | Chosen. It needs no clock, changes no format, and is inherited with the row. |

The slots are sorted in Go, since SQLite's sorter would hold the answers too.

**Test.** `TestAnUploadsLongerKeyDoesNotMakeItsAnswerNewer` got 409 before. The tester's script passed on real processes, for a deletion and for a restore.
