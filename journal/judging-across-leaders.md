# What a new leader must not forget

## Problem

The leader changed in a release's last minute of judging. The release failed every write, and ended as `Completed` and `Healthy`.
There were three causes, and mending only the first would have left the result the same.

1. After the last step the old release's nodes are gone, and a leader that had never heard from them judged nothing.
2. Without the old release alongside, a fault on one route must last 24 s (`mustLast` at the weight `alone`). A leader that
   takes over with 7 s of the minute left cannot reach a verdict, whatever it knows.
3. Health looked only for five failures in a row on one node. One good read between the writes reset that.

## Going on with the trial

| option | result |
| --- | --- |
| Judge with no baseline | Condemns a release for what its predecessor failed too. It is the mutant that `77-next-leader-keeps-the-baseline.txt` finds out. At first it was the fallback when a controller of protocol 3 had finished the rollout, so an upgrade could condemn a release and roll it back (`59-no-verdict-without-a-baseline.txt`). Now that release's last minute is not judged, as under protocol 3, and health still shows its errors. |
| Save the whole trial as it goes | Not built. It changes four times a second, and each save would compete with a step for the record. |
| Have nodes hand the baseline on with their cells | Not built. A crash loses it, and it needs the app to be rebuilt. |
| **Save the old release's counts once, and start the minute again** | Chosen. The new release's counts need no saving, since its nodes count from their start. |

The baseline goes into the record with the claim that takes the old release's last cells, and again with the rollout's end. Both are
swaps that happen anyway, and no transcript's times moved. A save of its own after the last step would have delayed the end by one swap. One more
swap removes it when the minute is over, and its presence tells a leader that no one has finished judging, however long there was none.
With the baseline but the old deadline, `76-next-leader-goes-on-judging.txt` gets no verdict.

## All that a leader keeps in memory

| state | if it is forgotten | now |
| --- | --- | --- |
| The old release's counts, migrations and want of memory | no verdict, or a false one | saved |
| How long a fault has lasted | no verdict, if the minute ends first | the minute starts again |
| Crashes within `thresholds.crashes` | each leader puts up with as many again | saved |
| Who started a node | its crash never counted, for the leader's whole term, in case the last leader had fenced it | it counts after 10 s |
| The SQL that releases ran | a sound rollback is refused | saved: see [the rules of a rollback](rollback-rules.md) |
| A watch, a rest for evidence, a check's answer | starts again, or is asked again | time only |
| Rehearsals' findings, and suspended cells | holders keep them | nothing lost |
| Drains, pauses, promotions, verdicts, passed stops, the fleet's size | in the store | nothing lost |
| A node that was given up | its symptom shows again, and a fence is in the store | time only |
| A dry run, or a rollback's trial | its client asks the next leader, which starts again | time only |
| The autoscaler's averages and its wait before a shrink | it keeps the saved size, and waits a whole `shrinkAfter` | time only |
| The rate at which nodes last queued | the fleet may shrink once too far, and grows again after 4 s of queueing | left: that memory lapses by design too |
| Shunned hosts, and backoffs | one more failed start | time only |
| Recent failures, for health | `Healthy` until five more requests have failed | time only |

The rows that say "time only" or "nothing lost" are from reading. The first four have transcripts 76 to 78, which failed before.

The first version saved the count of crashes whenever it rose. With the default threshold of 0 that was a swap just ahead of the
verdict's, and two transcripts showed the verdict 10 to 20 ms later. Only crashes that are put up with are saved now.

## Health

Nodes counted timers and mail among their requests, so one cell with failing timers and letters made a quiet fleet `Degraded`, or `Down`.
They now count what users waited for apart. A node of protocol 3 does not, and is read as before.

A fleet is `Degraded` once five, and over 1%, of its recent requests have failed. `errorRate` is 5% by default, which would pass a fleet
whose writes are 3% of its traffic and all fail. A plain window of 10 to 20 s was tried first, and failed `09-health.txt`: a fleet
that had failed for a quarter of a second was not `Healthy` a second later. A fixed short window would flap when writes are rare. So failures are
forgotten once requests have succeeded for as long as the failures lasted, between 0.5 and 10 s.

A verdict makes a fleet `Degraded` only if the release holds cells. One that a rehearsal stopped has harmed nobody.
