# A rehearsal has the fleet's budget

## The problem

At full size, with 180 nodes and 40,000 requests a second, a rollout at default settings took 44 s. Its "5 s" rehearsal was 21 s of that.
On one busy machine, with 20 nodes and 16,000 requests a second, the rehearsal took p99.9 of waits from 55 ms to 2.5 s or more.

There were five causes. All but the last have a test that failed before its fix.

| cause | what its test saw |
| --- | --- |
| Only a quarter of the nodes have a successor at a time. The others were dealt to the successors that were ready, when one was, and stayed there. | 25 of 32 holders on the first of eight successors |
| A holder whose successor changed began its five seconds again. That happened when its own came up, and whenever the one it had was late with a report. | 5 of 32 orders changed |
| After its time, a holder went on until it had tried 300 cells. That is enough for a fleet, but each of 180 holders did it. | all of 200 waiting samples were tried |
| Each holder sent up to 400 trials a second. It gave way only to its own queue, and a host that is out of processor time does not show there. | 129 trials of 10 cells on a busy host |
| Sampling waited for the successor's copy of the files, and its end was noticed at the next poll, up to 270 ms later. | |

## The options

| option | verdict |
| --- | --- |
| Only the holders that have a successor sample. | Simplest, and needs no spreading. But a route that one cell calls is missed three times in four. Not built. |
| Only spread the holders. | A throwaway patch took one machine from 37 to 30 s. The work stays 72,000 trials a second at most, so it does nothing for a busy host. It is all that holders of fa2ef7c get. |
| The controller tells holders which routes and cells are still wanted. | The best use of each trial, but a poll's delay is a twentieth of the rehearsal, and reports would name cells. Not built. |
| Sample from the deploy on, and keep the samples until a successor is up. | It would hide the first start. An order would need to stand without a successor, and credentials would wait in memory for one that may never come. Not built. |
| **Every holder samples, with a part of one budget.** | Chosen. |

## The budget

It is 1,200 trials a second, and so 6,000 by default. That is what three holders could send before, so a fleet of three loses nothing.
A holder's part is an equal one, or its part of the traffic if that is more, so a quiet fleet loses nothing either, wherever its traffic is.
What a holder does not use early it may use later. At full size it has 34 trials.

Outside the budget are the first sample of each route and status, and 64 new shapes of path. That is what keeps a rare route in sight.
The cap on shapes is there because paths with words for ids are all new shapes.

The old lanes took a sample and then waited for the rate limit. At seven trials a second, a rare route would have waited two
seconds behind sixteen common samples. One loop now picks a sample only when it can begin.

## Beyond the budget

The budget's price was in what only volume finds. Its trials did go to distinct cells, but ten routes left each route only about 800.
`TestIdleHostsMeetAsManyRareFaultsAsWithoutABudget` gives the real samplers of 180 holders five seconds of full-size reads, in simulated time and with
trials that take none. It counts how many of 1,000 faults are met, each of which is in one cell of a thousand.

| rule | trials | a fault on every route | on one route of ten |
| --- | --- | --- | --- |
| no budget, as in fa2ef7c | 150,000 | 1,000 | 1,000 |
| the budget alone, which still holds under a moderate load | 7,920 | 998 | 544 |
| busy hosts | 3,420 | 961 | 277 |
| **idle hosts go on with whatever is new** | 112,136 | 1,000 | 1,000 |

Idle means that over half of the time is, on both hosts, and that the holder has next to no queue. It must be measured, so a rehearsal's first 250 ms have
only the budget. A larger budget was not tried, since it would also fall on hosts that have no room for it.

Three holders in four use a successor that lacks their files, and it read each cell from the store. So many trials would have been some 17,000 reads a second.
A cell of up to 512 KiB now travels with its sample, and only such cells go beyond the budget. Loaded hosts still meet fewer rare faults than fa2ef7c did.
This has not been run at full size.

## A range that is ordered again

A range's findings stayed complete for ten minutes after its order had ended, as it does at a manual stage. The next order opened the gate at once, so cells that were
written meanwhile moved untried. A range is now complete only while one visit keeps looking at it.

## On a busy machine

```sh
sluice bench many-nodes --hosts 20 --rate 16000 --cells 60000 --limits '{memory: 256MiB, cores: 1}' --watch 10s --steps seed,rollout
```

That is 180 nodes on 32 cores, in alternate runs. No request failed, and **no run counts**.

