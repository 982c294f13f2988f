# SERVE8: A handler that asked with a deadline was undone

**Found by** an independent tester of work across cells (a model).

**How it showed.** Handlers asked an overloaded cell with a deadline of 2 s, so as to go on without an answer. 385 of 800 were undone with 503.

**Cause.** A handler went on only if its context had ended. A refusal came sooner, and ended the transaction.

**Fix.** If the context's deadline is earlier than Sluice's own patience, a refused question is put again until then, after 100 ms at first and at least each second.

**What was not done.** The refusal could have gone to the app at once. But an app with one timeout for the whole request would then answer 500 for a moment's overload, and have its release blamed.
On a copy a failure still ends the run, since there it means that the trial lacks the answer.

**Cost.** Such a handler keeps its cell's turn until its deadline, as it does if the other cell is slow.

**Test.** `TestADeadlineLetsAHandlerGoOnThoughItsQuestionIsRefused`, which fails without the fix.
