# A small node takes more sockets than its memory holds (SERVE43)

**Found by** an independent tester of the storage core (a model), on real processes.

**How it showed.** One node of 256 MiB was offered 16,000 sockets, each on a cell of its own, and failed over six times. It grew to 300 to 480 MB, and refused most work for over two minutes.
The gateways then gave up: in two runs, 244 and 1,609 sockets whose clients had left never had their last messages applied, and 42 and 96 were closed. No acknowledged write was lost. With 2 GiB the run passed.

**Cause.** Sockets count only against `limits.sockets`. Past Go's memory limit the node collects without pause: in the first run below, `GODEBUG=gctrace=1` showed 12 collections a second.

A node's live heap and stacks, with 4,000 quiet sockets:

| the sockets are on | before, MB | after, MB | for each socket |
| --- | --- | --- | --- |
| one cell | 15 | 49 to 53 | about 9 kB |
| 4,000 small cells | 30 | 126 to 140 | 24 to 28 kB |

By a heap profile, most of the difference is the cells' blocks and their recent commits.

**Tried.** A rule that refuses new sockets by `limits.memory`, and never those that move in, would be a lower `limits.sockets`. So the tester's run was repeated with that, once each, on a machine with a load of 120 to 350.

| limit | memory for each socket | sockets that lost messages | closed | last `OnClose`, after the clients left |
| --- | --- | --- | --- | --- |
| 13,107 | 20 KiB | 1,748 | 157 | 150 s |
| 4,000 | 66 KiB | 0 | 6, for a cause that was not found | within 5 s |

The first is about the strictest rule that leaves a node of 2 GiB its 100,000 sockets, and it does not help. The second would leave that node 32,000.

**Fix.** Both charged every socket alike, though most of the cost is its cell's. A socket now counts 10 KiB, and a cell that has any 20 KiB, against half of `limits.memory`. So a node of 2 GiB takes
100,000 sockets on up to 2,400 cells, or 35,000 with a cell each. Sockets that move in with their cells are never refused.

In one run on a busy machine, a node of 256 MiB was offered 12,000 sockets with a cell each, and killed three times. It took 4,370, and 4,444 in the end, since new ones got in before the old were back.
Its processes peaked at 206 to 225 MiB. No socket was closed, and none of 20 requests a second failed.

**Test.** `TestANodeTakesNoMoreSocketsThanItsMemoryHolds`.

**The autoscaler did not know of the bound.** It aims for 75% of the memory, and sockets are refused at 50%. So it shrank a fleet whose sockets fill ten nodes to nine.
Nodes now report the limit that their sockets need, and the scaler takes the larger of the two shares (`TestAFleetHasRoomForItsSockets`).

In one run, 4,000 sockets on two nodes of 128 MiB were handed to one, whose bound is 2,184, and that was then killed. No socket was closed, and no request failed. The node peaked at 154 MiB.
