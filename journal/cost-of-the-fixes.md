# What the fixes cost a rollout

Several fixes are on the path of a rollout or a request. Each step [waits again for every node's report](rolling-evidence.md). The gateway frames WebSocket messages
itself, a query copies its blobs, a keyed write has one more lookup, and a connection that changes schema scans it.

Each pair of commits ran in turn, three times, on an otherwise idle virtual machine of 32 AMD EPYC cores. No request failed, and every run counted but the one marked †, which waited 600 s for its host's processors.

| `sluice bench one-machine` | commit | rollout, s | p99.9, ms | processor time of the whole run, s |
| --- | --- | --- | --- | --- |
| `--cells 20000 --rate 2000` | fb46979, before the strict steps | 1.71, 1.43, 1.41 | 56, 42, 48 | 205, 191, 206 |
| | 8c6f3fe, with them | 1.51, 1.40, 1.44 | 41, 42, 47 | 198, 194, 206 |
| `--nodes 40 --cells 30000 --rate 4000` | f0a7b54, before all the fixes | 3.46, 2.91, 2.92 | 101, 48, 47 | 435, 398, 413 |
| | b41942d, with most | 2.94, 3.28, 2.86 | 41, 47, 42 | 414, 418, 410 |
| the same | 1aefea5 | 3.47, 2.79, 2.91 | 50, 39, 40 | 430, 393, 383 |
| | 367feff, whose gateways call a step's target first, and send their clocks | 2.95, 2.76, 3.01 | 52, 51, 50 | 406, 403, 405 |
| the same | 117e3ff | 3.14, 6.33 †, 2.76 | 53, 280 †, 53 | 438, 536 †, 398 |
| | 51d2ab0, which converts SQL values itself, and can leave a read of the disk behind | 3.11, 2.86, 2.90 | 57, 60, 55 | 416, 413, 410 |
| the same | 117e3ff | 3.49, 2.84, 2.95 | 51, 54, 57 | 449, 416, 396 |
| | b439925, which also paces recoveries and an heir's leases | 2.70, 2.88, 2.96 | 55, 52, 55 | 414, 428, 417 |
| the same | 31dfdc8 | 3.31, 3.01, 3.19 | 54, 55, 54 | 460, 434, 434 |
| | 48801d1, whose requests outlast a split, and whose merges copy their packs | 3.09, 2.98, 2.85 | 52, 53, 54 | 425, 433, 428 |

No difference lies outside the runs' spread, but for the p99.9 of 367feff and 51d2ab0, which may be 10 and 4 ms worse. Their runs also waited longer for the host's processors. That says little about full size, since one machine has no distance between its hosts. On 37 machines, a rollout with
no watch took 11 to 12 s while each step waited for all reports, and under 10 s once it did not. Neither was measured again.

The [check beside each append](store-put-back-under-a-running-cluster.md) is not made on `sluice store`. To time it, 93cb0ee was built to take that store for S3. The load was that of the 40 nodes above.

| commit | rollout, s | p99.9 in it, ms | steady p99.9, ms | requests to the store that the rollout caused |
| --- | --- | --- | --- | --- |
| 1aefea5, without the check | 3.48, 2.74, 2.85 | 58, 40, 39 | 33.6, 33.9, 33.3 | 5,530, 5,399, 5,372 |
| 93cb0ee, with it | 2.99, 2.88, 2.86 | 53, 47, 48 | 34.6, 33.9, 34.3 | 6,088, 6,072, 6,133 |

On Amazon S3, whose latencies vary more, the slowest of four requests will cost more. That was not measured.
