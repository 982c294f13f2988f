# K4.17: A role that started with the file from before a rotation waited without end

**Found by** [an independent check of operating](check-of-operating.md) (a model).

**How it showed.** A forgotten host came back with the old cluster file, and waited for the store. It ignored the new file until it was restarted.

**Cause.** A process takes only a file that still accepts the secret which it sends, so that it stays within a step of the others. But no rotation waits for a process that has not joined.

**Fix.** Until it has joined, a role also takes a file that lists its secret as retired. Another cluster's file is still ignored.

**Cost.** None is known.

**Test.** `TestARoleThatStartsWithTheFileFromBeforeARotationJoinsWithTheNewOne`.
