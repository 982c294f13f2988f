# `fleet import --replace` overwrote cells that had had its files

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** One cell had got its file by `cell import`, and another had been mended by export and import. `fleet import --replace` put the old files over both, and their later writes went.

**Cause.** `cell import` gave no mark, and every import dropped the marks that the cell had.

**Fix.** `cell import` gives the mark that `fleet import` would without a key, and an imported file inherits the cell's marks. Letters' marks share that table, and a letter must come again once its effect is gone.
So an inherited mark is one byte shorter, and only the check for files looks for those. That needs no new column, and a node of 0.4.0 passes over them.
A tester of that (a model) imported a right folder, a wrong one, and the right one again, which exited 0 and changed nothing. A mark that a later `fleet import` inherits is now two bytes shorter, and such a cell is named as a failure.

**Cost.** To go back to an earlier file with `fleet import` now takes another `--key`. Files that `cell import` gave under 0.4.0 left no mark.

**Test.** `TestACellKnowsEachFileThatItHasHad`.
