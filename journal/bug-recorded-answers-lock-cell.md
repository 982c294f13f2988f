# B14: Recorded answers filled a cell

**Found by** an independent tester (a model).

**How it showed.** After 100 keyed requests that were answered 409 with 1 MiB, a cell of one row was past its limit, and writes got 507.

**Cause.** The size was checked before the answer was recorded, and only successes were bounded.

**Fix.** Long answers are kept only in spare room, and give way to a write. The options are in [answers-give-way.md](answers-give-way.md).

**Cost and limits.** In a cell that is short of room, a repeat may get the first status without its body.

**Test.** `TestRecordedAnswersNeitherOverfillNorLockACell` in `internal/node/answers`.
