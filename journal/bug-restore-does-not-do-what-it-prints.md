# L13: `cell restore` did not do what it printed

**Found by** two independent testers of the operator's tools (models).

**How it showed.**

1. `--at` with a fraction of a second lost a write that was acknowledged 0.7 s before that time.
2. A used `--key` with a corrected time printed "restored", and did nothing.
3. The command said "nothing was changed". Its first attempt, which a proxy had delayed, then arrived and took away 5 of 5 later writes.

**Cause.** The fraction was cut off, since history has whole seconds. The key was not bound to the time. A request that found nothing to do left no trace of its key.

**Fix.** A fraction is refused, and the error names the two seconds to choose from. The key is [bound to what was asked](restore-plans.md#repeats). A request that finds nothing to do
spends its key in the record of restores, in the same kind of swap that would begin one, so only one attempt decides. `fleet restore --key` does so too, since a retried script had the same fault.

**Options.**

- Rounding up keeps every earlier write, but also bad ones from after the time.
- Beginning an empty restore would record the key. But it would count as an earlier restore of the same writes, and a later command would spare the cell.

**Cost.** A script that passes fractions must choose a second. An idle `cell restore` makes one write to the store. The latest 500 such keys are kept.

**Tests.** `TestATimeWithinASecondIsRefused` and `TestAnAttemptAtARestoreThatHasFoundNothingToDoChangesNothingLater`, in `test/e2e`.

**A second tester** found that the first fix left out a command that joined a restore, or found its work done by one. Its retry restored again after an undo. Such a key now stands for that
restore (`TestAKeyedRestoreThatFindsItsWorkDoneChangesNothingLater`).

A third showed that 500 idle restores of single cells pushed out a job's key. The two kinds are now counted apart (`TestTheKeysOfSingleCellsPushOutNoneOfAFleets`).
