# A rehearsal fills every host evenly

## The problem

[With loans](where-the-time-goes-with-loans.md), the rehearsal took 4.2 to 5.1 s of a full-size rollout of 17.4 to 18.7. [Replaying the past](rehearsing-the-past.md) was meant to end it in under 3.

That run's samples of each process, ten a second, say what it waited for. This is the second rollout. Each digit is how busy a host was for 0.1 s, in tenths.

| host | successors | their processor time, s | from the first node's start |
| --- | --- | --- | --- |
| 5 | 4 | 6.9 | `778885446887546875458733898326672287623321` |
| 10 | 1 | 2.3 | `752477524458942575211222333254332222222111` |
| 0 | 4 | 1.5 | `7578883443556346533455344556455544467343323` |
| 4 | 0 | 0 | `454433344556645456555543566553555435543354` |

1. **The trials fell on 12 hosts of 20.** The first successors were those of the busiest nodes, so a host had none to five. And holders were dealt out once most successors were up, so those of a host that was a little late, like host 0, stood nearly unused.
   Hosts with one successor in use were done after 1.8 to 3.4 s, and those with four after 3.3 to 5.1.
2. **Those hosts worked in bursts.** An idle reading let all holders try all that they had. The next reading was busy, and stopped them all. So a host was about 90% busy for one pulse, and 30% for one or two.
3. **The comparison was probably not last.** Its sealed processes used 12 to 15 core-seconds in all, and their last bursts of work were within 2.5 s. Their samples have gaps, so its end is not known well.

## The limit

Successors used 52 to 64 core-seconds, with their starts. Holders used 52 to 96 above their usual cost, with their part of the comparison. That is 105 to 160, or 1.0 to 1.4 ms for each of the 112,000 trials that a model expects.
The hosts have 160 cores, of which users took 39 to 50. So the work fits in 1.0 to 1.3 s if nothing is left idle, and in 1.4 to 1.8 s if a fifth is.
Starts fill the hosts for the first 0.6 to 0.8 s. The sampling itself needs 1.25 s.

## What is built

| part | rule | gain by itself |
| --- | --- | --- |
| The first successors | Each host's busiest node has one before any host has two. The busiest of all is still the canary. | With the next row, the fullest host has the trials of 9 holders in place of about 20. |
| The wait for them | A holder waits up to 1 s for a successor that is starting on its own host, unless that is over 85% busy. | |
| Batches | Quick trials beyond the budget go eight in a call. Each result is still sent before the next trial begins. | 0.32 to 0.34 ms of processor time for a trial, against 0.49 to 0.66 (`BenchmarkTrialsInACall`, three runs, both nodes) |
| Spare time | Those trials begin on a host under 60% busy. At each pulse a holder claims its part of what is free below 80%. It stops while a host is busy or its requests queue. | the table below |
| The last holders | Once at most 12 have yet to end their rehearsal or comparison, they are asked without waiting for a poll. | up to one poll, which is 270 ms at full size |

The budget, the first samples of each route, status and shape, and the rule for a busy host are as they were. So is a fleet without a past, and a holder whose trials mostly take over 5 ms.

`TestSpareTimeTriesAsMuchAndKeepsItsHostLessBusy` runs the real pacing and clock on a simulated host of 8 cores, whose 9 holders have 5,580 samples. These are means of 20 seeds. The unpaced rule has the same cost of a trial, though it has no batches.

| users take | a trial, ms | unpaced: trials; s; s over 85% busy | paced |
| --- | --- | --- | --- |
| 28% | 0.5 | 5,580; 1.69; 0.17 | 5,580; 1.60; 0 |
| 28% | 1 | 5,549; 2.34; 0.59 | 5,580; 2.22; 0 |
| 28% | 2 | 4,307; 2.80; 1.12 | 4,898; 3.19; 0.68 |
| 45% | 1 | 3,488; 2.39; 0.32 | 4,715; 2.61; 0 |
| 55% | 1 | 762; 1.56; 0 | 2,955; 2.49; 0 |
| 70% | 1 | none | none |

