# The S3-like store, and the bill

A flat 20 ms flatters a design that waits for the slowest of many requests, or sends large ones. And the bill of
$95,700 a month had been reckoned once, by hand. Both were to guide changes to the log, so both became part of the
benchmark (a63ffb0). Nothing here was measured on S3 itself.

## Latency

The only figures are a mean and a p99 for four requests to S3 Standard, from a test by Turso, quoted second-hand.
Two numbers fix two parameters, so the shape is an assumption: **half the mean, plus a lognormal**.

A plain lognormal fits as exactly, but by calculation it answers one small PUT in a hundred within 7 ms, which is S3 Express's
p99. That would flatter any design that takes the first of several copies. The floor costs a heavier tail: p99.9 is 190 ms, not 160.

| request | given: mean, p99 | least | p50 | p99.9 | p99.99 |
| --- | --- | --- | --- | --- | --- |
| PUT of 4 kB | 31, 102 ms | 15.5 | 25.6 | 190 | 328 |
| PUT of 128 kB | 53, 199 ms | 26.5 | 42.0 | 407 | 756 |
| PUT of 512 kB | 83, 233 ms | 41.5 | 71.8 | 392 | 619 |
| GET of 4 kB | 19, 42 ms | 9.5 | 17.4 | 61 | 85 |

`TestS3LatenciesFitThePublishedOnes` holds the means and p99s to 0.1 ms. The other columns follow from the shape alone. That
512 kB has a shorter far tail than 128 kB shows how little they should be trusted. Through the real client and three store
processes on a busy machine, 2,400 PUTs of 4 kB had 32 and 96 ms, and 2,400 of 128 kB had 56 and 212.

The rest is assumed too:

- Between sizes, the mean and the p99 are interpolated.
- Beyond the largest, bytes go at 85 MB/s, the low end of what AWS advises planning for one connection. Extending the last
  segment would give 13 MB/s, and a 100 MB pack would take 8 s.
- A deletion costs what a small PUT does, however many keys it has, and a listing what a small GET does. S3 is probably slower at both.
- Draws are independent. If S3's slow requests come together, a second copy helps less than it does here.

## What a prefix is

AWS promises at least 3,500 writes a second for each *partitioned* prefix. A prefix is any start of a key, slashes mean nothing to it, and S3
partitions by itself, gradually, under lasting load, answering 503 meanwhile. So no fixed rule is the true one.

| a prefix is | it models | for 180 nodes, by calculation |
| --- | --- | --- |
| the bucket | a new bucket | 6,257 appends a second never fit, although S3 would come to take them |
| a fleet's kind of key | a bucket that stopped partitioning at an arbitrary depth | the same |
| **a key up to its last slash** | a bucket that has been partitioned as far as the layout suggests | each log has its own rate; all of a fleet's leases share one |

The last was chosen, since the benchmark is of a fleet in service. It is the kind reading: a design that fails it is in trouble on S3, and one that passes
may still be throttled in a new bucket. `requestsPerSecond` imitates that. S3's limit of 5,500 reads a second is not modelled.

A rested prefix takes a second's worth at once. A batch of deletions passes whole or not at all, and may overdraw: with four store
processes each has 875 writes a second, and a plain token bucket would refuse a batch of 1,000 for ever. With three processes, 400 writers to one
prefix had 24,439 PUTs taken in 6 s, where the rule allows 24,500, and 37,134 refused.

## The bill

It is the store's counts over the step, kept up for 30 days: $5 a million PUTs or listings, $0.40 a million GETs, and $0.023 for each GiB held at
the end. Throttled requests and deletions are free. Traffic between zones is left out.

The rates that were reckoned by hand give $95,675 through it. To check the counting too, aa98192 ran for 87 s on the 20 ms store with 3 nodes, at
Quillwell's 222 requests a second for each:

| a month, for each node | by hand, of 180 | measured, of 3 |
| --- | --- | --- |
| log appends | $451 | $469 |
| checkpoints | $52 with 45 ranges | $77 with 64 ranges, which is $55 for 45 |
| listings, but the controller's | $29 | $1 |

The listings do not agree, for two possible reasons. A fleet so young had no old packs to delete. And a client sends each listing to every store
process, where S3 would get one: the large runs had four or five. The bill divides by their number. Whether the reckoning by hand did is not
recorded. If not, it is about $4,000 too high.

A node checkpoints every 1,000 slots, which is half a minute here and far longer on the slow store or a quiet node. So the bill says how long it
measured, and says so if no log was trimmed in that time. It has a step of its own because `--hold` also lengthens the time over which
a rollout's waits are counted, which would thin out their p99.9.

## Measuring an older commit

Its `sluice up` starts its own store, which has no such mode. The benchmark starts today's `sluice store` and gives it to that `up` as
`--s3-endpoint`. Nodes still get limited keys, since the issuer knows Sluice's store by its replies. That flag takes one endpoint, so there is one store process.

## Made stricter

The choice of a prefix above was too kind. S3 partitions only under lasting load, and a rollout is a burst, so the limit of 3,500 writes a second is now the
whole bucket's. The store also offered HTTP/2, which S3 does not: in this mode it no longer does, and a client follows the latest offer.

A rollout over three million cells then took 11.6 s and counted, with a p99.9 of 142 ms (861fe6f, one run). Its connections were not counted. Pacing new
connections was considered and not built: a failover needs its 45 swaps at once, and by calculation 25,000 handshakes are under 2% of the hosts' time in a rollout.
