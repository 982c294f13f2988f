# Restores that overlapped went wrong on an app of 0.3.0

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** With upgraded roles and an app of 0.3.0, a second restore took a cell twice, left one harmed, or doubled a letter, and exited 0.

**Cause.** Those nodes do not say which restores a cell has had, and need fields that controllers no longer send. The refusal covered only one way in which restores can overlap.

**Fix.** On such an app, any restore that may go back over an earlier one, or on from it, is refused. A first restore and its undo still work. Speaking the old protocol again was rejected, since it would keep two sets of rules.

**Cost.** To finish a cancelled restore, the app must be upgraded first.

**Test.** `TestNodesThatCannotTellRestoresApartGetNoneThatOverlap`.
