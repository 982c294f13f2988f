# Lost tasks and repeated keys in a cluster of mixed versions

A tester's chaos run swapped a fleet between apps of fa2ef7c and of this version. It had 19 lost tasks and 12 keys that ran again, and only three of the keys were traced.
Its record was not kept. So the run was repeated with each handler noting its node and build, and each suspected cause was then tried alone.

## The runs

Each had 100 or 130 s of faults on real processes.

| apps | roles | runs | keys that ran again | tasks that the checker called lost |
| --- | --- | --- | --- | --- |
| both | this version, or both | 9 | 251 | 6 |
| fa2ef7c | this version | 1 | 37 | 1 |
| fa2ef7c | fa2ef7c | 1 | 47 | 3 |
| this version | this version | 1 | 0 | 1 |

## Keys

Between the two runs of every such key, a node of fa2ef7c had deleted the cell. That is [L5](bug-key-forgotten-after-overwrite.md), and that release's manual says so.

All 16 mixes were then tried of the build that records a key, that overwrites its cell, that holds it for 130 s, and that gets the repeat.

| what befalls the cell | the repeat runs again |
| --- | --- |
| nothing | never |
| a deletion or an import | exactly if fa2ef7c does that |
| a restore | never, since one under fa2ef7c is refused |
| a purge | if fa2ef7c does that, or gets the repeat after this version has [erased the name](bug-key-runs-again-after-purge.md#an-app-of-fa2ef7c) |

## Tasks

Six of the eleven were rightly lost: the run had killed their retired node, which the checker did not notice. The other five ran on fa2ef7c, and a holder of fa2ef7c gave them up
while the store or a host was cut off. These are the tasks lost of ten, when a fault follows a move:

| fault | fa2ef7c holds the cell | this version holds it, and fa2ef7c runs the task | this version does both |
| --- | --- | --- | --- |
| none | 0 | 0 | 0 |
| the store pauses for 14 s | 10 | 0 | 0 |
| the store is cut off for 8 s | 0 to 6 | 0 | 0 |
| the two hosts are parted for 16 s | 10 | 10 | 0 |

The second row is L23. In the last, a task of fa2ef7c [neither names its node nor signals](bug-partition-loses-tasks.md), so a holder cannot tell it from a dead one.

## What was this version's fault

- In the third row, [its heartbeats made that holder lose more](bug-late-heartbeat-under-old-holder.md).
- Three letters came out of order, each after an app of fa2ef7c had served during a restore, which the manual warns against. One of them led to [letters that were lost](bug-old-app-hides-restore-from-settling.md).

Both are fixed. The rest ends when the app is rebuilt, which is a step of the upgrade.
