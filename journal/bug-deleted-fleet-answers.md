# L16, S5: A deleted fleet's node went on answering, and left objects

**Found by** independent testers (models) of the operator's tools, of the control plane and of S3.

**How it showed.** A node was paused while its fleet was deleted and made again. It then acknowledged writes, and showed deleted data. Late writes, paused nodes and relays, and a provisioning
that was still under way all left objects under the deleted fleet's prefix.

**Cause.** Deletion forgot a node that it could not reach, deleted the prefix once, and dropped the fleet's id. A node notices that its record is gone only at its next check.

**Fix.**

- Unless the leader has known every holder and a supervisor has witnessed every exit, it waits for `nodelog.LastAnswer` after it has deleted the nodes' records. By then no node can acknowledge a write or answer a read. Only then is the name free.
- The id stays under `meta/deleted/`, and the prefix is swept 14 times in five minutes, by whichever controller leads. If a host is silent at the end, the sweeps begin again once none is.
- Deletion waits for a provisioning to end.

**Cost.** A deletion takes 8 s more after a change of leader in its course, or if the leader has ever lost sight of one of the fleet's nodes. `TestADeletedFleetsNodesAreNotItsNamesakes` had asked for a deletion
within 5 s beside a running node that nobody could reach, which was this bug. It now allows that wait and one second.

**Tests.** `TestADeletedFleetsNodeAnswersNothingOnceTheFleetIsGone`, `TestWhatLandsAfterAFleetsDeletionIsDeletedToo`.

**Options.** A fence would take 1.6 s, but it lasts only as long as its seals, in logs and in lanes, and a deletion must remove those. A write that lands over five minutes late, with every host answering, still stays.
