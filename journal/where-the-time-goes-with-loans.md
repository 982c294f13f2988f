# Where a full-size rollout's time goes, with loans

## The question

[Loans](borrowed-tails.md) cut what four real nodes upload in a rollout from 60 MB to 1. Do a full-size rollout and rollback now count? Has the rest of 5 s in [the last table](where-the-time-goes-with-wills.md) gone, and what is next?
One machine cannot say, since its nodes have short tails and a tenth of the traffic. So this takes `quillwell`'s 37 machines.

## Method

It is [that of the first table](where-the-time-goes.md#method), with 73412d91: a seeding, a rollout and a rollback three times, and the reading back. It took 38 core-hours on 10 January 2027.

**These machines were quiet, and the last table's were contended.** Other tenants took a median 0 to 3% of a host's time, and 5 to 31% of the worst host's. So the gain in seconds is not loans' alone. The gain in bytes is.
No request failed, and all 3 million cells read back.

| | 2f2a185f, contended | 73412d91, quiet | limit |
| --- | --- | --- | --- |
| a rollout, s | 25.7, 27.2, 23.9, 22.9 | 18.7, 17.4, 18.4 | 13.1 |
| its p99.9 (just before), ms | 338, 675, 170, 286 | 201 (135), 203 (96), 195 (120) | 250 |
| MB written above the steady rate | 2,789, 2,474, 2,214 | 252, 274, 300 | |
| the leader's processor time, s | 20 | 15.5, 14.4, 15.9 | |
| a rollback, s | 8.19, 12.1, 2.95 | 3.17, 2.78, 2.85 | 1.6 |
| its p99.9; its longest wait, ms | 717, 3,549, 338; up to 4,336 | **269, 312, 264;** up to 547 | 250; 2,000 |
| MB written above the steady rate | 2,082, 2,261, 1,992 | 66, 64, 63 | |
| store requests above the steady rate | | 13,520, 12,423, 13,314 | 5,400 |

**All three rollouts count. No rollback does.**

## The table

| phase | took | limit | half of the hosts had finished | 90% | the last | hosts were computing / robbed / on disk / idle | they waited for | the last were last because |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| upload | 0.65, 0.45, 0.53 | 0.2 | | | | 27 / 3 / 0 / 70% | the command | |
| first start | 0.60, 0.53, 0.53 | 0.3 | 1.1, 0.9, 1.0 | 1.2, 5.5, 1.7 | 6.5, 6.0, 6.1 | 42 / 3 / 0 / 55% | the program | some hosts get their first successor only in the watch |
| rehearsal | 5.13, 4.25, 4.71 | 1.3 | about 4 | about 5 | 6.4, 5.2, 5.8 | 47 / 3 / 0 / 50% | holders' sampling. Hosts were probably just too busy to count as idle | not traced |
| watch | 10.1 each | 10 | all successors were up at 7.7, 6.5, 7.2 | 8.0, 6.9, 7.6 | 8.2, 7.6, 7.6 | 29 / 2 / 0 / 69% | the clock | |
| steps | 1.73, 1.54, 2.17 | 1.2 | 17.9, 16.7, 17.8 | 17.9, 16.7, 18.0 | 18.1, 16.7, 18.0 | 45 / 3 / 0 / 52% | 15 steps of 102 to 143 ms, of which the append is 49 | every host is in the last step |
| last exit | 0.37, 0.41, 0.32 | 0.1 | 18.3, 17.1, 18.2 | 18.5, 17.1, 18.3 | 18.6, 17.3, 18.3 | 29 / 3 / 0 / 68% | closing logs | not traced |
| a rollback's steps | 2.14, 2.01, 2.02 | 1.2 | 2.0, 1.9, 1.9 | 2.0, 2.1, 2.2 | 2.4, 2.3, 2.2 | 60 / 2 / 0 / 38% | 13 or 14 steps of 150 ms, of which the append is 54 to 69 | |

The rehearsal's middle columns are read from the status, which was asked once a second.

## What follows

1. **The rest of 5 s has gone.** No step waited for the judge.
2. **The rehearsal is the largest gap,** at 3 to 4 s.
3. **Half of a rollback's requests to the store were proofs** that a caller shares it, and the stores were 56 to 59% busy with them and the rest. 3ba5ab62 [removed most](borrowed-tails.md), after this run.

## A second question

0fc997af fills the hosts with a rehearsal's trials, and 3ba5ab62 spares new nodes their callers' proofs. Does the rehearsal now end within 3 s without raising users' waits, and does a rollback count? Only full-size traffic gives holders that many trials.

That run took 30 core-hours, and had **contended machines.** Other tenants took a median 4 to 9% of a host's time, 31 to 51% of the worst host's, and 18 to 32% of the worst gateway's. No request failed. The cells were not read back.

| 0fc997af | first | second | third |
| --- | --- | --- | --- |
| a rollout, s | 18.7 | 19.3 | 19.4 |
| its p99.9 (just before), ms | **405** (98) | 227 (136) | 180 (266) |
| its rehearsal; the comparison, s | 4.48; 3.01 | 4.97; 3.02 | 6.08; 3.67 |
| its store requests above the steady rate | 9,076 | 9,953 | 9,880 |
| a rollback, s | 3.78 | 3.69 | 4.03 |
| its p99.9 (just before), ms | 248 (261) | 234 (145) | **422** (112) |
| its store requests above the steady rate | 7,409 | 7,147 | 6,770 |

Two rollouts and two rollbacks count, and no wait was over 0.66 s. The proofs' removal halved a rollback's requests. **The rehearsal is no shorter,** though the machines differ too much to say what it gained.
Most holders now finish within 3 s, and [the last wait for the most robbed hosts](spare-time.md).

## On one machine

These ran in turn, on a virtual AMD EPYC machine of 32 cores that ran nothing else, with [the same command as before](where-the-time-goes-with-wills.md#on-one-machine). No request failed.

| | 4eee515e | 179ff036 |
| --- | --- | --- |
| a rollout, s | 23.8, 23.1, 23.0 | 15.1, 15.5, 14.9 |
| its rehearsal; its steps | 5.36, 5.22, 5.18; 6.47, 6.61, 6.62 | 2.91, 3.22, 2.73; 0.94, 0.94, 0.87 |
| its p99.9, ms | 306, 77, 63 | 143, 86, 90 |
| the leader's processor time, s | 13.5, 12.9, 12.7 | 9.72, 9.79, 8.86 |
| a rollback, s | 3.32, 3.50, 3.46 | 1.78, 1.71, 1.74 |
| its p99.9, ms | 575, 575, 717 | 125, 138, 135 |
| its store requests above the steady rate | 16,888, 19,038, 17,129 | 4,044, 4,054, 3,866 |

All six of ours count. The rehearsal had been 3.4 to 3.6 s at 7b4f6e05.
