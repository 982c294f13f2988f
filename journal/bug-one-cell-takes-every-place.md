# SERVE4: One cell or range took all of a node's places

**Found by** independent testers of the storage core, of work across cells, and of the known issues (models).

**Cause.** A job keeps its place at the gate, and its slot for large values, while it waits. Nothing charged them to what it waited for.
Giving a place back during a wait is no cure, since the place also bounds SQLite's memory.

| how it showed | fix | test |
| --- | --- | --- |
| A stuck cell's reads held all 64 slots. Other cells waited 10 s, and got 503. | For each slot that a cell holds beyond its first, others have a spare one, up to a quarter more. A free slot goes to the cell with the fewest. | `TestAStuckCellsReadsLeaveSlotsToOtherCells` |
| Two stuck cells stopped all questions. Four would stop all requests, or eight in `App.Admit`. | A cell gets another place only while it has fewer than are free. | `TestTwoStuckCellsLeavePlacesForOtherQuestions`, `TestAFewStuckCellsLeavePlacesToOtherCells`, `TestCellsThatAreStuckInAdmitLeavePlacesToOtherCells` |
| Reads of a range that the store failed filled the gate. | The last eighth of the places is not for a range that has many jobs waiting for data. Its further jobs wait aside, for up to 20 s. | `TestARangeThatCannotBeReadLeavesPlacesToOtherRanges` |
| The askers of one stuck cell filled the gate. | If the gate is full, a job wants in, and a question to a cell has been open for 0.75 s, that cell's latest asker is undone and gets 503. The first 32 stay. | `TestAStuckCellsAskersGiveWayToOtherCells` |
| Askers had every place, and waited for migrations that needed one. | A migration or `OnRestore` that a question waits for goes first, and may take an eighth more places. | `TestAskersThatHaveEveryPlaceDoNotKeepMigrationsOut` |

The numbers are for the default limits. Each rule has a mutant in `internal/node/sharemutants_test.go`. The testers' five scripts pass.
A lone cell has as many places and slots as before, which the tests check.

**Options.**

- `internal/base/quota` gives one cell at most half of a pool. That would have halved a lone cell's slots.
- Refusing a range's jobs, as askers are, would fail requests that only wait for a slow store after a failover. A job's range is known before it enters, so it can wait. Whom it will ask is not.
- Having the gateway repeat an undone asker would run its handler many times a second.

**A wrong guess.** At first a wait for a slot counted as one for the range's data. Four stuck cells then kept the rest of their range out: `TestReadsThatWaitForSlotsAreNotHeldAgainstTheirRange`.

**Fault suite.** It passed at cb372ec8, before the change. With this change alone, but for the mend of that wrong guess, all 107 tests of `test/faults` passed in one run, on a busy machine. They passed again with that mend and the fixes of SERVE5.

**Cost.** Slots and places can hold a quarter and an eighth more memory, and three transactions of the largest kind can run where two did. A range whose reads are slow has seven eighths of the places.
When over 1,024 handlers ask one cell that takes over 0.75 s, some are refused that could have waited up to 2 s for a place. Each transaction takes the gate's lock once more. That has not been timed.

**What is left.** Shares halve, so about a dozen cells that get stuck one after another still fill a gate. Askers are charged to a cell, so those of many cells in one failing range can fill it too.
An awaited migration still needs a slot if it is large. These were found by reading.

## The askers of a busy cell were undone

An independent tester of that fix (a model) had 90 clients ask a cell whose `OnAsk` took 110 ms. A quarter got 503, where all had been served. Handlers that asked with a deadline of 0.9 s were undone too.

**Cause.** A wait in the cell's own line of questions made it slow. The places then went to further askers, which were undone in turn.

**Fix.** A cell is slow only if it has also answered none of the node's questions for 0.75 s. An asker with a deadline of up to 2 s is never undone, since a job may wait that long for its place.

**Not done.** Ending only the question would let every asker with a deadline go on. But an app that answers such an error with 500 would have its release blamed for overload.

