# Edits to a memo that was too large to keep were never saved

**Found by** an independent tester of the clients (a model). 0.4.0 has it too.

**How it showed.** A TypeScript handler edited a memo of 9 MB on a node of 256 MiB, and then saved what `memo` returned. Five edits got 200, and none was saved.

**Cause.** When a cell's values passed their budget, or were pushed out by another's, the node had the guest drop them at once. Each call of `memo` then loaded a new copy.

**Fix.** The guest is told to drop a value only when the last event that asked for any of its cell's values is over.
At first only the value's own askers counted. A tester of that (a model) edited through an index, and saved a new copy of its source.

**Cost.** Such a value keeps its memory for the rest of that event, as it does in Go.

**Tests:** `TestAHandlerGetsOneCopyOfAMemoThatIsTooLargeToKeep` and `TestAnIndexKeepsItsEvictedSourceForTheRestOfTheHandler`.
