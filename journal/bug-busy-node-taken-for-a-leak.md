# A node that got busy cells was taken for a leak

[With 1,000 nodes](full-size-of-0.4.0.md), the gate rested three times because one node had grown, once from 40 MiB to 173 MiB in 6 s, of 2 GiB. The hot set moves every 5 s, so some node has nearly always just become busy.
That this was the cause is an inference: the node was not profiled.

The first guess was unpacked commits, which a node could leave out of its report as it does its cache. On one node with 4,000 requests a second they grew by under 1 MiB a second.
Its reported memory followed its queue instead: 120 MiB with 3,000 goroutines, and 51 MiB with 1,400 three seconds later. The heap is known only as of the last collection, so that cannot be subtracted exactly. An app's own cache would remain too.

**A node's growth now holds no rollout if the node had three times the requests of its release's median node meanwhile, and uses under a quarter of its limit.**
A leak that is fast at the usual load shows on the other nodes, which hold the rollout as before. Of one or two nodes, none is ever that busy. The rules for a verdict are unchanged.
The cost is a leak that is fast only on a busy node: at 20 MiB a second it holds the rollout after about 24 s, where a node with no such excuse does within 2 s.

Starting a node's spell anew when its load changes was not built. The node grows after that change, so the new spell would look the same.

On six real nodes, one cell of the canary got 300 requests a second, which filled a cache of 120 MiB. The old gate rested for 12 s, and the new one did not. Each ran once.
`leaks-by-request` and `leaks-by-time` were each stopped three times of three, before any cell moved. The rule has not run with 1,000 nodes.
