# After the first of its two runs was undone, a restore did nothing

**Found by** an independent tester of the fixes to restores (a model).

**How it showed.** A restore ran before a rollback and again after it. `--undo` of the first run brought every bad write back. The same command then took no cell, and exited 0.

**Cause.** The second run was finished and no undo named it, so the command was a repeat. But a later run does only what the earlier ones have left, and is not the whole without them.

**Fix.** A run no longer counts as finished once a run before it has been undone. It still stands, so the cells that it took are not taken again.

**Options.** Letting the later run fall with the earlier would also forget what it had done, and a retry could then retake its cells.

The model of [repeats](bug-repeat-takes-given-back-cell.md) had the same wrong rule, and failed at seed 251 until it got the same exception. It then passed 30,000 stories.

The same tester saw `cell restore` to a time, to an earlier one and to the first again answer "nothing has changed its data since". Leaving the cell is the rule for a repeat, but the reason was false. It now says that the
restore has been run before, and names `--again`.

**What that left.** Another tester (a model) undid a first run that had other flags, such as `--skip-later-writes`, and one that had been undone and redone. The command again did nothing. The rule had asked for equal flags, though
a run is any that has the same writes and cells, and for a direct undo with a later id. It now asks whether a run that stood when the finished one began stands no longer. The model got the same rule, and passed 15,000 stories.

A third tester (a model) undid one run twice, the second time with `--include-deleted` and after the restore had been finished again. That revived a bad cell, which the command then left. The run had not stood in between,
so the rule missed it. Any whole undo of an earlier run that comes after the finished one now counts as well.

**Tests.** `TestARestoreIsUnfinishedOnceAnEarlierRunOfItIsUndone`, `TestAnyUndoOfAnyEarlierRunLeavesARestoreUnfinished` and `TestARepeatDoesNotCallACellUnchangedThatAnotherRestoreHasTaken`.
