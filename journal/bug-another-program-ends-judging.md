# R7: Another program's deploy ended the judging of a bad one

**Found by** an independent tester of the earlier fixes (a model).

**How it showed.** A bad program was deployed with `--rollback-on-failure`. In its last minute another was deployed, failed at its canary and was rolled back. Then every write failed, and the bad one stayed.

**Cause.** A [probation](bug-two-settings-hide-a-program.md) began only if the next release had the same program.

**Fix.** Any release that cuts the last minute short begins one, except a rollback past the program. The incumbent is judged while the other program rolls out. A verdict on it does not hold that
rollout, which may be the cure, but a rollback skips it. Once the other program has every cell the probation is suspended, until some release has served its minute. A rollback to the program takes it
up, with its `--rollback-on-failure`. A verdict that reaches back over several releases falls only on those of its own program.

| option | verdict |
| --- | --- |
| Compare the other program with the older baseline too. | Cells that the bad one has damaged would condemn its fix. |
| Judge the first only after a rollback. | By then its victims have come to their nodes failing, and are excused. And a program that had served for hours beside a canary would be on trial again. |

**Cost.** The record keeps up to four older baselines while programs follow each other within a minute. A rollback within that minute that fails on what the later program wrote counts against its target too,
and `--rollback-on-failure` then goes back one more. Of more than four programs that each replace the last within its minute, the earliest is not taken up again.

**Still open**, as a tester of this fix (a model) showed. That cost is N41: an operator's rollback to a sound release was carried on to the one before, where it stayed after the restore. It is new with this fix, which was kept, since
the old fault left a bad program on every cell and this one leaves a proven one. And a second program that shares the first one's fault passes, since it is compared only with the first (R7). Neither mend was attempted.

**Tests:** transcripts 103 and 104.
