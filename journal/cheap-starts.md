# Cheap starts, and cheap idle nodes

## The problem

Replacing a node cost 0.14 core-seconds on one machine, and [0.6 at full size](where-the-time-goes.md). And 1,000 nodes should fit on one machine of 32 cores, which an idle node's cost decides.

All figures here are processes' own time, on a virtual Intel Xeon of 32 cores whose load was 50 to 230. A wakeup is dear on such a machine, so a quiet one will show less.

## A start

`perf record -g` followed the 24 successors of `sluice bench many-nodes --nodes 24 --hosts 3 --cells 4000 --rate 500`, at a6d11e45. A node used 119 ms in its first 0.6 s, and then about 60 ms a second for 2 s, against 35 later.

| part of the 119 | ms |
| --- | --- |
| answering the leader and peers: notices of packs, the handoff, first reports | 25 |
| page faults, wherever they fall | 18 |
| the collector and its sweeper | 16 |
| packages' `init`, of which patterns are 5 and compressors 2 | 11.5 |
| Go's scheduler and its monitor thread | 15 |
| opening SQLite, and the blank database | 9 |

The rows overlap, and no part is large. Outside the node, its supervisor read and hashed the whole program for each start, also of each sealed process.
Later seconds have 18 ms for creating packs' files, mostly in ext4's search for an inode that was not lately deleted, and 14 ms for merging the heap into huge pages.

| change | gain by itself |
| --- | --- |
| A supervisor trusts a program that it has verified for 30 s, unless the file is touched. | One hash for each start: 38 ms for 30 MB, by `openssl sha256`. |
| Compressors are made as they are needed. Sixteen were made in `init`. | `init` allocates 4.95 MB less, and spends 7.6 ms less of the clock in that package. Two are still made at once, beside it. |
| Patterns with counted repeats, and those for folders of migrations, are compiled at first use. | Not measured alone. All patterns together took 5 ms. |
| The last two together | A program that exits after `init` took 23 and 28 ms, against 40 and 35, each the mean of 30 runs. An idle node has 1.0 to 1.5 MB less of its own. |

## An idle node

With 24 nodes of 85 ranges each and no request, a node used 15.4 and 14.8 ms a second. So 1,000 would have taken half of the machine. Nearly all of it was waking up:

| what woke it | a second | now |
| --- | --- | --- |
| the timers' loop, which also sorted all ranges | 20 | 2. It dozes unless a handler runs or a timer is near. Any request, any change of a timer and any new range wakes it. |
| the governor of threads, which rests only below 15 ms a second | up to 17 | 1, since the node is now below that |
| the black box's mirror | 4 | only after a change |
| the leader's polls | 4, or 1 in a fleet of 1,000 | the same |
| the engine's chores | 4 | the same |

With the first and third changed, one run had **10.5 ms a second**. They were not measured apart, and the rates are from the code. Of what is left, polls and the engine's chores are about a third each.
Sorting the ranges for those was 7% of that run. The engine now keeps them sorted, which was not measured.

An idle node has 46 MB resident, of which 19 are its proportional share. So 1,000 need about 19 GB, and by these figures 8 to 10 cores. That many were not run.

## TypeScript

Nothing was changed in guests. With 6 idle nodes of the notes app, each node had two guests. Those took 220 ms each to start, and 14 MB each in proportional share, and the two used 11 ms a second.

| `node` loading the bundle; the mean of 12 runs, once | ms |
| --- | --- |
| no script | 137 |
| no flags | 277 |
| with a cache of compiled code for the bundle | 262 |
| `--enable-source-maps` | 306 |
| `--max-semi-space-size`; `--expose-gc` | 335; 346 |
| all of Sluice's flags | 438 |

So a cache for the bundle would gain little. Flags for V8 cost more, probably because Node.js then refuses its own cached code. A guest needs its heap's limit, which is such a flag, so dropping the others would not help.

## Not done

- A larger heap before the first collection would save a start about 10 ms, and cost every node memory.
- The 0.6 core-seconds at full size were not traced. Its nodes have a hundred times the cells of these, so taking those in is the likelier cause than the start.
