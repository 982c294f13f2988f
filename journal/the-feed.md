# The feed

Search and analytics need many cells' data in one place. An independent tester (a model) sent changes to a warehouse from the app. After a restore
the cell's counter had gone back, and the warehouse dropped a fresh edit as a repeat.

An entry is now a row in its cell. A node reads many cells' rows, waits for their proofs, POSTs them, and then removes them. That costs a cell one more read and one more
commit for each POST that it is in. A cell is in one POST at a time, which begins with its first row, so order needs no agreement between nodes.

## Epochs

An epoch must rise even if the cell has forgotten everything, as after a purge, damage, or a backup's restore into a new fleet.

| option | why not |
| --- | --- |
| a counter in the cell | A deleted cell would have to stay for ever. |
| a random number | A consumer could not tell a late POST of an old epoch from a new epoch. |
| the lease's revision | It begins again in a new fleet. |
| **the last epoch plus one, or the cluster's clock in ms if that is more** | Chosen. |

The clock matters only where the cell has forgotten. It never goes back, but nodes' copies lag, so a deleted cell stays for 5 s after its last epoch began.

## A consumer that stays away

Bounded room, no failed request and no lost entry cannot all hold for ever. Dropping the oldest entries would lose what was confirmed as saved. Always failing the request
would let a search index stop the app. So at 64 MiB in one cell `Emit` returns `ErrFeedFull`, and also writes one `gap` entry into the transaction. A handler
that fails undoes that, and the feed stays whole. One that goes on cannot hide the gap.
The aim was that such a consumer costs bounded room and no requests. That holds for a handler that goes on. Having `Emit` return nil would make it hold for all, but an entry that the app took as saved would then never arrive.

The timer that has a cell's next holder go on is a write each time that it fires. At mail's fixed second, an outage would cost a commit a second in every cell that waits.
It is set ahead by half the wait so far, up to five minutes, and a test allows a cell 20 commits in ten minutes.

At first that timer was all that told a new holder of the entries. An independent tester (a model) killed the nodes two minutes into an outage. The status then showed no backlog, although
64 MiB of entries and a purge still waited, and they came late once the consumer was back.

| mend | verdict |
| --- | --- |
| a flag in the engine's index, like that for sockets | It would also end the timer's commits, but changes the stored format. Not built. |
| the leader remembers the last backlog | It would go on showing one that has been sent, and the entries would still be late. Not built. |
| **a node that has gained ranges reads each cell that wakes within five minutes** | Chosen. It reads one cell at a time, in the background, and only in a fleet with a `feed.url`. Each such cell was about to be opened for its timer anyway. |

On the simulated clock, ten minutes into an outage, the new holder now reports the backlog within a second, and makes no commit for that (`TestANewHolderReportsAndSendsWhatWaitsWithoutItsTimer`).
The search's cost in a fleet with many timers was not measured.

Cells whose POST has failed go to a second line, whose POSTs shrink to a quarter at each failure and double at each success. With one line, an entry that the consumer
always refuses fails every POST of its node: a mutant shows that.

With two lines, a sound cell's repeat still waited 100 ms for each cell that the consumer kept refusing. Such a cell now goes to a third line, once two POSTs of it alone have failed
with a success of another's between them. Sorting by the number of failures was considered, but in an outage sound cells gather failures as fast. Going by 4xx was too, but a consumer may answer 500 to an entry that it cannot take.
On the simulated clock, a repeat behind 100 refused cells now arrives within 0.5 s. The price is up to ten more small POSTs a second from a node.

## Smaller choices

- **The URL comes with the leader's orders,** so a wrong one is mended without a rollout. A node drops entries for lack of a URL only after two later orders, since the first may predate the change.
  That wait filled the small outbox of a new preview, so a preview, which never has a URL, now drops them at once.
- **The key is a secret of the fleet's.** One derived from the cluster's secret would need a command to show it, and would change at each rotation.
- **No redirect is followed.** A 302 to a page for signing in becomes a GET that succeeds, and the entries would be gone.
- **`sluice dev` and the test kits** read production's fleet file, so they ignore a URL on another machine.
- **A purge waits for the consumer** before it erases the name. Otherwise an outage would leave the consumer with the data for good.

## Measured

`BenchmarkAcrossCells`, in the six runs of [Questions](questions.md#measured): 1,480 to 1,770 entries a second over 8,000 cells, and 18 to 21 entries a POST.
The time is from the start of the request until the consumer has the entry.

| ms | p50 | p99 | longest |
| --- | --- | --- | --- |
| at rest | 79 to 99 | 136 to 229 | 169 to 526 |
| during a deploy | 76 to 95 | 134 to 408 | 1,147 to 1,352 |

A node gathers entries for 100 ms. The longest times in a deploy fit the timer, by which a cell's next holder learns of waiting entries after a second.
