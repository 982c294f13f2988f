# The rules for memos and savepoints had three gaps

**Found by** an independent tester of [those rules](memos-and-savepoints.md) (a model).

**A deployed bundle lost a write once its host was upgraded.** A handler held a memo over a `ROLLBACK TO` that had written nothing, asked for it again, and changed both. 0.5.0 gave it one object. The new host gave it a second copy,
and two deposits left one. We had taken "drop more" for the safe side, but a second copy is as wrong as a stale one.

| option | outcome |
| --- | --- |
| fail such a handler | A host's upgrade would break a running app, which cannot call `forgetAll`. |
| drop nothing unless a write is undone | keeps the change of a savepoint that gives up before it writes, which 0.5.0 dropped |
| follow the savepoints as 0.5.0 did, without its tables | chosen, for version 2 only |

2,000 generated handlers, bundled with the package of 0.5.0, mixed held values, indexes, nested savepoints and `transactionSync`. Each gave the same answer on a real cluster of 0.5.0 and on a new one.

**A load that called `ForgetAll` escaped the rule.** That call is what the error advises after a caught savepoint. The load's value was then not kept, so the handler got a second copy, and did not count as having a memo, so it could save an undone change.
`ForgetAll` now spares a value that is being loaded, and a load's end counts as a use.

**Half of a failed synchronous transaction was saved.** Its function called an asynchronous helper, and threw. The helper's first write was undone, its second was saved, and the client got 200. 0.5.0 had refused the second.
A write from the code of a savepoint that has failed now counts as the failure of an asynchronous one.

**What held.** After those mends, 4,000 generated handlers on Drizzle ran on a real cluster, as requests that answer 200 or 409, timers, letters and tasks' transactions. They nested both kinds of transaction, with and without `await`, memos and `forgetAll`.
2,826 were saved and 1,174 failed. Each that was saved had exactly the rows that no failed transaction enclosed, each that failed had none, and every memo agreed with its rows.

**Packages that need more than their scripts.** `sharp`, `bcrypt` and `tiktoken` bundled without a word, and the first and last were seen to fail on the host. The deploy now names each. It does not refuse them: a package may fall back to JavaScript
if its addon is missing, or be given its `.wasm` by the app, and only running it would show that. `pino`, `ws` and `pg` get no warning.

**Tests.** `TestVersion2KeepsAHeldMemoOverARollbackThatWroteNothing`, `TestAMemoWhoseLoadHasForgottenAllIsKeptAndGuarded` in both languages, `TestAnAsynchronousSavepointThatFailsUndoesItsWholeEvent` and `TestAPackageWhosePartsReachNoHostIsNamed`.
