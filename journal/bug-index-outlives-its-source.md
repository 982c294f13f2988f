# A memo outlived the one that it was built from

**Found by** an independent tester of the clients (a model). 0.4.0 has it too.

**How it showed.** In TypeScript, one memo was an index of another's objects. Five deposits of 1 got 200 and left a balance of 4, if one was made in a task.

**Cause.** Each value moves by itself to the process that needs it. The index stayed behind with the old objects, and later handlers saved them.

**Fix.** A cell's values may share objects, so they are all in one process. When another asks for one, the node gives every one a new number, and the old process drops them.

**A wrong fix.** At first the guest loaded a value again if one of its sources was gone. A tester of that (a model) lost writes in two ways. An index that closes over a value has no known source, so it kept the old objects.
And under load an event could overtake the order to drop the source. That tester also saw forgotten sources stay in memory through what was built from them. A dropped value is now let go at once.

That tester then had two readers take each other's values at every use, until their heaps were full. Readers change no value, so theirs move one by one: `TestOnlyAWritersMemosMoveTogether`.

**Cost.** A task that uses one small value has all of its cell's loaded again.

**Tests:** `TestAMemoGoesWithASourceThatAnotherProcessHasTaken`, `TestAnIndexThatClosesOverAMemoKeepsItsObjects` and `TestAMemoDoesNotKeepAForgottenSourceInMemory`.
