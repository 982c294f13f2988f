# A copy does not run until someone says what it is

**The problem** (K1.5). To move a store, the manual had four steps: stop the roles, end the nodes, copy, change the cluster file. Nodes outlive the roles, so a person who skipped the second step had a cluster on the copy
and nodes on the original. Both took writes. A test showed a node that was fenced in the copy saving a write that the copy lacked. It needs only one mistake, so it was the likeliest loss that was left.

[An earlier entry](bug-moved-store.md#k15-nodes-of-the-old-store) found no fix, because the new roles cannot know whether the old store is an original to be spared or a leftover to be stopped. That is right, and its conclusion was wrong: they need not know. They can exit, and ask.

## The rule

`meta/home` lists the addresses that lead to the store. A copy has the same list and another address. A role exits there, and names the two commands.

- `sluice store move` makes it the cluster's store, and closes the old one for good.
- `sluice cluster fork` makes it a second cluster, and leaves the original alone.

One store may have several addresses, so an unknown one gets a chance to prove itself: a mark that is written through it shows at a listed address, or a role that has joined answers it. Roles already answer only those who share their store.
A role that is still starting must not count, or two supervisors that were restarted on a copy would prove it to each other. So the proof asks for a role's name, which it tells only once it has passed this check.
A proved address is recorded, and needs no proof again. A store of 0.5.0 has no list, and the first upgraded role begins one.

| option | why not |
| --- | --- |
| An id in the store | It is copied too. |
| The addresses in `meta/cluster`, as a first design proposed | 0.5.0 reads that object as a string. |
| An id in each supervisor's directory | A new pod has none. |
| Ending the old nodes when the copy starts | That would let a second cluster stop the first. |

## The move

1. Copy everything while the cluster serves. This only shortens the stop, and shows that the target works before anything is closed.
2. Close the old store: roles exit, and the leader's seat gets a grace of a century, which controllers of 0.5.0 respect too.
3. Fence every log, which seals the lanes that it uses.
4. Copy what has changed, and go back to 3, until a pass finds no open log and no change.
5. Mark the old store as left. Only then open the new one.

The first design's order was "fence, then copy", once. That is not enough. A fenced node can still swap a lease and delete the packs that it named, until it notices the fence, so one pass can see the old lease and miss its packs.
Two equal listings with a copy between them show one state. They also show a node whose damaged record could not be fenced, since it goes on appending: after 30 passes the move names a key and stops.

Other traps:

- A lease is copied more than once, and a store can land a write late. So each copy is conditional on the last.
- An object that the old store cannot read is copied as text that passes no check. A missing record could pass for one that never was.
- The target's extra objects are deleted, so it must be empty, a copy that has not run, or a store that this cluster has left. One prefix within another is found by a mark, whatever the endpoints are called.
- Each step swaps `meta/home` from the revision that the command read. So of two moves, or a move and a `--cancel`, one fails.
- A first draft had a move or a fork tell a `sluice store` to refuse all its earlier clients. Two clusters can share one under two prefixes, so a fork would have stopped its original. They now only vouch for it.

A fork keeps the secret. A new one would change the store's own key under the running command, and `cluster rotate` already does that well.

**Cost.** Each role reads one object every 5 s, and one more at its start. Nothing is on a request's path. The cluster serves nothing from step 2 until its roles have been restarted. That time was not measured.

**Tests.** In `TestAMoveUnderTrafficLosesNoWrite`, four nodes take writes while one host's supervisor is down, and each acknowledged write is there once afterwards. `TestAMoveFencesANodeBeforeItsLastCopy` has no role at all.
`TestACopyDoesNotRunUntilAMoveHasBroughtItUpToDate` makes the old mistake. The bucket in these tests is `sluice store` behind a proxy that hides what S3 lacks. Real S3 has not been run.

## What no rule can tell

- A copy at the original's very address has the same record and the same callers. It is [an older store](who-vouches-for-a-store.md).
- A copy that was made before any role of 0.6.0 ran has no list.
- With `--original-gone`, the original cannot be fenced. Whether its nodes run is known only to whoever can reach them, so the person says so.

**A second reader** (a model) checked these three. The original's listed roles could give a copy of 0.5.0 away, but only while they run, and the mistake is made with them stopped.
The tests of copies had all come to fork first, so two of them now also run on a copy with no list.
On real processes the reader killed six moves after 0.1 to 6 s, in a rollout and beside a preview, cancelled the two that had closed the store, and then moved there and back: none of 679 acknowledged writes was lost.
`sluice up` on other ports and a store's new DNS name needed no command. A move that [stood still](bug-overtaken-move.md) did lose data, and is mended.
