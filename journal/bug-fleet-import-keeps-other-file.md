# `fleet import --replace` kept another file, and exited 0

**Found by** an independent tester of recent fixes (a model).

**How it showed.** `cell import` gave a cell the right file, and then a wrong one. `fleet import --replace` of the right one said that the cell had had it. 0.4.0 imported it.

**Cause.** [The earlier fix](bug-fleet-import-forgets-files.md) took every `cell import` for a repair of the file before.

**Fix.** Nothing tells a repair from a mistake, so one rule replaces two: a cell that has had the file, and any other since, is left and named. To overwrite it would lose a repaired cell's later writes.

**Cost.** A rerun after a repair exits 1, and names the repaired cell.

**Test.** `TestACellKnowsEachFileThatItHasHad`.
