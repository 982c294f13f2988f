# A workload for heavy, uneven fleets

Every figure was for small cells that all fit on disk. `agents` has ten times the disks, in cells of very uneven size.

## How its answers are checked

| option | verdict |
| --- | --- |
| A new app with its own client and checker. | Not built. It would repeat the checker, the workers and the steps. |
| The notes app with larger cells. | Not built. It has no mail, timers or FTS5, and its rows are of 512 KB. |
| A new app behind the notes app's two routes. | Chosen. The checker and most steps work unchanged. The app checks its own letters, timers, index and old rows, and answers 409 if one is wrong. |

The app imports only the library, and the benchmark carries its source, so it builds against 0.3.0 too.

A request counts as cold by the traffic alone. Asking the node would have let a version with a poor cache excuse its own slow requests.

## What went wrong

The first run gave 52% of the disks for a rollout, and 2% for a rollback that had read 176 MB, on disks of 130. The nodes were still merging what had been seeded, and traffic to cold cells
read too, 16 to 24 MB/s together. Taking that rate off left noise. The seeding now waits until few packs are written, and `--turnover 0` stops the drift. With both, the rate before a step was 0.7 to 2.2 MB/s.

## Version 0.3.0

These are counts, from three runs each of `--nodes 4 --hosts 4 --rate 500 --turnover 0` on a busy machine. No request failed, and every answer was right.

| packs read, in percent of the disks | 20,000 cells | 60,000 cells |
| --- | --- | --- |
| a rollout in place | 87, 100, 77 | 77, 90, 85 |
| one that adds a column | 436, 466, 429 | 396, 384, 379 |
| its rollback | 101, 95, 78 | 83, 69, 79 |

The full size, a million cells, has not been run. Version 0.3.0 cannot hold its largest cell.
