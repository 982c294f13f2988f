# What the rules of 0.6.0 cost, and what the end of the store's storms gains

## The questions

Do the rules that replaced guesses, and the stored samples, slow the main job? And on contended machines with an S3-like store, does a rollout now end?

Each pair of commits ran in turn, three times, on a virtual AMD EPYC machine of 32 cores that ran nothing else.

## 180 nodes on a quiet machine

```sh
sluice bench many-nodes --hosts 20 --rate 4000 --settle 0s --warmup 3s --steps seed,rollout,rollback --watch 10s
```

| | 4eee515e | 2ab723af |
| --- | --- | --- |
| a rollout, s | 24.3, 23.4, 23.3 | 23.5, 23.0, 23.0 |
| its p99.9, ms | 435, 64, 73 | 96, 84, 57 |
| its store requests above the steady rate | 5,379, 7,661, 7,876 | 8,131, 8,244, 8,653 |
| a rollback, s | 3.70, 3.26, 3.37 | 3.71, 3.77, 3.64 |
| its steps; its last exit, s | 2.20, 1.68, 1.87; 0.49, 0.56, 0.49 | 1.23, 1.23, 1.50; 1.41, 1.50, 1.12 |
| its p99.9, ms | 629, 526, 675 | 332, 490, 401 |

No request failed, and every answer was right. The first run of 4eee515e waited 34 processor-seconds for its machine, and the others under 2.

The rollout is no slower. **The rollback takes a tenth longer.** Its steps end sooner and users wait less, but the old nodes exit later. That fits [upkeep that yields](upkeep-yields.md), since givers now spread their packs and swaps. We did not time that change alone.
No rollback counts. 2ab723af lacks the testers' mends and the allowance for starts.

## 48 nodes, contended, with their share of S3's limits

```sh
timeout 100 sluice bench storm --settle 2s --warmup 4s --watch 0s --cells 30000 --steps seed,rollout,rollback,slowdown-reads
```

15c66e93 has the harsher benchmarks, with the logs, retries and handoffs of 4eee515e.

| | 15c66e93 | e559a93d |
| --- | --- | --- |
| seeding, s | 13.5, 17.3, 10.9 | 4.0, 4.0, 4.1 |
| a rollout, s | had not ended when the run was stopped after 100 s, all three times | 17.9, 20.0, 22.4 |
| its p99.9 (just before), ms | | 393 (359), 374 (367), 439 (439) |
| a rollback, s | | 13.8, 12.4, 12.7 |
| its p99.9 (just before), ms | | 430 (352), 389 (409), 457 (300) |
| 3 s of throttled reads: calls, over the usual | | 1.01, 0.97, 1.21 |
| the longest wait then, s | | 3.9, 3.7, 3.7 |
| failed requests | | 0 |

Nine requests in ten were prompt as soon as the throttling ended. The rollout and the rollback stay within twice the waits of the seconds before them, but far from their targets for time.
Each still causes 9,000 to 15,000 store requests, which is 180 to 300 for each node, against a target of 30.

`--programs` does not go with this workload's four processes of the store, so each run built its programs within those 100 s.
