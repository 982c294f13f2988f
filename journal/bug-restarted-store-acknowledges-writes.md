# DATA10: A store that had lost data acknowledged writes

**Found by** two independent testers (models), one who checked a record of requests and one who tried others' suspicions.

**How it showed.**

- A node was cut off and fenced. The store restarted on a copy from before the fence, and that node reached it first. 7 of 12 writes got 200, and were gone once the right data was back.
- A gateway that had just started learnt the older store's position. The right store then took itself for the older one, and refused everybody.
- One of three store processes started on an empty disk, and the other two went on taking writes for up to 9 s.

**Cause.** A store served at once, and learnt of a loss only from a client that had seen more. Only the process that had lost data refused anything.

**Fix.** A process that a controller has ever watched starts on probation. Until a controller's witness has shown it a position that it has reached, it takes no write to a fleet's keys and tells nobody its own position.
It knows a witness by its key, so a controller of 0.4.0 ends the probation too. A process that is behind tells the others four times a second, and they refuse fleets' writes until it has been silent for 2 s.

| option | why not |
| --- | --- |
| Wait only if the directory's inode has changed | A snapshot of a disk keeps its inodes. |
| Wait for a fixed time | A partition can last longer. |
| Wait for every controller | One dead controller would stop all writes after each restart. |
| Check every process beside each append | Each write would need all of them, and wait for the slowest. |

**Cost.** After a restart, writes wait for a controller's next call, which comes each second. If the store restarts while no controller runs, cells serve again only once one does.

**What is left.** A controller that was cut off together with the fenced node, or that has a new directory, can vouch for an older store. To that store, such a start looks just like one after the other controllers have died.
While one of several processes is down, or has yet to learn that it is behind, the others take writes. Those are on sound disks.

**Tests.** `TestARestartedStoreTakesNoFleetsWriteUntilAWitnessHasCalled`, `TestAProcessThatIsBehindHaltsTheOthersWhileItRuns`.

## A second look

**Mended: the last second before a stop.** A witness noted the store's position only once a second. It now does so once more as its controller stops, and `sluice up` stops its gateways first.
`TestAWitnessThatIsStoppedKnowsOfTheLastWrite` failed without that. A controller's stop takes one more PUT, or a second if the store is away. One that is killed, or stopped before the gateways, still lacks the last writes.

**Why the vouching stays.** Take two stores with the same bytes, and the same callers. One is an older copy, and all who know better are cut off. The other is the newest, and those processes died at the moment of the copy.
Nothing tells the two apart, for as long as the partition lasts. So a store that refuses the first also refuses the second, until a person says which it is. Every restart of the store beside a dead controller would then stop all writes, to guard against an older disk together with a partition.
