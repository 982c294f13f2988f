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

## What that fix broke

An independent tester of the fix (a model) found the first three of these. The last was found by reading.

| how it showed | cause |
| --- | --- |
| After a short outage, a consumer that took 2.5 s a POST got 29 of 200 entries in a minute. | A repeat that outlasted 2 s did not change the size of later ones. |
| One POST failed after 2.5 s. Its 69 cells then took 35 s, at one POST each. | No other cell's success let them share a POST again. |
| In a quiet fleet, a second entry on which the consumer hung was found by halving, at 30 s a step. | One cell's hanging POST counted as an outage. |
| A cell's POST that was too long for 30 s was repeated whole, for good. | As in the first row. |

**Fix.** Every POST changes its line's `pace` when it ends. For each 2 s that the consumer spends on repeats which it takes, twice as many cells may share one, until the line is empty.
The consumer counts as away only once two cells' POSTs have hung, with none taken since.

**A wrong guess.** Leaving out POSTs of one cell failed the test of an outage, which begins with four of those: 600 cells took 165 POSTs. So did counting only when a POST begins.

**Cost.** If the consumer is slow and also hangs on an entry, some cells can share that entry's POST again, and wait another 30 s. So can some after two earlier entries have hung, with nothing taken since.

**Tests.** `TestASlowConsumerCatchesUpAfterAFailure`, `TestAPostThatIsTooLongForItsTimeIsMadeSmaller` and `TestASecondEntryOnWhichTheConsumerHangsHoldsUpOnlyItsCell`. Each failed before its fix.

## Overlapping repeats swamped a consumer

**Found by** an independent tester of the mend (a model).

**How it showed.** A consumer worked on one POST at a time, for 6 s each. 150 s after an outage of 8 s, 494 of 500 cells still waited.

**Cause.** Another repeat began every 2 s until eight were open. They queued past their 30 s, and each timeout began another.

**Fix.** A repeat is overlapped only if one of its cells has hung before. And once repeats that begin with three different cells have been slow to fail, their line sends one at a time,
until the consumer takes any POST within 2 s. The tester's case now drains in 60 s.

**Not chosen.** A lower bound on open repeats only moves the speed at which a consumer is swamped. Counting timeouts, not cells, would let one hanging entry close its line.

**Cost.** An entry that first hangs in a repeat holds up its line for those 30 s. With three hanging entries in a line and no POST taken quickly, each holds it up for 30 s a try.
After a slow failure, such a consumer can still get eight repeats at once, until three have timed out.

**Test.** `TestAConsumerThatWorksOnOnePostAtATimeCatchesUp`. Its three cases failed before the fix, and each of the two rules has a mutant.
