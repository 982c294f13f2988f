# N41: A rollback to a sound program was carried on to the one before

**Found by** an independent tester of the earlier fixes (a model).

**How it showed.** A sound program had `--rollback-on-failure`. In its last minute another was deployed, and wrote rows that older programs cannot read. The operator rolled back. Four seconds
later the fleet went back once more by itself, to a program that failed on the same rows, and it stayed there after the restore.

**Cause.** A rollback to a program that is [still on trial](bug-another-program-ends-judging.md) takes up its `--rollback-on-failure`, and that acted on any verdict.

**Fix.** After another program, it acts only if the fault shows on cells that the other never had. So the verdict must be against the release before the program, and either
the program had looked bad before the rollback, or some nodes kept their cells and do no better than the rest. Any other verdict is saved as `Unclear`. It stands, says why nothing was rolled back, and names the ways out.

| option | verdict |
| --- | --- |
| Never pass the option on. | A bad program stays on every cell once its successor has failed at a canary, which was R7. |
| Pass it on only if the controller ordered the rollback. | The successor's rows fail that rollback just the same. |

**Cost.** If the other program has had every cell, nothing tells its rows from a fault of the first. A first program that is bad then stays until an operator rolls back again. So it does if its nodes crash.
Transcript 104 expected that rollback to come by itself, and now expects the verdict and orders it.

**Test:** transcript 120, which failed before.
