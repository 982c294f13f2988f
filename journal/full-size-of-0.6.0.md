# 0.6.0 at full size, in turn with 0.5.0

## The questions

One machine cannot answer these, since it has neither the cores for the traffic nor a network between the hosts.

1. Earlier runs timed the two versions on different machines, or one after the other. In turn on the same 37 machines, how do their rollouts, rollbacks and lost zones compare, and what does a request cost in each?
2. Can a full-size cluster of 0.5.0 be upgraded under traffic with no failed request, and does every cell then read back?
3. With the new rules for [emptying slow hosts](slow-hosts.md), do 30 million cells roll out and back without that delay, this time with their 300,000 sockets?
