# Rules for memos and savepoints, in place of guesses

**Problem.** A savepoint undoes rows, but not the app's objects. Version 0.5.0 guessed which memos an undone savepoint had changed, from the tables that each load read, the values lent within each savepoint, and the
values that each was built from. In TypeScript it also guessed whose work an asynchronous savepoint held, from V8's promise hooks and from stack traces. Five rounds of testing each found a program that the last guess got wrong:
see [memos](bug-memo-outlives-savepoint.md), [memos built from others](bug-memos-built-from-others.md) and [overlapping savepoints](bug-overlapping-savepoints-tear.md). DATA4, DATA6, DATA61, DATA62, DATA63, SERVE44 and REST12 were left.

No guess can be right. A handler holds a value, a savepoint is undone, and the handler asks for the value again. If the undone code had changed it, only a fresh copy is right. If not, only the same object is, since the handler may
change both. The node sees the same calls either way.

## 1. After an undone savepoint, an event that had a memo may only answer

It fails whole if it then writes, has an effect or asks for a memo. `ForgetAll` is the app's word that it holds no earlier value, and lifts that.

A sweep runs generated Go handlers that mix held values, indexes and lazily filled maps with one savepoint, and compares each saved count with the right one.

| the savepoint | handlers | right | wrong | refused |
| --- | --- | --- | --- | --- |
| is undone, in 0.5.0 (a prototype's figure) | 7,224 | 5,454 | 1,770 | 0 |
| is undone | 7,224 | 412 | 0 | 6,812 |
| is undone, and `ForgetAll` follows | 5,040 | 5,040 | 0 | 0 |
| is kept | 5,880 | 5,880 | 0 | 0 |

Options that were not taken:

- **Fail at the undo itself.** A prototype showed that this breaks the pad, which catches "too large" and closes the socket. So closing a socket counts as an answer, and so does a `Send` to the socket whose message is being handled.
- **Freeze or copy the values.** Neither is possible for a Yjs document, or for a Go value.
- **Guard effects where they write Sluice's tables,** as the prototype did. That missed `Emit`, tasks and sockets. The guard is now beside that of read-only requests, which every effect passes.
- **Keep what was loaded after `ForgetAll`,** as the prototype did. A handler that broke its word would then spoil later events too. Any undo after the first use of a memo still drops the cell's values at the commit, for one more load.

An answer can still show a value's undone change, and a handler that uses an old value after `ForgetAll` can still save one. Both are the handler's own use of an object, which no node can see.

## 2. A guest keeps a cell's memos in one bag

The node had a number for each value, and readers in two guests took values from each other one by one. So an index outlived its list (DATA63), and a large value was loaded 400 to 530 times in two reads (SERVE44).
Now the writer has one bag, in one guest, and readers have one in each guest. The same two reads load it once each, and 150 of 150 concurrent reads had an index with the list's objects. The cost is a copy for each guest that serves a cell's reads.

The prototype had each run hold on to its bag in the guest, and dropped bags at once. That cannot serve deployed bundles of version 2, whose runs ask for each value anew. So the node counts a bag's users, and drops it after the last.
That one way serves both versions.

A bundle of version 2 cannot call `forgetAll`, so rule 1 would break it when its host is upgraded. It keeps the rule of 0.5.0: an undone write drops all values, and any other undo drops those that only its savepoint had.
We first dropped all after any undo, [which lost writes](bug-rules-for-memos-had-gaps.md). Version 1 was that of the package before 0.5.0. It is refused, with the commands that update the package.
Since 0.7.0 version 2 is refused too, and its rule and its tests are gone.

## 3. An asynchronous savepoint that fails undoes its whole event

No other code runs during a synchronous savepoint, so all that it undoes is its own. That includes a queue which its function flushes: those are its calls, and no sign could say otherwise.

| option for asynchronous ones | outcome |
| --- | --- |
| follow promises, as 0.5.0 did | loses a queued write that has no promise (DATA4), and fails a sound handler that has a `WritableStream` (REST12) |
| refuse them, as the prototype did | is right, but `await db.transaction(async …)` is what Drizzle's manual shows |
| let them succeed, and undo the event if one fails | chosen |

A success needs no care at all: nothing is undone, so even savepoints side by side now work. ([That was wrong](bug-overlapping-transactions-overwrite.md).) After a failure nothing of the event is saved, so it does not matter whose write was whose. The event must then not report success.
A request may answer 4xx, such as 409 for a broken constraint, if the rollback has left nothing. Anything else fails, with the remedy in its error.

We first counted only writes before the savepoint and after it. That has a hole: a handler counts a failed login beside a transaction that it has not yet awaited, and answers 401. The count was undone in silence.
So an `AsyncLocalStorage` still says which writes were begun within the function. If it is wrong, as for a job from a queue, the cost is only the status: the event saves nothing either way. The promise hooks are gone.
A statement that failed counts as a write, since a script or an `INSERT OR FAIL` keeps a part. So does `cell.go` within the savepoint, which no rollback undoes.

REST12's 31 handlers each caught an asynchronous failure, wrote a row and answered 200. All are now refused alike, whatever streams they use. One that answers 4xx is served, also with that `WritableStream`.

**Tests.** `TestNoMixOfMemosAndSavepointsSavesAWrongValue`, `TestNothingLeavesAHandlerWhoseMemoMayHaveAnUndoneChange`, `TestAHandlerWithAMemoMayOnlyAnswerAfterAnUndoneSavepoint`, `TestReadersInTwoGuestsEachLoadTheirMemosOnce`,
`TestAReleaseThatSpeaksVersion2StillRuns` and `TestAnAsynchronousSavepointThatFailsUndoesItsWholeEvent`.
