# A restore misread the deletions of an app that was built with fa2ef7c

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A bad release set a timer that deleted its cell at once: 20 of 20 were neither restored nor listed. After the rollback, users deleted their cells, and a read followed in the same
second: 20 of 20 got their deleted data back.

**Cause.** Such an app stores a second's commits as one step, [without an origin](origins.md#commits-without-an-origin). In the first case the deletion had overwritten the request's answer, which was the only sign
of the app, so an operator was blamed. In the second the cell existed before and after the step, so nothing looked for a deletion.

**Fix.** Both have signs.

- An overwrite leaves a mark in place of each recorded answer. A mark that stands for no answer of the earlier state is that of a request within the step.
- A cell was made anew if it has none of its earlier answers, and has either such marks or an answer whose slot has the number of a commit before the step, which only an overwrite gives.

A step in which the cell got smaller is now looked at even after the first 64.

**Options.** The order of the tables in the schema does not show a remnant, as was first guessed: every cell has its table of answers first. A replacement keeps none of the file, which the step's patch shows. But steps that are still in the log do not carry that, and a shrink looks the same.

**What remains.** A cell that has no recent answer, and that a callback deletes just after it has had mail, leaves neither sign. If it is used again in that second, it is taken, with the mark `loses-later-writes`.

**Test.** `TestADeletionIsFoundAmongTheOtherCommitsOfItsSecond`, in `internal/node/restore`. A first version passed without the fix, since only an old program's packs join such steps.

**A second tester** found that the first fix took an import for a deletion if a request followed in its second, so `--at` left the cell. The order of the tables does tell those two apart: an import makes the table of answers last.
