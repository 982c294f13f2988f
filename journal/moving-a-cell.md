# A cell moves to another cluster behind a fence in its own bytes

## The problem

OPS3: a tester moved a live cell by export, import and delete during 150 acknowledged writes. Two were lost, and 126 went into a new cell at the old place.
Nothing could stop a cell's writes, and nothing could keep its name from being used again. The two clusters share no store, so no conditional write covers both.

## Where the fence is

| option | why not |
| --- | --- |
| A list in the fleet's record, which the leader tells the nodes | It is in no order with the cell's writes, so it needs every node's acknowledgement. It grows for ever, and a backup lacks it. |
| An object for each moved cell, which its holder reads | A read of the store for each new cell, and for each cell after each handoff. |
| A field of the commit's head | Every reader of 0.5.0 refuses an unknown field, so one moved cell would close its whole range to a rollback. |
| **A table in the cell, which its header shows** | Chosen. The log orders it with the writes, and it moves, splits and is recovered as they are. |

A transaction has read the header already, so a cell without a fence pays one comparison of a byte. That byte is the stamp's format, which is 2 while the table exists.
It follows from the schema, so no code that rebuilds or sheds a file can leave the two at odds. The library of 0.5.0 refuses that format, and so fails closed for that one cell.

The kernel has the whole rule: the app's code does not run in a fenced cell, and a frozen one takes no commit but its move's. We first meant to let Sluice's own upkeep through.
But a task's result is upkeep, and would have been acknowledged after the copy was made. So everything is refused, and a frozen cell has no wake time.

What stays in the end is a remnant, so listings, queries, migrations and rehearsals pass it over as they do a deleted cell. It differs in never expiring, and a purge counts it as a later cell of the name.

## Who decides

| option | commits while requests wait | why not |
| --- | --- | --- |
| The new place serves as soon as it has the copy | 2 | To call the move off takes the new place's word that it never will. If that cluster is down, the cell is frozen until it is back. |
| **The old place leaves, and then the new one opens** | 4 | Chosen. Calling off is one commit in the old place, and is exclusive with leaving. |

The command drives the move and keeps nothing, and neither does a leader. Each run looks at both cells, so a leader's death is only a lost call.

- **The node draws each freeze's ID.** With an ID from the command, a late freeze could bring an old ID back after a thaw, and an old copy would then count.
- **The copy is looked at before the old place.** In the other order, a second run could freeze and copy in between, and its good copy would be discarded.
- **The old place keeps its data until the new one serves.** That is a fifth commit, for which nobody waits. If the new place turns out empty, the command stops.
- **410 waits for the fence's proof.** A client that is sent on by a fence that is then lost would make a new cell at the new place.
- **A gateway's retry gets no 410.** Its first attempt may have run, and that record has left with the cell. The client gets 504, and its key finds the answer at the new place.

A late freeze can still freeze a cell again, after its command has died and another has called the move off. That loses nothing, and the next run ends it.

## What travels

The file goes as it is, and not as an export, which drops keys and mail records and is checked as a stranger's file.

- **Keys** expire by their range's age, and their slots hold commit numbers. Neither means anything in another fleet, so the new place renumbers them. Passing them on as an overwrite does would have cut them to 2 MiB.
- **Runs** are not held, since only one copy ever goes on. The step under way runs again with its key, and a started task is lost, as when a node dies.
- **Mail records** travel, so a cell that comes back takes no letter twice. Letters do not cross clusters. So a move is refused while one waits in the cell, or for it. A sender with mail wakes within ten minutes, so only such cells are read.
- **The feed's waiting entries** stay, and are followed by `delete`. They belong to the old fleet's consumer. We did not send `purge`, which would drop them. So they stay in the old place's history after the purge, until that expires.
- **Sockets** stay open while the cell is frozen, so a move that is called off costs them nothing. They close when it leaves, and `OnClose` runs at the new place.

## Beside other features

| feature | what happens |
| --- | --- |
| a restore | It fails for a fenced cell. A fence's commits are upkeep, and a restored file loses any fence that it had. |
| a restore at the new place, to before the arrival | It would delete the only copy, so it fails. The cell records the commit in which it arrived. |
| a backup | It has the fence of a cell that is gone. A frozen cell is in it as an ordinary one. Restoring an older backup passes over a cell that has left. |
| `fleet repair` | The cell keeps the fence of its last whole state. A fence that was only in the lost bytes is lost, as any write is. |
| a purge | It is refused, since it would lift the fence. `--forget` does that on purpose. |
| stored samples | The old place's purge removes them. A refused request is no sample, and a rehearsal's copy ignores a fence. |
| a rollback to a program of 0.5.0 | The cell answers 503. Such a node takes the format for damage, and would let an operator overwrite it. So each cell has a sign in its fleet's store from before its first fence. |

## What a program of 0.5.0 is refused (MOVE1)

At first there was one sign for the fleet, and only imports were refused. A purge or a restore still lifted a fence. A tester (a model) found that a plain `cell delete` was not refused either, and that such a node knows nothing of a cell's arrival.

| option | why not |
| --- | --- |
| Refuse those for the whole fleet | It takes away the remedy that a rollback is usually followed by, and every other cell's erasure. |
| Refuse the rollback | A program's protocol is known only once it runs, and a rollback must not wait. |
| Ask the holder whether the cell can be opened | It cannot tell a fence from damage, and an arrived cell opens. |
| **A sign for each cell, under its digest** | Chosen. It costs one small object a move, and one listing for each restore. |

The leader asks once it has chosen the holder, so no rollback comes in between. A restore leaves signed cells out of each order to an older node, and counts them as failed. That covers a restore which began before the rollback.
A sign is never deleted: its deletion could land after the cell's next freeze. So a cell that has come back is refused too, until a newer program runs. Imports of many cells are still refused for the whole fleet.

## Damage hid a fence

The same tester found that a damaged cell is overwritten blindly, so its fence was not seen. A backup's restore, which is the usual answer to damage, brought a cell back that had left. So did an import, and a purge let a new one be made.
A node now refuses to overwrite a signed cell whose fence it cannot read: `TestDamageLetsNoOperatorOverwriteAFence`. That leaves a repair, which says what it gives up.

## Tests

`TestAMoveCanBeInterruptedAtEveryCall` has 108 cases: each of nine calls is lost, loses its answer, or loses its node before or after saving. The command then goes on, is run again or is called off.
A client writes before each call, and every call is made once more at the end. `fence_test.go` beside it has the features.
`TestACellMovesToAnotherClusterAndBackUnderTraffic` runs two real clusters with four writers, and kills a node, a leader and the command on the way back.

The tester moved a TypeScript cell between two real clusters 20 times, under three writers. After each of the five commits, both nodes were killed and wiped, paused for 6 s or rolled out, or the move was abandoned and called off.
All 2,190 acknowledged writes were there, once. Waiting mail and a held group at either end refused a move, and the old place's samples and bytes went.
