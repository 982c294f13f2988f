# A rollout on a busy machine

## The problem

With 20 hosts and 180 nodes on one machine of 32 cores, under 16,000 requests a second, a rollout's p99.9 was 389 ms or more, against a limit of 250.
The benchmark put the tail in the rehearsal, and [giving way sooner](rehearsal-budget.md#on-a-busy-machine) gained nothing.

```sh
sluice bench many-nodes --hosts 20 --rate 16000 --cells 60000 --limits '{memory: 256MiB, cores: 1}' --watch 10s --steps seed,rollout --settle 3s --warmup 5s
```

The last three flags only shorten a run. The settling is short, so the seeding's aftermath is nearer than by default.

## The trace

A throwaway patch noted each start, copy and trial, and a script read every process's time from `/proc`. This is one run before any change.
Processor time is in cores, and "the rest" is the supervisors, the controllers and the deploy command.

| s after the deploy | idle | runnable threads | the rest | new nodes | gateway | starts | trials | longest wait, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| -0.3 | 50% | 49 | 0.7 | 0 | 4.2 | 0 | 0 | 36 |
| 0 | 38% | 16 | 3.1 | 0 | 4.1 | 0 | 0 | 38 |
| 0.2 | 18% | 175 | **10.2** | 0.3 | 2.6 | 1 | 0 | 454 |
| 0.5 | 24% | 41 | 4.5 | **5.4** | 1.1 | 43 | 22 | 1,187 |
| 0.8 | 34% | 13 | 0.9 | 4.6 | 0.5 | 1 | 200 | 989 |
| 1.0 | 27% | 129 | 0.9 | 3.0 | 2.7 | 0 | 603 | 768 |
| 1.5 | 19% | 87 | 1.1 | 2.6 | 4.6 | 0 | 312 | 334 |
| 2.0 | 32% | 113 | 1.2 | 2.2 | 3.4 | 0 | 361 | 46 |

- **The tail begins before the first trial.** All supervisors fetch, unpack and verify a program of 25 MB at once, and the rest then uses about 3.5 s of processor time in half a second. Then 45 nodes start within a quarter of a second.
- **Trials make the queue last longer.** They take about 3 cores. Once the queue is gone, 1,350 trials a second leave the longest wait near 60 ms.
- **No trial went beyond the budget** in any of 18 runs, since no host was idle in the rehearsal.
- **The gateway got less time when it had most to do.** Linux's autogroups share time equally among sessions. Each node had its own, while the gateway, the store, the load and all supervisors shared one. That this starved the gateway is an inference.

## The options

Each number is one run's p99.9, in ms. The rows come from three machines of one kind. The first run on each is in brackets: the machine's own host was contended, and p99.9 was over 550 ms before the deploy.

| design | p99.9 | verdict |
| --- | --- | --- |
| as it was | (5,242), (2,048), 731, 833 | |
| no trials beyond the budget | 542, 717 | It is the same program here, so this shows the spread. |
| no trials at all | 374, 195 | Only a diagnosis. |
| each process of `sluice up` in its own session | 356, 575, 413 | Kept, but not enough. |
| that, and no trial in the rehearsal's first second | (2,820), 405 | No gain. The saved budget comes as a burst. |
| **own sessions, and a paced fetch** | **205, 165, 128** | Chosen. These runs alternated with the 833. |
| all three | 160, 452 | No gain. The first had a fixed pace. |

A fetch now takes 16 MiB a second unless its host is idle, and rests for one second at most. No request failed in any run.
The rollout took 23.4 to 23.9 s, against 23.8. Its first nodes start about half a second later.

## What is left

The run with 452 ms stalled before any trial, while the nodes started, so the chosen design can do the same. Count it as three runs in four.
Starts are still not spread out, and about 11 ms of each goes to making the compressors of `squeeze`. The paced fetch was not run without the sessions.

A host's load is not known in a fetch's first 200 ms, so an idle host is paced for that long too. That has not been timed, and nothing here was run at full size.
A meter that is always read would avoid it. But this machine is about half idle before the deploy, and would often pass for idle until the burst was over.

## Wrong guesses

- The phase's name blamed the trials. The rehearsal begins when the first successor is up, so it also has the other 44 starts, and the queue that the fetch left.
- Copying was suspected. Only one or two notices of packs arrived in that second, and on one host a pack is linked.
