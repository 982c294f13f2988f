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

**Cost.** The record keeps up to four older baselines while programs follow each other within a minute. A rollback within that minute that fails on what the later program wrote counts against its target too.
Of more than four programs that each replace the last within its minute, the earliest is not taken up again.

A tester of this fix (a model) found two more faults: [a rollback went one release further](bug-rollback-goes-one-further.md), and [the heir of a bad program passed](bug-heir-of-a-bad-program-passes.md).

**An outage can condemn the program that is being replaced.** That is so only within its last minute, in which the same outage would condemn it with no successor. A canary that
fails too cannot excuse it, since that is just what a shared fault looks like.

**Tests:** transcripts 103 and 104.
