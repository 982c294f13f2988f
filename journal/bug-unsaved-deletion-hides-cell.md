# DATA2: A backup left out a cell whose deletion was never saved

**Found by** an independent tester of work across cells (a model).

**How it showed.** A node was cut off from the store, ran a deletion, and died. The cell lived on. A backup, `fleet query` or `fleet mail` of that second had exited 0 without it.

**Cause.** A range's listing waited until the last commit of each listed cell was saved. A deleted cell is not listed, so nothing waited for its deletion.

**Fix.** The listing waits for every cell of the range, since absence is state too.

**The same mistake.** When a query could not read a cell's image and took a snapshot, "the cell is empty" left as an error, and so with no proof. It now shares the code of an operator's reads, which proves refusals too.
Images and reads of the past also wait now for the note of the failover that brought their range, as an answer to a write does.

**Cost.** A listing of some cells may wait for one more batch of the log.

**Test.** `TestNoCellIsLeftOutBeforeItsDeletionIsSaved`.
