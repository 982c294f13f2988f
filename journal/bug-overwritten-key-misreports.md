# L5: A key whose answer had gone said the wrong thing of its request

**Found by** an independent tester of the clients (a model).

**How it showed.** Keyed payments failed with 500 and were undone. The cell was then purged, or replaced after 2 MiB of other answers, and their repeats got 409, which means
"took effect". And after a delete and a rollback to an app of fa2ef7c, 46 of 150 unchanged repeats of payments that had been made got 422, which means "did not".

**Cause.** In place of an answer that it could not keep, [an overwrite](bug-key-forgotten-after-overwrite.md) left one byte. That had no status, and no digest for the older app to match.

**Fix.** It leaves a stub (`reply/stub.go`): the status of a failure or else 409, and the request's digest. The older app replays that like any answer.
A purge keeps no digest, since a short body could be guessed from it.

The brief answer that a full cell keeps has all this too, but is about 400 bytes, which a cell with 100,000 keys cannot rewrite in one transaction.

**Cost.** Up to about 80 bytes more for each such key. Digests have 2 MiB, which is over 40,000 keys, or a sixteenth of `limits.cell`. Beyond that an app of fa2ef7c still answers 422.

**Tests.** `TestAnAnswerThatIsNotKeptStillTellsAFailureAndItsRequest`, `TestTheRepeatOfAFailureStillFailsAfterAPurge`.
