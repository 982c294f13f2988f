# What a request costs in TypeScript

The target is 2.5 times Go's processor time, with Hono, and a rollout as fast as Go's. **Neither is met under heavy load, and the first is not met at all.**

## Method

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

Since those runs, a node starts guests side by side when many events wait, and no longer one each quarter of a second. What that gains has not been measured.

## Where the time goes

These are from a busy machine, so only the proportions count.

- The guests had 57% of the samples, and the profile was flat: no function of theirs had 2%.
- The guess was that `Request` and `Response` were most of it. In a tight loop, making one of each and reading the body took 16 to 33 µs, while the guest's whole request took 345 to 405.
  The hooks that follow callbacks added up to 4 µs to those. So light stand-ins were not built.
- At 1,000 requests a second, a node had four guests at work, though all together used about half a core. Each has its own compiled code and caches to warm.

## What to try next

- Let an event wait for a busy guest while the queue is short, so that fewer guests do the work.
- Warm a new node's guests before it takes cells, and start as many as the node that it replaces has.