**We guessed that an even load would be much faster. It is not.** It tries more, and keeps hosts from being busy. The time comes from the spreading and the batches.
A host that users keep 50 to 60% busy now goes beyond the budget too, and is up to 80% busy for those seconds.

A rollout's trace now says how many requests were rehearsed, and for how long each of the three gates was closed.

## Options

| option | verdict |
| --- | --- |
| Fill hosts to 75%, and claim half of the room at each pulse. | In the model it was no faster than bursts, and slower at 45% (4.4 s against 3.8). |
| Pace slow trials too. | With trials of 10 ms it tried 10 to 25% fewer, since one claim overshoots and the next reading stops it. They keep the old rule. |
| Begin only on an idle reading. | Not built. Holders' pulses are not in step, so the first would keep the last from ever seeing one. |
| End the trials beyond the budget after 2.5 s, or once nine holders in ten have finished. | Not built. Either tries less than before in some fleet. |
| Only spread, and batch. | It has most of the gain in time, but brings the bursts to all hosts, where they would starve the comparison's sets. |
| Give each of 16 sets a quarter of the time for probes and weighing, which is up to 450 ms each. | Not built. Every set would get to the same first routes, so fewer would be covered than by four. |

## On real processes

These ran on a machine whose load was 180 to 440 on 32 cores. So each host's reading was fixed at 30% in a copy of the source, or all of this would have been off. They give counts, and no times.

| run | before | after |
| --- | --- | --- |
| Requests rehearsed, with 20 nodes on 5 hosts at 1,500 a second. Before has only the pacing and batches turned off. | 4,290, 4,388 | 4,666, 4,710 |
| Six bad releases of `develop` and a harmless one, once each, with 10 nodes on 5 hosts | 4 stopped by the rehearsal, 2 held, 1 passed | the same for each |

## At full size

**The rehearsal was no shorter.** 0fc997af ran on other machines than 73412d91, and those were robbed more. Quiet hosts are those that lost at most 10% of their time to other tenants.

| three rollouts each | 73412d91 | 0fc997af |
| --- | --- | --- |
| the rehearsal, s | 5.13, 4.25, 4.71 | 4.48, 4.97, 6.08 |
| the comparison's end, s | not traced | 3.0, 3.0, 3.7 |
| requests rehearsed | not traced | 99,979, 95,702, 92,181 |
| the worst host lost, % | 9, 10, 35 | 36, 44, 42 |
| quiet hosts | 20, 20, 17 | 14, 10, 12 |
| the last work of a successor on one of those, s | 5.1, 4.0, 4.4 | 3.3, 2.8, 6.0 |
| a quiet host's time over 85% busy, after the starts, s | 0.32, 0.30, 0.26 | 0.04, 0, 0 |
| p99.9 in the rehearsal (just before), ms | 151 (135), 160 (96), 145 (120) | 118 (98), 136 (136), 163 (266) |

Every host had two or three successors, and the bursts have gone. Quiet hosts finished 1 to 2 s sooner in two runs. In the third their load fell as early, but five had a little work after 5 s, which we have not explained.
That is why the change stays. No run shows that it shortens a rollout, or that as many requests are tried at this size.

**The wait has moved to the robbed hosts.** After 3.5 s the status named 1, 27 and 15 holders, and a second later none, 4 and 1. It does not say where they were. But stolen time counts as taken, so two or three hosts were at or near busy
throughout, and a busy host's holders are not hurried. They take up to 5 s for some nine cells each. And a host that is robbed of a fifth has little spare time, so its successors worked until 3.3 to 4.4 s.

The next thing to try is to hurry a busy holder's clock too, and to end its sampling once it has spent its budget, which is 34 trials. That was not built, since no run was left to judge it by.
It could gain 1.5 to 2.4 s at most, and the comparison would then be last.

## `strict-postcode`

Time would not buy [that release](fewer-trials.md) more samples. Its corpus runs on a small fleet, which saves none. And its route is rare: about one visit in forty adds an address,
so four to six samples are probably most of what a fleet had served in its first seconds. With 10 nodes at 400 requests a second, the two runs above compared 10 and 8, and held it.
