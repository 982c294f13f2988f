# SERVE9: One entry, or one cell, held up other cells' feed

**Found by** an independent tester who followed up a reviewer's suspicions (a model).

**How it showed.** The consumer hung on any POST with one cell's entry. Twenty other cells' entries came after 91 s or later. And beside a cell with 40 slow reads, idle cells' entries waited up to 7.4 s.

**Cause.** Repeats went one POST at a time, and found a bad entry by shrinking, which costs 30 s a step if the consumer hangs. The sender read cells one after another, each in that cell's queue of readers.

**Fix.** The cells of a POST that takes over 2 s to fail are repeated alone. A repeat that has taken 2 s no longer holds up the next, and up to 8 of a line may be under way.
A read that takes over 100 ms is left behind, and its cell gets a POST of its own.

If the consumer hangs on everything, sending each cell alone would make its return slow. So a POST that began after such a failure, with none taken since, is only halved.

**A wrong guess.** The first rule asked whether other POSTs had been taken while this one hung. That is so for the last POSTs of every outage: 600 cells then took 239 POSTs.

**Cost.** Cells that share the first POST with such an entry still wait for its 30 s, which the consumer is allowed. Four such POSTs at once take all the places for first tries for that long.
A consumer that hangs can have 20 POSTs open from a node, not 6. After one slow failure of a busy consumer, that POST's cells take a POST each.

**Tests.** `TestAnEntryOnWhichTheConsumerHangsHoldsUpOnlyItsCell` and `TestACellThatIsSlowToReadHoldsUpOnlyItself` fail without their safeguards. `TestAConsumerThatHasHungOnEverythingGetsSharedPostsOnceItIsBack` guards the outage.
