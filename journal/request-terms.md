# A request ends by its range's age

**The problem (K2.2).** A cell forgets a request's id after 45 s of its range's age. A gateway ended its retries by its own clocks, and by two nodes' wall clocks.
If the first stood still and the others disagreed, a late retry ran again. [Two patches](bug-frozen-gateway-repeats-write.md) had each added a clock, and the second was undone.

**The rule.** Before an attempt that may run, a gateway fixes the age at which the request ends: its **term**. No attempt runs at or after that age, and a record is kept until 10 s after it.

**Why that is enough.** A record is dropped only by a saved commit, at an age over the term plus 10 s. A crash takes the age back to the last that was logged, which is less than 10 s before any saved commit.
So once a record is gone, the age is past the term for good. No clock of any machine is in that argument, and the gateway's estimate is not either.

## Where the estimate comes from

| option | verdict |
| --- | --- |
| Every answer tells the age, as the first design had it. | It costs a write to a shared table for each answer, and an estimate seldom needs it. |
| Only a refusal tells it. | Chosen. A node turns away a request whose term is over 5 s off, before the app sees it, and the gateway dates it again. |
| The first attempt runs undated, and learns the age from its answer. | That answer is just what gets lost. |
| A lease's age | It is as old as the lease's last change. |

With 5 s of tolerance, 30 s of retries and 10 s of setback, a first attempt's record lasts the 45 s that it always did. So purges and sweeps keep their times.

**Cost.** About 9 bytes in each request, and one more hop between gateway and node for a gateway's first request to a range. There is another after a failover, in which the age falls behind. A long body crosses twice then.
Reads are dated too, since any request may write. In return, hosts whose clocks differ by over half a minute no longer turn a crash's retries into 504.

## What was not obvious

- A request that only asks for the age can be lost with its node. Taken for unknown, it could never be dated, and a gateway's first request to a dead node would get 504. It cannot have run, so it counts as not sent.
- A retry cannot be dated again, and a failover leaves its term too far ahead. So a retry may be 2 minutes off, and its record then lasts longer.
- The check at the door is not the safeguard, since an attempt can wait behind others. The transaction checks again.
- The first design would delete the wall clocks. But a node of 0.5.0 tells no age and checks no term, and it is the app's own program, which may run for long.
  So a request that has met one keeps the old check, with its old assumption. The only stricter choice is never to retry there, which would fail requests in every crash.
- Mail is not dated. Its letters are numbered, and each node would pay the hop for each range that it writes to.

**Tests.** `TestALateRetryDoesNotRun` has K2.2's case, and each mix of versions. `TestAFrozenGatewaysRetryRunsNothingTwice` retries on real engines after 13 pauses, in place, after a rollout and after a crash.
Also `TestARecordOutlastsItsTerm`, `TestAnAttemptThatWaitsPastItsTermDoesNotRun` and `TestARequestThatMayHaveRunIsNotDatedAgain`. No machine was really frozen.

## A second reader

An independent tester (a model) checked the argument, and tried these.

- **A crash just after a preview wakes** gave 504 where a retry was due. An age stands still while its range sleeps, so the gateway's estimate was an hour ahead. That attempt was lost, and the retry was refused for its term.
  An estimate now outlasts a change of holder only if a node has agreed with it in the last minute. To shorten a retry's term would have done too, but the lost attempt keeps the longer one, so the argument would need a clock again.
  The test, with scripted nodes, is `TestARequestSurvivesACrashJustAfterItsRangeHasSlept`.
- **A burst of questions.** A handoff carries the age, so a rollout costs none for a range in use (`TestARolloutCostsNoQuestionForTheAgeOfARangeInUse`). A range that was idle, has split or has failed over costs one exchange of each gateway, which reaches neither the app nor the store.
  That was counted on one range, and not timed on thousands.
- **Real processes.** 16,798 writes and repeats went through gateways of both versions, while nodes were killed and paused: on a program of 0.5.0, across a rollout, a rollback, a restore, and a backup's restore into a new fleet.
  7,612 more met four kills of a node that had just been told to split a range. All got 200, and none was saved twice.
- **The mutant** "no attempt after its term" guards another rule than the one that it replaced, whose code went with protocol 5. What now stands for that rule had no mutant, nor had the rule that a term stays. Both have one.
