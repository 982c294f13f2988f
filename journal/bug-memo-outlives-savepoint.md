# A memo kept what a savepoint's rollback undid

[Rules](memos-and-savepoints.md) have since replaced what follows, and closed what it leaves open.

**Found by** an independent tester of admitted limits (a model).

**How it showed.** A handler changed a row and its memo, or merely loaded the memo, inside a savepoint that it rolled back. The row had 100, the next request was told -400, and a deposit of 1000 saved 600.

**Cause.** The memory of any transaction that commits was kept. The manual asked for `Forget`, which a handler cannot know to call for a helper's memo. TypeScript had the same fault with a `ROLLBACK TO` in SQL.

**Fix.** The session counts the app's `ROLLBACK TO` statements as they run, also those that were compiled earlier. After one, a transaction loads again the values that came from a table whose writes were undone, and leaves none to the next.
The first fix loaded every value again. A tester of it (a model) showed that a helper's unrelated savepoint then gave the handler two copies, and 5 of 10 edits were lost.
Keeping what was loaded after the rollback was considered, but the handler may go on to change the value that it held before. Both languages go through this one place.

An independent tester of the clients (a model) then had a step change the value, and give up before it wrote a row. The next step saved that change. So a value that `Memo` returned within the savepoint is loaded again too.
A tester of that (a model) changed a value through an index that was built from it. So a value now stands or falls with those that its load used. `TestAMemoThatIsBuiltFromAnotherKeepsNoUndoneChange` shows TypeScript's half.
The guest first asked the node about each source at each use. A third tester (a model) lost a write to that with no savepoint at all: `forget` of a source replaced a value that the handler held. It also made 500 uses take 11 s.
Now the guest looks at sources only after something has been undone, and `TestForgettingAMemoLeavesThoseThatWereBuiltFromIt` has that case.
That tester also had a handler hold a value while a step asked for it, changed nothing, and was undone. The second copy lost a write in a program that 0.4.0 ran rightly. So a value that was asked for outside the savepoint too now stays.

**A fix that was undone.** Another tester (a model) showed that TypeScript still has the two copies after any undone write. A guest loads between two calls, so the node sees no tables, and takes each value to come from all.
We had the node watch the reads between those calls. That case passed, and of 1,459 handlers that mix savepoints and indexes, 62 saved a wrong value where 123 had.
But a tester of that (a model) had a value filled after its load, from a table that the load had not read. It kept an undone row, though the handler called `memo` again as the manual asks. That is worse than a copy which the manual says to let go, so it was undone.
`TestARollbackReloadsAMemoWhoseLoadMissedTheTable` keeps it out. The tester then showed that Go has that fault too.

**What is left (DATA6).** A value that the handler held before the savepoint keeps a change that wrote no row, as in 0.4.0. Nobody can see whether it was changed, and either guess loses a write in some program.
The guest is not told of a `ROLLBACK TO` in the app's own SQL. So if only the source was asked for within the savepoint, what was built from it stays until the transaction ends.
In TypeScript, a failed `transactionSync` or an undone write drops all values. A handler that goes on with its old copy and asks for a new one has two: `TestDATA61AnUnrelatedSavepointLeavesTheHandlerItsMemo`. 0.4.0 had that only with `transactionSync`.
We also tried to keep held values after a failed `transactionSync`. A handler whose transaction had changed one then saved that change, so it was left out.

In Go, an undone write forgets a value whose load read no table, such as a map that is filled on use, but keeps a list that was built from it. An independent tester of memos (a model) saved 10 in place of 9, which 0.4.0 gets right.
`TestDATA6AMemoAndItsSourceShareTheirRowsAfterARollback` shows it. We built two cures. Each passed that test and lost another write, so both were left out:

- Forgetting the list too gives two copies to a handler that holds it, though none of its tables was written. It saved 10 in place of 9: `TestARollbackLeavesAHeldMemoWhoseSourceReadNoTable`.
- Keeping the map while the list stays keeps an undone change of the map's other rows. It saved 501 in place of 1: `TestARollbackReloadsASourceThatReadNoTable`.

We did not build a third, which fails the handler. It would fail a sound one every time, if a load uses a memo of constants.

**Cost.** Each such transaction has all of its cell's memos loaded again.

**Test.** `TestAMemoKeepsNothingThatASavepointUndid`.
