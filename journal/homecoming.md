# After a power cut, a node waits for its own host

## Problem

After every host had restarted at full size, [8 of 20 took 21 nodes each](full-size.md). Those read their cells from the store, though the files were on hosts that came back a moment later.
The old rule slowed the crowding only while two hosts in five were absent, and allowed each host its share and one more at once. In the simulation's power cut, six nodes went to the first three of six hosts, and five of them without their files.

## Options

| option | against |
| --- | --- |
| Always wait a few seconds for a silent host. | Every lost host and zone would cost that much more. |
| Wait whenever some host has just begun to answer. | To a new leader all have, so a zone that is lost with the leader would wait. |
| **Wait while hosts keep coming back without their nodes.** | A host that never returns costs its cells 3 s more. |

Only the last was built. A host has restarted if none of its nodes has been up since before it began to answer. While those and the silent ones are over two hosts in five, a silent host's nodes wait until 3 s after the latest return.

## Result

In the same transcript each of the six nodes starts on its own host, the last 0.08 s after that host is back. Another transcript lost three needless starts.

On real processes, 8 hosts with 24 nodes came back 0.4 s apart, under traffic and on a busy machine. No request failed in any run.

| build | runs in which each host got its three nodes |
| --- | --- |
| the first | 1 of 4 |
| the second | 4 of 6 |

**A wrong guess.** The first build took a node that was older than its host's return for a survivor. But a restarted host returns twice: the leader reaches it at its old address, and about a second later reads its new record and
begins again. By then its replacements are older than that. A recent replacement now never counts as a survivor. The simulation's hosts only pause, and so did not show this.

In the second build's other two runs, one and two hosts got no node. We guessed that the leader had noticed them too late. Its log showed the second return again: to begin a host's watch anew
cancelled the starts that were under way there, and their nodes went elsewhere. A new record at the same address no longer ends the watch of a host that answers. On a quiet machine, each host then got its nodes in three runs of three.

## What the even spread costs

Later, three runs in turn with 0.3.0, on five cores of a quiet machine at 300 requests a second. No request failed.

| | 0.3.0 | 0.4.0 |
| --- | --- | --- |
| from the last host's start until the last held request was answered, s | 2.5, 1.9, 2.2 | 3.4, 3.7, 2.7 |
| nodes on each of the 8 hosts | 6, 6, 5, 4, 3, 0, 0, 0 | 3 |

Version 0.3.0 is quicker because it does not wait for the last three hosts, and these cells are too small for their files to matter. In one run on a busy machine, the last recovery was ordered about 1.2 s after the leader had found the last host.
By our reading, the rest is [the read lease](bug-stale-read-after-inferred-exit.md) of 1.6 s, since nobody witnessed the old nodes' exit, and up to 1 s in which gateways send what they held, oldest first.

## J20 stays open

A cell that takes its host down is still not suspended. Giving strikes after a host's restart would pass its test, in which only processes die. On a real machine the black box is a mapping that is lost with the kernel,
and the cells have long gone to another host. Only gateways know which requests were under way, and that was not built.

A node could also send its black box with each report, while a handler has run for long. That would miss a cell that is quick to do its harm. It would also blame a slow handler whose hosts were lost twice by chance.
