# The last audit

All ran on one busy machine of 32 cores, once unless it says otherwise. The product's code is that of cb2603e. Rows marked † ran on 75f2193, which differs only in a gateway's share of memory.

| check | result |
| --- | --- |
| An independent tester's (a model's) check of clients' records, under kills, pauses, partitions and old disks | Two new seeds passed. |
| A cluster of fa2ef7c, upgraded under traffic by the manual, and read back | All 107 checks passed. |
| The 146 cases that showed the bugs of fa2ef7c. Seven were edited to fit today's commands and files, and a checker (a model) read the edits and added one. | 144 of 147 passed. See below. |
| Every mutant of the simulation, the node and backups | Each was found out. |
| † The audit, `-length 3m -seed 9201` | No rule was broken. `TestRestores` failed, since no range happened to split during a restore, which it demands. The machine's load was about 140 then. |
| The audit's two tests of restores with seed 9202, and `TestRestoresOnMixedWork` with seed 1343, at a97409e | They passed. |
| The fault suite's scenarios with `-long`, some †, and three minutes of `TestRandomFaults` | All that ended passed, but `TestRestoreStorm`. `TestTheWayBack` and the other random runs were not run at length. |
| † 600 new seeds of the simulation | Stopped after 43 minutes, with no result. |
| `go run ./cmd/sluice demo` in a new clone | It passed. |

## What failed

- **`TestRestoreStorm -long`** reported that a step began with all of a lost node's 693 MB still to come. No request failed, and no write was lost. It was not traced, and not run again.
- **A corrupt block of the store's index** keeps a fleet down, which is [H11](bug-damaged-store-index.md).
- **A rollback from a release that floods the store** should take under 10 s. It took 12, over 20, 15 and 5 s. At 31dfdc8 it took 7, 7 and 13 s, and without 8101535, which lets a merge leave a disk that hangs, 5 and 4 s.
  So that fix may slow a flooded node. The runs are few, and shared their machine.
- **A backfill of a cell of 400 MB** got 503 for 27 and 53 of that cell's own requests, in two runs on a loaded machine. It passed in two runs with less load.
