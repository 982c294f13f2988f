# Full size with the roll call and the comparison

## The questions

One machine of 32 cores cannot carry `quillwell`'s 40,000 requests a second, and has no network between its hosts. So two questions need its 37 machines.

1. With the roll call by host and the comparison, how long does a rollout take, does it count, and where does a step's time go?
   The targets are 8 s with no watch and 23 s at default settings. 7275b43 took 11 to 15 s, and 27 to 31 s.
2. Seven of 20 hosts, the relay's among them, are cut off in mid-rollout. What are the longest wait and other cells' p99.9? The targets are 2.5 s and 250 ms,
   and 7275b43 gave 5.2 s and 1.8 s. What does each part of [the recovery's timeline](a-timeline-of-a-failover.md) take, and what is the load generator's share?
