# Every controller, or a person, vouches for a restarted store

**The problem** (DATA10). `sluice store` took writes again once [any one controller had called](bug-restarted-store-acknowledges-writes.md). One with a new directory, or one that had been cut off, knew of nothing newer than an older copy.
So a fenced node's writes were acknowledged there, and lost when the right disk came back. That controller then had the right disk refused, since it had raised its count in the wrong one.
The only way to accept a loss was to stop everything and delete each controller's and supervisor's directory.

## The roll

Each store process keeps a **roll** of witnesses in `witnesses.json`, beside its data, so an older copy has the roll of its time. After a start it takes no fleet's write until all of them have shown a position that it has reached.

- A witness is known by a name that is drawn with its directory. So a new directory is on no earlier roll, and vouches for nothing.
- It joins the roll only while the store serves, and once its file is on the disk. It then replaces any earlier witness of its controller's name.
- Its count waits as a fleet's write does, so it learns nothing from a store in doubt.
- One that has been silent for 30 s, while another calls steadily, is taken off. The other knows more.

| option | why not |
| --- | --- |
| Every object under `meta/witnesses/`, as a first design proposed | Each directory that a controller has ever had left one, so many a cluster of 0.5.0 would need a person for its upgrade. And of several store processes, only one has each. |
| Every listed controller | One that stops cleanly takes itself off the list, so a copy of a stopped cluster would wait for nobody. |
| `cluster forget` takes a witness off, as the first design proposed | A cluster that was scaled down months ago would stop at its store's next restart. The 30 s do the same with no person. |
| An id for each start of the store | It is copied with the store. |

A store with no roll, as 0.5.0 leaves it, goes by the old rule for that one start. Controllers of 0.5.0 are never put on a roll, but one that is on it still vouches after a rollback.

**Cost.** A store that restarts while a controller is down, and was not down for 30 s before, waits for that controller or for `sluice store accept`. Controllers that start meanwhile wait too.
The chart refuses its store beside controllers without volumes, since each upgrade could end so.

## Accepting

`sluice store accept` only stands in for the absent. If one of them comes back and knows more, the store still stops. `--loss` is a separate flag because it ends every node, and a dead controller is no reason for that.

`--loss` puts the time in `meta/home`. A witness's file from before it is void. Running roles exit, logs are fenced, and a supervisor deletes its nodes' directories before it is listed again: their black boxes would have the accepted logs called damaged.
It is a time and not a count, since the same older copy can be accepted twice.

A client that was cut off may come back at any time, with a position from the history that was given up. That must not stop the store again, while a position from a later loss must.
So the upper 20 bits of each life that the store draws come from the last acceptance. Clients of any version send them back, and one with other bits is refused alone.

**Tests.** `TestNeitherANewDirectoryNorOneControllerVouchesForAnOlderStore`, `TestAnAcceptedStoreRefusesItsEarlierClientsAndNobodyElse`, and on real processes `TestAnOlderStoreServesOnceAPersonAcceptsTheLoss` and
`TestAStoreThatRestartsBesideADeadControllerWaitsForAPerson`.
The tester's script for DATA10, with an `accept` for the directory that it deletes, had no write acknowledged by the older store, and the right one was not refused.

## A preview's log end (DATA22)

A host did not read a preview's black box while its node ran, since its files are not trusted. It now does. It reads 72 bytes with a checksum, the node can make no link or pipe there, and a false number can only have that preview's own cells refused.
The tester's script had been served 25 of 30 writes. Now none of three previews was served, and the status of each named the damage.

## No fix for the last seconds

Take two runs. In one, the store confirms writes up to some point, and then everything stops. In the other it confirms a few more, everything stops, and it loses those.
Whoever heard of them has died or lost its memory before it could tell a disk: a controller saves the position once a second, and a host's box is lost with the host.
After the restart, every disk has the same bytes in both runs. So Sluice does the same in both, and the first is a plain power cut, after which it must serve.

The two differ only if each write waits for a second disk before its answer. That is a second store: each write would wait for both, and cells would stay down whenever that one was lost. So these are limits:

- The store loses its last second, and every process that saw it has been killed (DATA10). The same holds for an older copy, if all controllers on its roll stopped hearing within a second of it, and nobody who knows better can reach it.
- It loses the last 2 s of a node's log, and that node's host is lost too (DATA22).

**A second reader** (a model) checked the proof. It holds, but "nobody who saw the writes is left" said too much: a gateway that has passed on the answer may be, and [is not asked](bug-last-slots-are-lost-unnoticed.md#why-the-rest-stays).
That would narrow the second limit, and could not close it.

On real processes, an upgrade from 0.5.0, two kills of every role with different orders of start, and a replaced controller needed no person. `accept --loss` beside a frozen host, which woke after the next deploy, lost none of 982 later writes.
A restart of the store 5 s after a controller had stopped did need that controller, and [the status hid why](bug-waiting-store-looks-throttled.md).

The random fault runs check every answer as before. They now excuse one wait, which the earlier rule did not have: a restarted store beside a controller whose witness has really been lost.
