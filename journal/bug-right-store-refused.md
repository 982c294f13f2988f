# H5: After one start without its disk, the store refused everybody on the right data

**Found by** two independent testers of the storage core (models).

**Cause.** Roles that reached the empty store first remembered its position, and a new controller saved that. To the right store it was a commit which it lacked, so it shut itself.

**Fix.** A position is worth defending only once there is something to lose. `sluice store` tells none until it has a fleet's record or data, and a new witness saves nothing until the store has a fleet's record. It still checks every position that it is shown.

**A fault of that fix.** It looked for those keys only at the top, so a cluster under a prefix was never told a position, and an emptied store took its writes. An independent tester (a model) lost 70 that way.
The keys now count under any prefix: `TestAnEmptiedStoreIsRefusedUnderAnyPrefix`.

Under a prefix that itself has `data/` in it, every key then counted. The store now leaves its own cluster's prefix out: `TestAClustersPrefixGivesAnEmptyStoreNoWorth`.

**One of several processes.** If just one started without its disk, and a controller with a new directory led, that process got a fleet's keys and its position was saved. Not saving it would not do, since writes were acknowledged on it.
A witness now leaves an object on each process, under `meta/parts/`, and a new one refuses a store that has only some of them: `TestANewWitnessRefusesAStoreOfWhichOneProcessLacksItsDisk`.
Positions in the store would serve too, but would be wrong in a copy of its objects.

**Cost.** A store that has never had a fleet can be emptied unnoticed. A controller lists the fleets each second until there is one.

**Test.** `TestTheRightStoreIsUsedAfterAStartWithoutItsDisk`.

**Options.** The older of two stores could win. But a disk that was given up long ago, and is mounted by mistake, is the older one too.
