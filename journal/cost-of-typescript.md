# What a request costs in TypeScript

The target is 2.5 times Go's processor time, with Hono, and a rollout as fast as Go's. **The first is about met at 1,000 requests a second on a node, and missed at 220. A rollout at 4,000
no longer fails requests, but takes a third longer than Go's, and its longest wait is two to five times as long.**

## The first measurement

`sluice bench cost --hosts 1 --cells 4000 --settle 20s --warmup 1s --hold 12s --watch 0s --steps seed,steady,rollout`, with and without `--typescript`, in turn, on 32 cores of a virtual AMD EPYC.
A side's configurations ran at the same time: three for Go, and four for TypeScript. In TypeScript's first round, three gave no result. They shared a folder of programs
that each had yet to build, which is the likely cause. The one that ran had the machine to itself, and is in brackets.

| | Go, µs | TypeScript, µs | ratio |
| --- | --- | --- | --- |
| one node at 1,000 requests/s, Node.js 24 | 343, 348, 328 | (968), 1,236, 1,236 | 3.6 |
| the same, Node.js 20 | | 1,367, 1,341 | 4.0 |
| one node at 4,000 | 287, 284, 279 | 983, 986 | 3.5 |
| four nodes at 220 each | 388, 397, 393 | 1,611, 1,637 | 4.1 |

That is the node with its guests. The gateway adds about 220 µs to both.

| a rollout | Go: seconds; longest wait, ms | TypeScript, Node.js 24 |
| --- | --- | --- |
| four nodes at 220 each | 1.95, 1.42, 1.41; 85, 57, 59 | 1.13, 4.32; 124, 150 |
| one node at 1,000 | 2.00, 1.66, 1.53; 92, 85, 92 | (1.26), 1.65, 1.45; (223), 424, 354 |
| one node at 4,000 | 2.21, 1.84, 1.80; 101, 97, 89 | 4.53, 3.12; 2,877, 3,740, and **324 and 130 requests failed** |

