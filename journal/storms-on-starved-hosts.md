# What a starved host still threw away, and the rest of its allowance

[The allowance for starts](one-allowance-for-starts.md) left [three holes](bug-starved-guests-never-load.md), and did not cover trials, copies or packs.

## Starts were still made again (SERVE81)

Sixteen fleets of one node lost their nodes on two hosts of 0.15 cores. A start needs about a second. The guess had been that a cancelled start leaves the allowance while its process runs. The leader's log showed six causes.

| cause | fix |
| --- | --- |
| One watch without an answer cancelled every order to start. A host counted as short of cores for only 5 s after it had said so, and often fell silent before it had. | A host that is starting repairs is judged by its last answer, for up to 10 s. It is also short if it falls silent under more repairs than it has cores. Its orders stand meanwhile. |
| A start's turn ran by the clock while its host was silent, while it was being launched, and before its guest had been seen. So the allowance was widest when the host was worst. | A turn begins when the process is listed. What a short host has not told counts as a wait. The supervisor looks for a young node's guest at every sample. |
| **The host was named slow for its own starts.** Its own load excuses a host, but a quota of 0.15 counted as two cores. All eleven starts there were then dropped, and made again on the other host. | Supervisors read their quota. A start stays on a short host unless that is to be emptied. |
| A holder that had just come up was silent for a second, got a replacement, answered, and the replacement was ended. That repeated every 3 s. | A replacement stands by while its holder's host is short. |
| A guest whose load held its thread counted as stalled, so its node started another beside it. | A guest that is loading is not stalled, and only the 20 s for a load end it. That also mends SERVE83. |
| Eight starts of 10 s on half a core pass ten times `readyTimeout`, and were all given up. This one was found by reasoning, and shown in the simulation. | That bound is multiplied by the most starts that have lacked a core at once. At first every start counted, so a brief one doubled the time to a verdict. |

| build, one run each on a busy machine | outcome | starts |
| --- | --- | --- |
| before | 4 of 16 fleets were down after 152 s | 69 |
| without the third and fourth fixes, and with a turn that began at the order | 12 of 16 fleets were down after 151 s | 67 |
| all | all were back within 101 s | 23 |

Seven starts were still wasted, six of them as not needed. The same was not run with TypeScript.
The 45 fleets on three hosts of half a core were back within 71 s, after 46 starts, in one run.

Patience with *holders* on a short host was written and taken out. Rollouts make hosts short, so it would have slowed the failover of a host that dies in one. For the same reason only repairs earn a silent host its 10 s.
The cost that is left: if a host really dies under a crowd of repairs, those begin again elsewhere after 10 s, and not 1.25 or 5.

## A repair behind fleets that spin (SERVE80)

**A repair now waits only for starts that began since it was needed,** or a second before. The nodes of one fault take turns, and a later fault does not queue behind them. A turn is 2 s of a start's own time, where it was 5.
In the simulation, beside twelve fleets that spin on one core, a repair took 47.5 s, and now takes under 0.5.

| other option | why not |
| --- | --- |
| A fleet's first repair never waits | That is 0.5.0's rule for fleets of one node. All 45 of a storm start together, none is back before the last, and the supervisor starves. |
| One place that is kept free | The next fleet that spins takes it. |
| A turn that frees two places when it runs out | Sound starts of 3 s would all run together. |
| A turn of half a second | Supervisors sample that often, so a start could lose its turn before any wait was told. |

None of these was built. Until a start has run, one that spins cannot be told from one that is costly. So a repair whose node was lost *together* with more such fleets than the host admits still waits for their turns.

## Trials, copies and packs

A host is **strained** while it is short of cores for its starts, or its requests queue: it is 85% busy, and a tenth of them wait over 100 ms. Either alone would not do, since a busy host may serve well, and a slow store makes an idle one's users wait.

| work | on a strained host |
| --- | --- |
| repairs and rollbacks | as before: a queue of requests does not hold them up |
| other starts | one a core, in place of four |
| sealed processes | one fleet's, and none begins while a repair has its turn. A fleet that is turned away waits as for a full host, with its time stopped. |
| warm copies | an eighth of their pace |
| compactions | while requests queue, they begin in one second of ten, unless their range is bloated |

Checkpoints are not held, since logs must be trimmed. Nor are a successor's copies, which already take only [the time that requests leave](../internal/engine/governor/leftover.go). On a host that is not strained nothing has changed.
Unit tests show these rules. **What they gain users is not measured.**

In one run by an independent tester (a model), three fleets deployed at once on a host of 0.6 cores whose requests queued. They were compared in turn, at least two of them in a second try, and all were done in 75 s. No request failed.

A second try of a comparison ran at a node's priority (STORM7). We ran every try at the low one, and took that back. Beside the rule that [a shape without time holds the release](rules-for-the-comparison.md), it made sound releases wait.
In a full run of the suite on a contended machine, each rollout of `TestEveryFaultOnMixedWork` took 34 to 102 s, and one waited for a person after 85 s. A TypeScript rollout missed its two minutes, probably for the same reason.
With the priority back, the first two took 18 and 32 s, but that machine was quieter too. With shapes excused after the first try as well they took 19 and 28 s, so that rule stays.
The allowance still admits one fleet's trials at a time on a host that is short of cores. The 200 fleets were not run again, and STORM7 stayed open until [later tries got a share of the cores](fewer-trials.md).

## Quotas (SERVE84)

The autoscaler and the judge of slow hosts now go by a host's control groups, and no longer by Go's count of cores, which is never under two. A supervisor of 0.5.0 tells no quota.

## A recovery across a change of leader (SERVE1)

A node that holds nothing and reports an abandoned order now excuses its host, as a recovery under way does. With the leader killed 8 s into the script's recovery, no host was emptied in three runs.
But none was in the one run without the change either, so the issue stays open.

## Failovers

In the simulation's virtual time, until no lease names a lost node. Each figure is the same before and after.

| lost | 12 nodes on 4 hosts | 30 on 3 |
| --- | --- | --- |
| a killed node | 0.23 s | 0.23 s |
| a host | 2.16 s | 2.16 s |
| a second host, a second after the first | 2.00 s | 9.01 s |

## The other waits

Each timeout, retry and fall-back of the controller's hosts, orders and repairs, and of the supervisor, was read for the same loop.

| wait | verdict |
| --- | --- |
| Orders, copies, looks and restores | Their patience doubles, so slow work ends. |
| Watches, reports, roll calls and pulses | One is under way at a time, and a failure backs off. |
| A program's download | It is shared by all who ask, goes on when they leave, and is given up only if nothing comes. |
| Warm copies | They back off up to 30 minutes. |
| A recovery that needs over 15 s | It [moves to another host](bug-recovery-sticks-to-one-host.md) and begins again, with twice the patience. On links of 16 Mbit/s, with a change of leader, 90 MB took 86 s and five orders, where the bytes need 45. Since then, one that [reports progress](bug-recovery-sticks-to-one-host.md#a-recovery-that-got-on-was-begun-again) keeps its order. |
| A rollback's trial, and the 10 s for `node --version` | Timed by the clock. The first fails once and is not repeated. The second would need a host with next to no processor. Left. |
| A replacement that is 1.5 s late, while the lost node has peers | The peers take the cells, and the start is thrown away. That costs one start, and serves users sooner. Left. |
