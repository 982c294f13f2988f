# SERVE8: A handler that asked with a deadline was undone

**Found by** an independent tester of work across cells (a model).

**How it showed.** Handlers asked an overloaded cell with a deadline of 2 s, so as to go on without an answer. 385 of 800 were undone with 503.

**Cause.** A handler went on only if its context had ended. A refusal came sooner, and ended the transaction.

**Fix.** If the context's deadline is earlier than Sluice's own patience, a refused question is put again until then, after 100 ms at first and at least each second.

**In TypeScript** the app races `ask` with a timer, which the node cannot see. The guest now sends a question after the code that is running has ended, and says whether the event has set a timer.
If it has, a refused question is put again until the handler has returned, or Sluice's patience is over. A timer that is set only after a later `await` is not seen.

**What was not done.** The refusal could have gone to the app at once. But an app with one timeout for the whole request would then answer 500 for a moment's overload, and have its release blamed.
On a copy a failure still ends the run, since there it means that the trial lacks the answer.

**Cost.** Such a handler keeps its cell's turn until its deadline, as it does if the other cell is slow. A TypeScript handler that has set a timer for another reason gets its 503 after up to 20 s, not at once.

**Tests.** `TestADeadlineLetsAHandlerGoOnThoughItsQuestionIsRefused` and `TestAGuestThatRacesAQuestionGoesOnThoughThatIsRefused`. Both fail without the fix.
