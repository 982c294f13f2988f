# Hot ranges when a fleet grows or shrinks

**Problem.** [An independent tester (a model)](check-of-operating.md) saw growth give four hot cells to one new node, just after relief had spread them. Growth dealt out shares of the key space.
Relief splits a hot range until it is tiny, so any number of those fitted in one share. In the simulation, four cells of 0.45 cores left the new node with 1.84, and a shrink put two on one node.

| option | verdict |
| --- | --- |
| Take the costs from each donor's last two reports | Not built. For up to 20 s after a move, a node has no two that show the same ranges, and that is when the fault struck. |
| Take a deep range for a hot one | Not built. Ranges never merge, so depth says only that a range once was hot. |
| Leave all hot ranges to relief | Not built. Relief waits for 6 s after each move, so growth would only delay it. |
| **The leader remembers each hot range's last cost, wherever it moves** | Chosen. Those ranges are dealt by cost, and the rest by share as before. |

A range is hot if it costs a twentieth of a node, and four times what its share costs on average. So an even spike has none.

## That was not enough

The tester's run with faults and overloaded cells still did not settle within 90 s, and 35,818 of 80,708 requests got 503. Growth gathered nothing, but relief had gaps of 34 and 12 s.
The machine had a load of over 100 on 32 cores. The node refused many requests, and yet was only just at the 85% of its core that made it overloaded. An auditor (a model) saw the same, and a fleet that shrank for using so little.

Overload and shrinking now go by **demand**: the processor time, raised by the ratio of refused requests, to four times at most. Ordinary growth does not, since one viral cell would then add nodes that cannot help it.
The next run passed. That is one run, on a machine as busy.

Relief also could not move a cell that cost more than `autoscale.cpu`. Such a cell may now fill its taker to 75%.

## Left open

- Two cells that each need over 75% of a node are parted only by growth.
- A failover to several peers still deals by share, and relief follows 10 s later.
- A new leader knows no costs until it has two reports of a node.

The tests are in `internal/sim/hotgrowth_test.go`.
