# U3: In the long audit, an undo beside backups took minutes

**Found by** the audit's long form (`-length 3m`, seeds 9201 and 9202).

**How it showed.** One plot restores 16 cells and undoes that three times, under a budget that is meant to make each take 2 s. With seed 9201 they took 4, 29, 26 and 110 s, and in earlier runs the audit gave up.

**Cause.** It was the test's. The backups had no part. A build that logged each cell showed all the time in the wait for the byte budget, and the restore kept to that exactly:

| restore | size of a cell | time |
| --- | --- | --- |
| first | 0.13 MB | 3 s |
| second | 0.24 MB | 7 s |
| third | 0.4 to 0.6 MB | 8 s |
| fourth | 0.7 to 1.0 MB | 16 s |

The budget was worked out once, for cells of 0.1 MB. But the cells go on paying each other while a restore lasts, and the next undo must read all that. So each restore makes the next one longer, and a fault that
stretches one stretches all that follow.

**Fix.** Before each of those undos, the plot sets the budget from the cells' present sizes. Its checks, patience, workload and faults are as they were.

**The first undo was missed.** It kept the first budget, and the short form has it too. In one full run its backup, which must wait for it, was still waiting or reading again after the 120 s that a command gets. That run's plots were four times slower than usual.
Its logs did not show the undo's length, so the cause is inferred. Beside other work here, the restore and its undo took 4 and 15 s, and 4 and 22 s, where each is meant to take 2. That undo now gets its budget in the same way.
A tester (a model) who did not write that change found it as strict: no check or patience differs, and in one run's two rounds the undo took 2.4 and 1.9 s, with its backup under way from start to end.

**Wrong guesses.** That backups took the restore's turns, and that cancelled reads left a debt in the budget.

**Test.** `go test ./test/audit -run 'TestRestores$' -length 3m -seed 9201`.