**Cost.** The askers of a cell that keeps answering can fill a node, as in 0.4.0. So can a steady flood of askers with short deadlines. Each answer takes the gate's lock once more.

**Tests.** `TestABusyCellsAskersAreAllServed` and `TestAskersWithAShortDeadlineGoOnThoughTheyFillTheNode`. Each fails without its safeguard.

## Why reads that spin still take every core

The sixth script sends 12 reads that never end, and wants their cell to have two cores at most.
Until its time is up, such a read cannot be told from one that computes for a second less. A lone cell with reads of that kind is to have every core, so the spinning ones get them too.
Go cannot stop a goroutine afterwards. So within one process, only a limit of two computing reads for every cell would pass, and that undoes [reads on snapshots](reads-on-snapshots.md).

Replacing the node would free the cores only until the cell's next reads came, and then again for as long as its clients kept asking. Neither was built. In the script, other cells' requests all succeed.

## Reads now begin with half of the cores

The argument above missed that a cell can earn the other cores. Its reads get half of them, and at least two, until one has ended in time. Reads that only wait are let go once the process has been seen
three times in a row with fewer busy goroutines than that. A read that ran out of time still counts, since it may still run. The cell begins anew whenever it has been idle.

The sixth script now passes: the cell kept 2 of 4 cores, and other cells' median stayed at 2 ms. Its first run failed, with a third thread runnable in two samples of ten, on a machine with a load of 170.
The next read was looking for room every millisecond, so that pause now grows to 50 ms. The run after that passed, but the load differed too.

**Cost.** Four reads of a second each that come together to an idle cell, on four cores, take two seconds. **What is left:** a cell whose other reads keep ending has earned every core, and can then spin on them. So can any cell on a node of two cores.
`TestReadsThatMayAllSpinGetHalfOfTheCores` tests the rule.

## The three holes that were left

| hole | rule | test |
| --- | --- | --- |
| A cell whose reads keep ending had earned every core, and could spin on them. | While the node has had a request for another cell within 10 s, a cell's reads that compute leave a quarter of the cores, and at least one. Reads that were seen to wait no longer earn anything. | `TestReadsThatSpinAmongReadsThatEndLeaveCoresToOtherCells` |
| Shares halved, so a dozen stuck cells filled a gate. | The last eighth of the places is for cells that have fewer than two. By default it now takes about 64 further stuck cells. A stuck write has one place anyway. | `TestADozenStuckCellsLeavePlacesToOtherCells` |
| The askers of a cell that keeps answering, or of many stuck cells, filled a gate. | Once a full gate has refused a job, it is *jammed*. Askers that have waited 50 ms then keep half of the places, whomever they ask, and the latest give way. The jam ends a second after the last has. | `TestAFloodOfAskersLeavesPlacesToOtherCells` |

Each test fails with its mutant. In the last, 200 askers a second meet 64 places, and from the sixth second every request of a cell that asks nothing is served within 250 ms of virtual time.
With 100 ms in place of 50, such requests still waited up to 650 ms: places were freed too slowly to work off the backlog.

| other option | why not |
| --- | --- |
| Hold reads back once some have run for much longer than the cell's others. | A burst of reads that spin is inside before the first is overdue. |
| Leave a quarter always. | A lone cell would lose that much for nobody's gain. |
| Undo a busy cell's askers as soon as the line is long. | That was the first fix's mistake. The jam begins only once requests fail anyway. |

**Cost.** Each request hashes its cell's name once more, and a write reads the clock. That has not been timed. Others still suffer for the second or two before a jam. In one, an asker of a sound cell can be undone too.

**Two cores cannot be shared in this way.** Take a cell with one read that has computed for a second, and a second read that arrives. If that waits, one slow read holds up the cell's others, which snapshots are there to prevent.
If it begins, both may spin, and Go cannot stop them. We keep the first promise, so a cell's reads can always have two cores, as its writes can.

**What is left.** Askers with a deadline of up to 2 s are still never undone, so a steady flood of them can fill a node.
