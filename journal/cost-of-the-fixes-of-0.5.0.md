# What the fixes of 0.5.0 cost

A plain rollout takes as long as before, and its p99.9 is about 1 ms worse. Two other measurements were cut short in every run. They do not say whether more harmless releases are held, or whether a rollout on a busy machine is slower.

Each pair of commits ran in turn, three times, on a virtual machine of 32 AMD EPYC cores. Each build ran its own benchmark, and the later one also has the speed work that followed 0.4.0, so the figures do not isolate the fixes.

## A plain rollout

`sluice bench one-machine --cells 20000 --rate 3000 --settle 0s --warmup 3s --watch 10s --steps seed,steady,rollout --hold 5s`

| | 870be305 | d9c8f0b8 |
| --- | --- | --- |
| rollout, s | 16.6, 16.4, 16.4 | 16.5, 16.4, 16.3 |
| p99.9 in the rollout, ms | 41.9, 41.5, 39.8 | 42.7, 43.1, 42.7 |
| p99.9 in the seconds before it, ms | 34.6, 34.6, 34.3 | 53.8, 57.7, 33.9 |
| a write's p50, ms | 28.1, 28.1, 28.1 | 28.1, 28.1, 27.8 |

No request failed. The two worse figures before the rollout were not traced.

## Bad and harmless releases: no run finished

`sluice bench releases --steps corpus --set develop --cells 200 --parallel 20`

Each run was interrupted after 115 s, which was too short to link the programs and try all 40 releases. None counts.

| | 870be305 | f36d6e7d |
| --- | --- | --- |
| of 25 bad releases: stopped | 0, 6, 7 | 4, 4, 6 |
| held | 0, 5, 11 | 15, 14, 16 |
| passed | 0, 5, 3 | 0, 0, 0 |
| undecided when interrupted | 1, 9, 4 | 1, 5, 3 |
| not yet tried | 24, 0, 0 | 5, 2, 0 |
| of 15 harmless releases: passed, held or stopped | 0, 0, 0 | 0, 0, 0 |
| undecided when interrupted, which the report counts as `false_alarms` | 0, 2, 9 | 0, 0, 13 |
| not yet tried | 15, 13, 6 | 15, 15, 2 |

An undecided bad release might still have passed. In the third run of f36d6e7d, at least three trials, one of them harmless, were repeating a comparison that had not finished. That was not traced.

## A rollout on a busy machine: no run finished

`sluice bench many-nodes --hosts 20 --rate 4000 --settle 0s --warmup 3s --watch 10s --steps seed,rollout`, beside 16 busy shell loops, after each run above.

All six runs were interrupted in the rollout step, so there is no rollout time, latency or count of failed requests.

| | 870be305 | f36d6e7d |
| --- | --- | --- |
| first deploy, s | 6.46, 7.78, 6.64 | 7.10, 6.76, 6.01 |
| seeding 30,000 cells, s | 4.28, 4.80, 4.49 | 4.71, 4.46, 3.85 |
| the interrupted command ended after, s | 49, 50, 48 | 50, 50, 48 |
| processor time of both commands, s | 1,895, 2,561, 2,721 | 2,401, 2,471, 2,776 |
| their wait for the host's processors, s | 154, 355, 130 | 268, 199, 29 |
