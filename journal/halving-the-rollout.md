# Halving the rollout, on real machines

One cluster of 37 machines with round trips of 3 ms, seeded four times. Two of its machines were replaced before the last seeding, so fa2ef7c and
92f1ca3 shared 35. [Full size](full-size.md) has the commits of the manual's older figures. Each number is one run, in seconds.

## Each change in turn

| commit | change | no watch | mean step, ms | default settings |
| --- | --- | --- | --- | --- |
| fa2ef7c | | 12.1, 11.5, 11.0 | | 43.0, 38.2, 43.3 |
| c77a96e | reports with the order's answer; the rehearsal's budget | 12.6, 12.9 | 64 | 29.5, 28.5 |
| 0514be7 | a step may begin on rolling evidence | 10.0, 9.31 | 49, 45 | |
| 2e38ef9 | reports come in a stream | 9.70, 9.99 | 48 | |
| 861fe6f | the claim's swap off the path | 9.59, 9.38 | 46 | |
| a1b8d9e | the giver gets ready ahead of its step | 8.43, 7.91, 7.38 | 39, 37, 35 | |
| 92f1ca3 | | 8.98, 7.26, 7.59 | 41, 35, 35 | 22.8, 22.8, 22.9 |

The first mechanism gained nothing alone, and the third only saves reports. A step is now 25 ms of append, 4 of order, 2 of reports, 2 for the heir and 2 of
planning and catching up, against a roofline of 26. The upload, first start, canary and last exit add about 1 s. The first rollout after a seeding is the slow one.

The manual's rows for a far host, the other stores and the rollback are from 861fe6f. `auto` took 4.03 and 3.61 there with a p99.9 of 1.2 s, 3.59 with 251 ms at a1b8d9e,
and 4.37 with 328 ms at 92f1ca3. It has never counted on these machines. Its appends take 63 to 78 ms, and why was not traced.

Adding a column took 52.8 at fa2ef7c, 17.3 at f99d65a and 11.3 at 92f1ca3. The trace showed 47 ms of "order" in each step: a handoff waited for an append on behalf of cells that needed no trial.

## What a wide step spends

One profile of `many-nodes --hosts 8 --nodes 60 --rate 600 --cells 20000 --step-width auto`, soon after its seeding, on a machine that other work overloaded. So only its counts are given.
Of 3,715 samples during the steps, the old nodes had 39%, the new ones 26% with their starts and their requests, and the store 24%. A third of the old nodes' part was packing tails and moving leases.

The rollout made 10,448 requests of the store, of which 4,096 were leases and 4,067 packs: one of each for a range. At full size that is up to 23,000 writes, however wide
the steps are. In 2.5 s they are 9,200 a second, beside the appends that the steps wait for, and at a new S3 bucket's 3,500 a second they need 6.6 s.
So the slow appends of `auto` and of a rollback are more likely due to these writes than to processes that start, which would also explain why a limit on starts gained nothing.
That was an inference, and [the trace at full size](wide-steps.md) bore out less than half of it.

## A backfill swamps the store

| commit | the rollout | `fleet migrate` afterwards |
| --- | --- | --- |
| f99d65a | 89.0, p99.9 2.9 s | 138, p99.9 7.9 s, and 5,481 requests failed |
| 04b6ad9 | 88.9, p99.9 515 ms | 343, p99.9 1.3 s, none failed |

The first job had a fixed budget of 250 MB/s of changed pages, worked out on two nodes. At full size the store took 45 GB in that run, since each byte also goes
to lanes, logs, tails, packs and history. The second began at a sixteenth of its budget, and halved its pace when saving slowed. [That rule has since changed](fleet-migrate.md#finding-what-the-store-bears). That trades the target of three minutes for no failure.
It still does not count, but p99.9 was 1.6 s just before it began, so the job's own part is not known. Adding a column took 67.7 with the first pace, and was not run with the second.

## A restore is noticed

It took back exactly its 100,000 cells twice: in 8.48 at c77a96e with a p99.9 of 769 ms, and in 8.07 at 92f1ca3 with 841 ms. So resting while a node is busy, which came between the two,
gained nothing. The guess that the nodes' processors set that tail is unconfirmed.

## What fresh seeds found

- **A held report in a wide step** was dated after another pair's later move, so the next step began on evidence that was up to about 100 ms too old. No write was lost.
- **Four more seeds** had a step beside an unreachable node, or more cells on a release than its canary allows. [Their causes](misplaced-blame.md) were found later.
- **Unexplained:** at a1b8d9e, `TestRestoresOnMixedWork` with seed 9040 had a successor copy for three minutes under a budget of 4 MB/s. It passed at 92f1ca3, where waiting copies follow the budget.
