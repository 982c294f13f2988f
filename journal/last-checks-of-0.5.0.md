# The last checks of 0.5.0

All ran on one machine of 32 cores, beside other work.

| check | build | result |
| --- | --- | --- |
| An independent tester of the storage core (a model) recorded requests under kills, pauses and cuts, with a checker of its own | 50f3da7e | 16 runs, 696 faults and 791,000 requests showed no broken promise. Its checker found 7 of 7 planted errors. One rule, about times before a fleet existed, was a little looser than the promise. |
| Every mutant | c08a7837 | [Three survived](bug-mutants-survived.md), and have new tests. |
| The testers' scripts for the bugs of 0.4.0 | 9a278e7c | 148 of 151 passed. One shows SERVE4. One fails in its set-up, since the old leader now refuses the new command. One failed in its set-up, and passed in a second run. |
| Their scripts for earlier bugs | 9a278e7c | All 179 passed. |
| The three failures of scale and three tests of overload, with `-long` | 9a278e7c | All passed. |
| Random faults on the notes app, on mixed work and beside purges, with `-long`, for 10 minutes each at seed 7 | 9a278e7c | All three passed. |
| The scripts of the known issues | c08a7837 | 16 of 19 showed their bugs. Those of SERVE1 and K4.3 did not. That of SERVE5 could not mount its loop device. |

Two small changes to the product came after 9a278e7c, and one that [keeps a long upload's key](bug-slow-repeat-outlasts-its-key.md).

## Tests that failed on a starved machine

With a load of about 250 on 32 cores, three tests of 5,803 failed. None was changed.

| test | what it met |
| --- | --- |
| `TestAnAdmitThatAlwaysNeedsTheNetworkVoidsOnlyItself` | It had done 10 of 12 repeats when its 30 s were up. |
| `TestALargeFileThatIsImportedDuringAHandoffIsTriedByItsTaker` | Its import runs within a handoff's last look, which waits 2 s. It probably took longer. The test then passed 90 times at a load of over 100. |
| `TestMixedWorkNoticesNoRollout` | A node refused requests that had waited too long for the processor. |

## What each round of fixes cost

Testers tried nearly every fix, and found regressions in those of memos (three rounds), the comparison (two), a canary's verdict, imports, keys and the leases of 0.2.0. Most were mended.
Where one was not, the fix stayed only if the old bug was worse, and the new one is among [the known issues](../README.md#known-issues). An import's wait for a node that is cut off is [recorded as a cost](bug-import-ahead-of-release-is-unchecked.md).
The last testers still found new bugs, so more remain.

## Two new tests that failed by chance

`TestAMemoDoesNotKeepAForgottenSourceInMemory` assumed that its second request would reach the same guest, but on a busy machine that goes to a spare one. Now each guest loads its own memos. It still fails without its fix.
SERVE43's test could end while the gate's watcher still slept, which its fake clock takes for a deadlock. It now waits for that.

## The record after the last change

An independent tester (a model) recorded 298,028 requests to f25cdf46, through 200 faults, in six runs. No data was lost, doubled or stale. Its checkers found 45 of 45 planted errors, and its rules of the gate could judge only 49 of 255 steps.
One run failed. After a partition and a purge, a first request got its failure's status without the app's body, where the manual says 504. That is open (REST16), and was not repeated. The likely place, `internal/node/reply/stub.go`, is as in 0.4.0.
