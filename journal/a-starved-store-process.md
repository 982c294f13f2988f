# One starved process of the store

With 1,000 nodes, [one of twelve processes of the store was starved](full-size-of-0.4.0.md), and the leader started 1,966 nodes in four minutes.
**Everything below was only simulated.** A simulated start costs the store no handshake, so the needless starts were reproduced, and the collapse was not.

## Cause

The leader holds a wait against a node only while the store works, and it took its own renewals for the proof. Those go to one key. If that key's process is well, every node that cannot save looks like a fault of its own.
The gauge is no help either, since it goes by a median. So each such node was given up, and another was started, which met the same store.
A successor that could not open its log was also charged to its release, as one that did not become ready.

## The simulation

A twelfth of a fleet's keys turn bad for three minutes, in the middle of a rollout of 24 nodes on 6 hosts. The test allows no start beyond the rollout's need. The table counts those, and in brackets the holders that were given up.

```sh
go test ./internal/sim -v -run StarvedStoreProcess
```

| | calls take 4 to 20 s | four in five are lost | all are lost |
| --- | --- | --- | --- |
| before | 98 (22) | 67 (30) | 122 (17) |
| limits on starts | 18 (11) | 15 (11) | 16 (3) |
| those, and a replacement must first have saved for 11 s (dropped) | 25 (10) | 16 (9) | 16 (3) |
| the limits, and a probe of the node's next slot | 1 | 11 | 1, and the release was judged bad |
| the limits, and the probe as it is | 0 (0) | 0 (0) | 0 (0) |

## The limits

They were not measured apart.

- No successor starts while a holder cannot save. The gate would let no step use it. Rollbacks, the successors of a broken release and the emptying of a slow host are excepted, since they may be the cure.
- The store is in doubt while a holder cannot save, and most hosts have had such a node within a minute. One zone of three that has lost its way to the store does not bring that about.
- While it is in doubt, only as many holders that cannot save get a replacement as may be given up at once: an eighth of the fleet, or three. An empty node gets 40 s to save, and one that does not become ready is not charged to its release.

We had expected the successors to be the whole storm, but many of the starts were replacements of holders. We then believed that those could not be avoided, since the first holders that cannot save look just like ones on a host that is cut off.
For a while the test's check was therefore skipped as a known issue. That belief was wrong, and the check is strict again.

## The probe

Before it blames a node that cannot save, or does not become ready, the leader reads the keys that the node waits for. If the store answers eight times in a row, the fault is the node's, and it is replaced as soon as before.
If not, the node is excused. To give a holder up would gain nothing then, since its fence needs the same keys. In the second row of the table, such recoveries went on failing for up to three minutes.

The first version missed four things.

- **A save waits for more than its slot.** The node also reads its record and an earlier slot, to see that the store still has its log. Its report now says which slot.
- **Ten seconds of grace were too few.** After slow answers, a node gives a call 11 s or more before it repeats it. An excuse now lasts 30 s. An outage of the whole store keeps its 10 s.
- **The janitor fenced a live node.** It saw an empty node's log stand still for 30 s, and then read the leases, which lasted until the store was well. By then the node was saving, and had just been given cells.
  No write was at risk, but the exit counted as a crash of the release. The leader used to give such a node up long before. The janitor now looks again after the leases, and first waits as long as those took.
- So an exit no longer counts against a release while the store is failing the node's keys.

## What remains

The probe reads. If a process of the store is slow only to write, or only to take new connections, it answers the leader, and only the limits apply. The real one did overflow its queue of connections.
While a node waits for a starved key, its cells can save nothing.