Since those runs, a node starts guests side by side when many events wait, and no longer one each quarter of a second. [That was not the cure](#why-a-rollout-failed-requests).

## Where the time went

These are from a busy machine, so only the proportions count.

- The guests had 57% of the samples, and the profile was flat: no function of theirs had 2%.
- The guess was that `Request` and `Response` were most of it. In a tight loop, making one of each and reading the body took 16 to 33 µs, while the guest's whole request took 345 to 405.
  The hooks that follow callbacks added up to 4 µs to those. So light stand-ins were not built at first.
- At 1,000 requests a second, a node had four guests at work, though all together used about half a core. Each has its own compiled code and caches to warm.

## What each change gains

The method is the same, with `--settle 18s --hold 9s`. Nine clusters ran at once and kept about 22 of the 32 cores busy, so every figure is higher than before, Go's too. Compare only within the table.

| µs for a request | one node at 1,000 | four nodes at 220 |
| --- | --- | --- |
| Go | 553, 538, 540 | 503, 461, 464 |
| TypeScript, as before | 1,473, 1,439, 1,429 | |
| **with light stand-ins for `Request` and `Response`** | 1,224, 1,218, 1,264 | 1,497, 1,498, 1,475 |
| and up to four events wait for a busy guest that is warm | 1,195, 1,150, 1,157 | 1,416, 1,486, 1,529 |
| that, and the bundler does not keep functions' names | 1,182, 1,323, 1,124 | |
| that, and V8's young generation has a fixed size and one thread | 1,174, 1,271, 1,235 | |

Only the stand-ins were kept. They gain 15%, which is about seven times what the tight loop had promised. A test runs each pair of uses on a stand-in and on the real thing, and compares.
Waiting for a warm guest gained 5% at 1,000 a second and nothing at 220. At 4,000 it cost more (942 to 1,040 µs, against 906 to 921), and a read's median rose from 2.2 ms to over 3.2.

## Why a rollout failed requests

The failures were 503s, "the cell has too many requests waiting". Two guesses were wrong, or at least no cure. These runs had two or three clusters at 4,000 a second on the machine:

| guess | change | requests that failed |
| --- | --- | --- |
| | none | 17, 161, 43 |
| A busy cell sends one event at a time, and each goes to the back of the guests' queue. | The queue is in order of arrival at the node, as the gate's is. | 677, 466, 295 |
| Cold guests run too much code. | That, and the stand-ins. | 382, 69, 195 |

The order by arrival made the count worse by itself. It is still there, since the gate has that order too. With the short queue below, what it gains has not been measured.

The cause was in the node. Its gate admits more transactions while Go's cores are idle, and they are idle while events wait for guests. So a whole backlog came inside, and each event there had a connection of SQLite's,
of which the pool keeps 64. In a test on a busy machine, 1,000 reads cost the node 0.26 to 0.29 s when sixteen came at once, and 1.4 to 1.6 s when all did. Opening connections was 36% of that profile. A backlog thus slowed the node that had to clear it.

Now the gate admits nobody while sixteen events wait for a guest. And a new node starts about as many guests as its fleet's nodes on that host have, before it takes cells. Their code is still cold, since only real requests may run the app.

`sluice bench cost --hosts 1 --nodes 1 --cells 4000 --rate 4000 --settle 6s --warmup 1s --watch 0s --steps seed,rollout`, each run on 16 cores, and two at a time:

| | requests that failed | longest wait, ms | rollout, s |
| --- | --- | --- | --- |
| Go | 0, 0, 0 | 92, 97, 88 | 1.69, 1.65, 1.63 |
| TypeScript, with neither change | 58, 47, 254 | 2,029, 2,258, 2,668 | 5.03, 4.41, 4.57 |
| only the gate | 0, **124**, 0 | 555, 3,497, 547 | 1.97, 2.32, 1.61 |
| only the early guests | 0, **2,121**, 0 | 733, 9,277, 2,363 | 2.38, 4.76, 2.50 |
| **both** | 0, 0, 0 | 484, 302, 221 | 2.36, 2.17, 2.20 |

In TypeScript's second round, the virtual machine's cores waited 158 s for their host's, against 2 and 8 s in the others. With both changes, p99.9 was 345, 199 and 188 ms, so the first run did not count.
A node on a host that has none of its fleet, as after a failover, has only the gate.

## Beside workerd

[`run.sh`](../internal/bench/twin/versus/run.sh) serves the same Hono routes from Sluice and from workerd 2027-01-01, where each cell is a Durable Object with SQLite on the local disk. Each had four cores of one machine, at the same time.
The traffic was 1,000 requests a second over 500 cells, a quarter of them writes, measured for 8 s after 8 s of warming. None failed.

| | median wait, ms | p99, ms | µs for a request in the node and its guests | their memory, MB |
| --- | --- | --- | --- | --- |
| Sluice, Go | 0.90, 0.92, 0.88 | 3.9, 4.2, 3.7 | 377, 370, 370 | 69, 69, 70 |
| Sluice, TypeScript | 1.53, 1.46, 1.51 | 5.2, 5.0, 5.4 | 938, 883, 930 | 431, 435, 432 |
| workerd | 1.05, 1.36, 1.13 | 16.4, 19.1, 13.7 | not measured | not measured |

A fault in the script left out workerd's process, and Sluice's gateway and store. With that mended, six more runs counted every process:

| | median wait, ms | p99, ms | µs for a request | memory, MB |
| --- | --- | --- | --- | --- |
| Sluice, Go | 1.0 to 1.2 | 4.0 to 5.2 | 906 to 1,069 | 704 to 711 |
| Sluice, TypeScript | 1.6 to 2.0 | 5.3 to 7.3 | 1,420 to 1,728 | 919 to 924 |
| workerd | 1.3 to 2.4 | 21 to 59 | 484 to 626 | 298 to 300 |

So a whole cluster with TypeScript takes about three times workerd's processor time and memory. The medians are alike, and its p99 is three to ten times shorter.

The memory counts Node.js's shared pages once for each guest.
The two do different work: workerd is one process with a local file, and Sluice has a gateway and saves each write to an object store, here its own with no added latency.

## `sluice dev`

A save was served in 0.5 s, but one that came soon after waited up to 2.5 s for the verdict on the first. A save now ends that wait. Fifteen saves, 0.3 s apart, were served after 472 to 652 ms.

## What to try next

- Each statement and effect is a round trip on a pipe. An effect that returns nothing could go with the next frame.
- A lightly loaded node spends the most on each request, and none of the changes above helped it much.
