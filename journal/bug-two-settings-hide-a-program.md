# R7: Two changes of settings hid a bad program, and a rollback could undo only the setting

**Found by** an independent tester of the earlier fixes (a model).

**How it showed.** A bad program (release 2) was followed by a harmless setting that reached every cell (3), and by another (4). Every write then failed, with no verdict.
And if the fault first showed on a setting's canary, the rollback brought back release 2, which was never judged again.

**Cause.** The probation compared two fixed releases with the one before the program: its first, and the newest. By then the first had no nodes. The newest counted only if the first had
looked bad, and release 3, which served nearly every request, was compared with nothing. Any rollback ended the probation.

**Fix.** One rule. The newest release is compared with the *incumbent*, the latest that has reached every cell, which shows what its settings do. The incumbent is compared with the release before
the program, which shows what that does. The probation lasts until an incumbent has had a minute with no verdict. A rollback to one of the program's releases continues it, and keeps
`--rollback-on-failure`. A verdict also falls on the earlier releases that the judged one only repeats, so that the next rollback gets past them. There is one trial fewer than before.

**Options that were dropped.**

- One trial fed by all of the program's nodes. A crash on a bad setting's canary would condemn a good program.
- A trial for each release. A canary's few cells are no fair sample once [cells that came with a fault](bug-chronic-cells-stop-a-mending-setting.md) count.
- Blaming the program for every fault that shows after a setting has reached all cells. Unsetting a bad setting would then take `--force`. Only `--rollback-on-failure` does this, since nobody is there to try both.

**Cost.** Each change that finishes within the probation starts the minute again. If a setting is judged bad, the older baseline is kept until it is undone, however late that is.
Without `--rollback-on-failure`, a program whose fault first shows under a setting takes two rollbacks: the first undoes the setting, and is then judged bad with the program.

A tester of this fix (a model) found that a restore, which lifts the verdict on a rollback, also ended the probation. It now starts the minute again (the end of transcript 101).
A deploy of *another* program has [an entry of its own](bug-another-program-ends-judging.md).

**Tests:** transcripts 100 and 101, which failed before, and 102 for the probation's end. `TestAVerdictFallsOnTheReleasesThatItsOwnRepeats`.
