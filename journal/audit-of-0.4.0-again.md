# The audit's third pass

[The second pass](audit-of-0.4.0.md#a-second-pass-which-failed) failed 11 of 40 runs on a machine that kept standing still, and its records are gone. So another independent tester (a model) ran the audit again.
It had written none of Sluice, and then wrote the fix for the second finding below. The machine's 32 cores had a load of 40 to 190, so no time here is a figure.

**No run lost an acknowledged write, applied one twice, gave a cell two writers, or answered a stale read.** But runs failed on three bugs. [Two of the mends](#two-mends-after-the-pass) came after the pass.

1. After a pause of the whole machine, commits were dated before the pause, so a read of the past could have later writes. There was a usual way to that, and a rarer one.
2. A controller that started on a full disk exited. This is mended.
3. A sound release waited for a person after every host had crashed during its comparison.

[The first pass's list of promises](audit-of-0.4.0.md#the-promises-and-their-checks) still holds. This pass has only the checks that are in the repository: [the audit](../test/audit/README.md#the-promises), and
[the fault suite](../test/faults/README.md) for questions, the feed, `fleet query`, `fleet import`, `restore --where` and reads on snapshots. The fault suite's checkers are the project's own.

## The second pass's failures

The guess had been that only the checker was wrong, since it kept its record by the monotonic clock. 41d8ab35 moved it to the wall clock, untried under a pause.
To a program, such a pause is a step of the wall clock alone. So Go's `time.Now` was edited with `-overlay`, for the test and every process, to add `30 * (mono / 90e9)` seconds. Each row is one run, with 2 minutes of faults.

| steps | Sluice | checker | test | rules broken |
| --- | --- | --- | --- | --- |
| 30 s every 90 s | 965eb886 | old | `Promises` | `closed-clean` 1,327, `remembered` 34, `rewound` 20, `linearizable` 11 |
| | | old | `CutsAndOldDisks` | `closed-clean` 1,559, `remembered` 127, `linearizable` 8 |
| | | new | `Promises` | none |
| | | new | `Restores` | none |
| | | new | `CutsAndOldDisks` | **`remembered` 12** |
| | 4930f6ed | new | the same, with its seed | none |
| 10 s every 15 s | 965eb886 | new | `CutsAndOldDisks` | **`remembered` 50** |
| | 4930f6ed | new | the same, with its seed | none |
| | | new | `Promises` | none |
| | e178d553 | new | `CutsAndOldDisks`, with a new seed | **`remembered` 11** |
| | 99538b57, with the trial below | new | the same, with its seed | **`remembered` 1**, a refusal |

So the old checker does raise the alarms that the second pass saw, but **the guess was only half right**. For a second after one step, two nodes dated their commits by the time before it.
A query or an export with `--at` then had up to 44 entries from up to 30 s later. A restore goes by the same dates.
That fits [the bug that 99461cbf mends](one-clock.md#timers-that-ran-early), which its author had found by reading: a node believed an order that the leader had made before it knew of the pause.

The tester took three clean runs for proof of that fix, too early. On e178d553, a step came while **the leader was cut from the store**. It could not learn of the pause, and went on telling the old time.
After 2 s all four nodes took that for a denial, and misdated their commits for 0.6 s, until another controller led.

A trial had the leader mark its time as unsure from a step of its wall clock until it had twice read the store's, and had nodes take no such word for a denial. A unit test and 60 seeds of the simulation passed.
Its one real run had no wrong past, but no step fell in such a cut.
That run failed in another way: 0.2 s after a step, a query of the present second was refused as `in the future`. By reading, the cluster's clock had yet to catch up, with or without the trial.

This cannot show what the lost records held. The rigs of the seven other failed runs are not in the repository, and were not run again.

## Late retries on a slow store

22a2199e [retries a request for two minutes](holding-requests.md#remembering-ids-for-longer), and had no independent check. `TestLateRetries` is new. It kills every node with writes saved and unanswered, and keeps a gateway from retrying while the cells age.

| a call takes | Sluice | requests | 503 | 504 | writes without a key, answered over 30 s after their effect | the latest | twice or lost |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2 s | 965eb886 | 13,345 | 3 | 67 | 11 | 31 s | 0 |
| 5 s | 965eb886 | 18,758 | 1,056 | 262 | 93 | 93 s | 0 |
| 2 s | 67657e85 | 15,237 | 4 | 104 | 41 | 39 s | 0 |
| 5 s | 67657e85 | 20,824 | 1,095 | 370 | 214 | 91 s | 0 |
| 5 s | 965eb886, with ids kept for only 45 s | 18,903 | 1,153 | 482 | | | **17 twice** |

The last row shows that the test can see the bug. The first row hardly had a late retry, so the runs on 67657e85 have one more round, with a pause of 35 s.
Most failures were of requests with a key, as [the manual](../docs/requests.md#how-long-a-request-is-held) says. No write that got only 503 took effect.

## A controller on a full disk

`TestRandomFaults -long -seed 240086278` failed on 4930f6ed. A controller's disk filled just as it restarted, and it exited because it could not save `witness.json`. All 20,575 requests were answered rightly.
A running controller only warns of that, and tries again each second. A starting one now does the same, once the store has passed the witness's check. Any other error of that file still ends it.
`TestControllersStartOnFullDisks` failed before the change, and passed 20 times of 20 after it.

## A sound release that waits for a person

With that fix, the same seed failed earlier in its run, on e178d553 and on 99538b57. Every host crashed 0.6 s into a rollout. Within 5 s the release was held, since its comparison `did not finish in two tries`, and the test's operator accepts nothing.
So the second try cannot have had its time. No answer was wrong. The cause was not found. One guess is that `awaitsHeir` gives up once any one set of sealed processes has been given up.
The run on 4930f6ed had got past that crash.

## Runs while the last fixes landed

These ran on 965eb886 to 4930f6ed, each with a fresh seed and true clocks. All these passed. The one other was `TestRandomFaults`, above.

| test | runs | requests | faults |
| --- | --- | --- | --- |
| `Promises` | 2 | 395,408 | 247 |
| `Promises`, in TypeScript | 1 | 120,990 | 95 |
| `CutsAndOldDisks`, in Go and in TypeScript | 2 | 450,723 | 171 |
| `LargeWrites`, in Go and in TypeScript | 2 | 49,299 | 109 |
| `WarmCopies` | 1 | 102,969 | 25 |
| `Releases`, `ReleasesThatWaitForAPerson` | 3 | 300,198 | 327 |
| `Restores`, `RestoresAcrossCuts` | 3 | 488,431 | 529 |
| `RandomFaultsOnMixedWork -long`, for 15 minutes | 1 | 278,999 answered | 174 |
| `QuestionsAndTheFeedThroughFaults -long` | 1 | 306,789 writes | 73 |
| `CommandsForAllCellsReachEachOnceThroughFaults`, `ANarrowedRestoreRunsOnRestoreFirstThroughFaults`, both of `ReadsOnSnapshots` | 4 | not counted | not counted |

## After all but the last two fixes

These ran on the code of 64016c45, with true clocks. The table has every run that had ended when this was written. That code lacks the two mends below.

| test | seed | requests | faults | result |
| --- | --- | --- | --- | --- |
| `LargeWrites -length 3m` | 555889584 | 20,620 | 43 | passed |
| `Promises -typescript -length 3m -cells 16` | 446002129 | 94,066 | 59 | passed |
| `Promises -length 3m -cells 16` | 350499898 | 134,854 | 77 | passed |
| `CommandsForAllCellsReachEachOnceThroughFaults` | 615215627 | not counted | not counted | passed |
| `QuestionsAndTheFeedThroughFaults` | 877391274 | not counted | not counted | passed |
| `CutsAndOldDisks -length 2m` | 277093107 | 100,024 | 32 | passed |
| `ANarrowedRestoreRunsOnRestoreFirstThroughFaults` | 226678713 | not counted | not counted | passed |
| `ReleasesThatWaitForAPerson` | 954013005 | 11,032 | 10 | passed |
| `ReadsOnSnapshotsThroughFaults` | 447796663 | not counted | not counted | passed |
| `WarmCopies -length 3m` | 80130745 | 110,307 | 29 | passed |

## Two mends after the pass

**The leader that is unsure.** The trial above was merged. It adds a field to an order. Telling no time at all needs none, but would leave a node that starts meanwhile with its own wall clock, however wrong.

**The crashed hosts.** The guess was one of three causes, and hid something worse. A call to a host that was down counted as a refusal, and three refusals give a set up, which took under a second.
With one set given up, the second try had no time. With all of them given up, nothing was owed, so **a release that differed passed with no sample**. The planner's tests now show both.
A host that does not answer no longer uses up a set's starts: the set moves to one that does, or waits. And a set that hosts refused takes part in the second try.

The seed still failed after that, and a log of each holder's report showed two more causes:

- **A holder's first call to another host's set failed, with no fault at all,** wherever the two did not know that they had the same store. The host asks for a proof of that, and the client gives it and calls again,
  unless the body can be read only once. It took `http.NoBody` for such a body. Until an unfinished comparison held a release, this had only left those holders' samples out.
- Holders that were dead, but not yet given up, counted as having had the second try. What they owed, such as a socket's route, then held the release. One now counts only if it has reported in that try.

With those, on 6335c3b7, the seed passed twice of twice. A further independent tester (a model) ran `Promises`, `Releases`, `CutsAndOldDisks` and `ReleasesThatWaitForAPerson` once each there, with 247,236 requests. All passed.

## A paused leader that stood back

`TestNoReadGoesUnrecordedAndNoRevokedTokenReturns` then failed once, with no leader for 30 s. A leader had been frozen for 11 s, and the other had taken over. The first woke, and gave up its term because no host had answered. The other was killed just then.
The rest is known by reading. Writes that spanned the freeze made the store seem to take 10 s. So the term still seemed steady, the controller stood back for 10 s, and it then gave the dead leader 23 s.
It no longer stands back if it finds its seat taken. That has no test of its own, and the 23 s remain.