| commit | s | p99.9, ms | before it, ms | longest, ms |
| --- | --- | --- | --- | --- |
| fa2ef7c | 35.5, 34.5, 34.2 | 5,402, 1,113, 500 | 58, 38, 38 | 7,147, 1,514, 794 |
| 013324c | 24.8, 23.4, 23.8 | 1,048, 422, 389 | 40, 39, 39 | 1,467, 630, 503 |

The first pair ran while the machine's own host was contended, fa2ef7c's run most of all. The rehearsal took 5.2 to 5.4 s. About 45% of the time was idle under steady traffic,
25 to 31% in the rehearsal, and 22 to 32% in the steps. That seemed to point at the steps, which was wrong. Six more runs, with `--settle 5s`, gave p99.9 by phase, in ms:

| a host is busy under | the rehearsal | the steps | the whole run |
| --- | --- | --- | --- |
| 15% idle | 3,180, 746, 288 | 195, 186, 216 | 2,764, 569, 241 |
| 35% idle, not kept | 1,069, 761, 929 | 272, 201, 186 | 875, 668, 769 |

One run counts, and the first had a contended host. A higher threshold gained nothing, because [the tail begins before the first trial](busy-machine.md).

## Giving way

| signal | verdict |
| --- | --- |
| How late a timer fires | Portable, but the kernel favours a thread that has just slept, so it understates. Not built. |
| A low priority for trials | A goroutine has none, and a thread with one can hold a lock that a request needs. Not built. |
| Linux's pressure figures | Not on every kernel. |
| **Idle time in `/proc/stat`, on the cores that the process may use** | Chosen, on both hosts, together with the holder's own queue. That also covers a quota, and other systems. |

The threshold of 15% is a judgement, and was not tuned. A busy holder still tries new cells, up to a quarter of its budget or 300,
since trying nothing is not passing. The first design counted any trial towards that floor. Repeats of one hot cell would have used
it up in the first second, so it counts only new cells.

That left a fleet of few cells with one trial for each cell and shape of path, so a fault in `?page=4` passed
(`TestABusyHostWithFewCellsStillTriesTheirDifferentRequests`). A busy holder now also tries a known cell with another URI, or after a
commit, until its trials of all kinds reach the floor. New cells still go first, and have the whole floor to themselves.

## Results

On 37 real machines, at default settings, fa2ef7c took 43.0, 38.2 and 43.3 s. With the budget and the spreading, at c77a96e, it took 29.5 and 28.5 s.
The rehearsal was 5.59 and 5.51 s of that, the canary 10.1 and the steps 12. The two changes were not timed apart there.

The half second is probably the wait for successors: the rehearsal is timed from the first, and ends five seconds after the last holder
begins, which could be 500 ms later. That is inferred, since the trace does not have each start. Holders that must share now wait only until most successors are up.

On one overloaded machine, 36 nodes under 2,000 requests a second had rehearsals of 5.22 and 5.19 s. No request failed, and p99.9 was 168 and 115 ms.

In the simulation, 180 nodes stand 5.06 s in the rehearsal and 10.08 s in the canary (`TestARolloutStandsOnlyForItsRehearsalAndWatch`, with
`-step-nodes 180`). So the controller adds little before, between or after the two. The simulated holders do no real trials, so this says nothing of their cost.

Nine releases of [the corpus](corpus.md) ran at 713c7b6, on a machine whose load was several times its 32 cores, so its hosts were busy. They were
those that need a rare route, a few cells, many trials or a particular cell: `searches-fail`, `search-fails-in-outage`, `legacy-reads-fail`,
`legacy-reads-crash`, `reads-fail-sometimes`, `leaks-by-request`, `migration-one-cold`, `migration-orphans` and `migration-overflows`. All were stopped before any cell moved.
`reads-fail-sometimes` took 6.8 s then, and 2.6 to 4.2 s in four more runs, against 2 to 4 s before.

## Wrong guesses

- [The notes on full size](full-size.md) blamed the steps. Nobody had timed the phases.
- A successor on the holder's own host was expected to read the holder's files from the disk. It does that only for the holder that it has copied from.
  For any other it reads a block from the store, which is probably why 135 holders on one successor were so slow.

## Comparing old with new

A budget counts samples, not runs, and the sampler knows nothing of where a sample goes. A comparison that runs each sample three times needs
only another `sampling.try`. Statuses are already told apart, so refused requests would get their turns once `offer` lets them in.
