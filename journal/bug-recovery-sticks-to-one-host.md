# A recovery was ordered for ever to a node that could not finish it

**Found by** an independent tester of the storage core (a model). It was seen at 870be305 too.

## How it showed

A host lost its way to one of three store processes, and a node there died. The replacement started on the same host and could save its own log, so it counted as well.
Each recovery timed out and was ordered to it again. A quarter of the cells stayed down for as long as the cut lasted.

## Cause

A failed recovery counted against nobody, and a repair prefers the host that has the files.

## Fix

Once a node's recovery has kept failing on one host for 10 s, while the leader had the store, that repair prefers any other host. The time doubles for each further host,
so a starved store gets few more nodes. The patience of each order goes on doubling too, so a recovery that is merely long still ends.

Giving up on the taker was not built. It may hold some of the ranges already, and those it can serve.

## Cost

A recovery that shows no progress for 15 s may move to a host that lacks the files.

## Tests

`TestARecoveryLeavesHostsThatLackAPartOfTheStore`, in internal/sim.

## A recovery that got on was begun again

An independent tester of the storms' mends (a model) had the simulation's store swap one lease in two seconds. Once a taker held some of the ranges, each order that ran out of time started *another* node, which raced it for the rest.

A node now reports how many slots it has read, tails it has saved and leases it has moved for lost nodes. The order's time runs from the last report in which that rose. It then has as long again as it had been getting on.
Without that addition, pauses between the node's own retries still ended it, and four nodes began.

| the store's other calls | before: nodes that began, and virtual time | after |
| --- | --- | --- |
| are reset | 3, in 58 s | 1, in 45 s |
| hang | 5, in 107 s; 83 s at an earlier commit | 1, in 107 s |

Against calls that hang, further nodes were further tries, and could be faster. A host that lacks a part of the store is left after 16 s in its test.
**Not counted** are reads of lanes, which relays mostly make, and the bytes of one long call. So a recovery that spends its whole time in those is still ordered again. A preview's count is not believed.
It was not run on real processes with a slow link. The test is `TestARecoveryThatGetsOnIsNotBegunAgainElsewhere`.

## SERVE20: A node that saves but cannot read

**How it showed.** A recovery can also succeed on such a host. A cell whose pack was in the store process that the host lacked then stayed unserved until the cut ended. The tester's script failed in that way, for 1 of 40 cells.

**Cause.** A holder was judged only by its log.

**Fix.** A node reports a pack whose reads have had no answer for 10 s. The leader asks the store for the same key, as it does for a log's slot. If it is answered for 30 s while the node is not, the node is given up, and its replacement goes to another host.
Nothing is done if no host is better, if most hosts have had that trouble, or while the node restores a megabyte a second. A handoff would spare the node's other cells a failover, but it needs the gate open and the giver's store whole.

**Tests.** `TestCellsLeaveAHostThatSavesButCannotReadThem`, which fails with its mutant, `TestNoNodeIsGivenUpForAPackThatTheLeaderCannotReadEither` and `TestCellsStopMovingWhenNoHostCanReadThem`, in internal/sim.

**Cost.** The cells are down for about 40 s, and the node's others fail over. Reports have one more field. A preview, or a node of an earlier library, stays where it is.

### That fix had two gaps

An independent tester of the controller's fixes (a model) found both.

**With many packs, the cells stayed.** The node forgot a pack that nobody had asked for in 10 s, and named another, which began the leader's 30 s again. The node now keeps asking for the pack that it names,
so only an answer ends its report (`TestAnUnreadPackIsReportedUntilItIsAnswered`). That costs at most one read of a byte for each report, while the fault lasts.

**A rollout went on meanwhile**, and gave the cells to a new node on the same host, whose count began again. Such a holder now closes `all_ranges_held` (`TestARolloutWaitsForANodeThatCannotReadItsCells`).
So deploys and drains wait until it reads again or is given up, which it is not if no host is better. A rollback that skips the stops does not wait.

A burst of users' cold reads also began the 30 s again, as if the node were restoring. Now only a restore does.

**The tester's two scripts still fail.** Their fault lets most reads of packs through, and about 2% of requests fail. In a traced run, each pack that was named got its answer within about 20 s, most of them at once.
So the node is named only now and then, it keeps its cells, and a rollout steps in the gaps. A host that loses only some of its reads is still not left. Why the fault leaks was not found.
A wrong guess was that a read of no bytes is sent differently. It is not.
