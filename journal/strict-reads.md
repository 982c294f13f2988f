# Strict reads, and why the lease stays

**The problem (K2.1).** A node answers reads on a lease, which its clocks measure. If its machine and a gateway's are suspended with all their clocks, and it is replaced meanwhile, it [answers stale reads](bug-stale-reads-after-a-shared-pause.md) for 3 s, or 8 s on a slow store.

## No read can be both always fresh and free of the store

Take any way of answering a read that does not wait for the store, and a run in which it answers. The read has consulted some machines.
Now take a second run, in which just those machines stop, with their clocks, at the moment before the read. Others replace the node and save a write. That needs only the store, since a failover must survive the loss of any hosts.
The stopped machines then go on, and what the others have sent them is still on its way. Each is in the state that it had in the first run, and gets the same messages, so the read gets the same answer, which is now stale.

So a read that is never stale must hear, after it came, from something that no failover can do without. More clocks or pings only change which machines must stop together.

## The options

| option | a read | verdict |
| --- | --- | --- |
| Keep the lease. | a median of 0.8 ms on the S3-like store | The default, with its assumption stated. |
| Every read waits for a batch. It would delete 440 lines, and the fencer's wait. | 28 ms there, in a prototype. At 5 s a call, 10 s, and 555 requests failed in the simulation. | Not for all: a slow store is an ordinary fault, and a shared pause is not. |
| Every read waits for a GET of the node's record. | 26 ms in the simulation. At 5 s a call, 53 requests failed. | No quicker, and a second kind of proof. |
| Every read asks a quorum of supervisors. | not tried | A failover would then need that quorum, and so would not survive the loss of most hosts. |
| The second, for a fleet that asks for it | as the second | Chosen, as `strictReads`. |

## How it works

All that shows a cell's state already ends in one call, `Writer.Unfenced`: answers, questions, a rejection's release, sockets' messages, listings and operators' queries.
A strict writer takes only one proof there: a saved batch that was first sent after the transaction. A fenced node can save none, which is also why it can acknowledge no write.
The monotonic clock only orders those two events in one process, and no pause changes their order. Reads that wait together share a batch, and a write's own batch serves it.

**It is a release's setting,** as the limits are. A switch that took effect at once could not say when every node had it, and a rollout does. A rollback to an earlier release turns it off, and says so.
Previews have their parent's. The fencer still waits out the lease, so a failover takes as long as before.

**Older processes.** A program of 0.5.0 ignores the setting. So does a new program under a supervisor of 0.5.0, which drops the field on its way, so the node's protocol is the wrong thing to check.
A node reports whether it is strict, and no cell goes to a release while one of its nodes is not. The verdict cannot be forced.

**Cost.** A read takes as long as a write, and none is answered while the store is away. A node that only reads sends batches as one that writes does.

**Tests.** `TestAFencedNodeWhoseClocksStoodStillAnswersNoStrictRead` is K2.1's test: with the lease the node answers, and with strict reads it learns of its fence. In `TestStrictReadsShareABatchAndAWriteNeedsNoSecond`, 100 reads take one batch.
`TestStrictReadsWaitForTheStoreAndNeedANewProgram` has real processes, a program of 0.5.0, a paused store, a failover and a rollback. No machine was really suspended.

**A second reader** (a model) checked the proof. A read that consults every host is no exception, since new hosts can take the node over. Under 90 s of random faults with the key set, the record of 13,054 answers of 200 fitted the promises.
A supervisor of 0.5.0 [could stop a fleet's repairs](bug-old-supervisor-stops-strict-repairs.md), and now gets no such node.
