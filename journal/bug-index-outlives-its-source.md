# A memo outlived the one that it was built from

**Found by** an independent tester of the clients (a model). 0.4.0 has it too.

**How it showed.** In TypeScript, one memo was an index of another's objects. Five deposits of 1 got 200 and left a balance of 4, if one was made in a task.

**Cause.** Each value moves by itself to the process that needs it. The index stayed behind with the old objects, and later handlers saved them.

**Fix.** At a run's first use of a value, the guest checks that it still has all that the value was built from, and otherwise loads it again. Later uses do not check, since the handler may hold the value.

**Cost.** One look at each source in each run. After a source is forgotten, later handlers load what was built from it again.

**Test:** `TestAMemoGoesWithASourceThatAnotherProcessHasTaken`.
