# Questions between cells

An independent tester (a model) built a wiki whose permissions were in another cell. Copied by mail, a removed member could write for 7 to 44 s more. A call through
the gateway deadlocked on the first try. `sluice.Ask` runs `App.OnAsk` on a snapshot of the other cell, and its answer waits for that snapshot's proof, as any read's does.

A snapshot takes no turn. That removes the obvious deadlock, and leaves two others.

## Askers can fill the node

A handler that waits for an answer keeps its place at the gate, its slot in the black box and its memory. With all places taken by askers, no question can begin.
So questions have a gate, queues and slots of their own, a quarter as many. Since a question cannot ask, whatever holds those always ends.
`TestCellsThatAskEachOtherDoNotWait` fills every place with handlers that ask each other, and fails if questions share their gate.

Giving up the asker's place while it waits was not built. The place stands for a SQLite connection's memory, which the asker still has.

## A cell that must migrate first

A migration needs the turn. Say `a` and `b` both lag. Each one's handler migrates its cell, uncommitted, and asks the other.

| option | why not |
| --- | --- |
| Wait for the turn. | That is the deadlock. |
| Migrate the snapshot privately. | A backfill with `randomblob` or the time gives values that are never saved, and each question repeats the work. |
| **In an app with `OnAsk`, commit a cell's migrations before its handler runs.** | Chosen. It costs each migrated cell one more commit. |

Whoever has the turn of a lagging cell is then running no handler. A question queues a migration, and looks again until anybody's has been committed.

## No answer

An error would have most handlers answer 500. Another node's failover would then count against the release, and be recorded under the request's idempotency key.
So a question without an answer ends the transaction as a failed read from the store does: 503, and a void trial. Likewise the wait is not the app's time, or a
failover of 3 s would make every asker a stuck handler. An app that can do without the answer sets a deadline.

That deadline at first did nothing for a cell on the same node, because a job that has begun ignores its caller's context. The Go test had only a cell that was away.
A TypeScript test that raced `ask` with a timer found it.

## Trials

Recording the real request's answers with each sample was not built. A new release asks new questions, and samples would hold data of cells whose purge does not drop them.
The first run that asks has the question put to the real cell, and the others get that answer. A sealed process has no network, so an open question ends its run, and the
holder sends the trial again with the answer. A handler that asks n questions in turn is run n + 1 times on the first process.

The first test of this gave an odd answer one time in ten, and waited for a trial to meet it. It stuck in CI: a busy host tries each input only once. Its replacement needs one trial.

## Measured

`BenchmarkAcrossCells` in `test/faults/across`, six runs on one machine of 32 cores whose host was contended: its processors waited for 57 to 414 s in all during a run.
Eight nodes took about 1,700 writes a second, and the store 20 ms.

| ms | p50 of each run | p99 of each run |
| --- | --- | --- |
| a read | 1.0, 1.1, 1.3, 1.6, 2.4, 5.0 | 10, 8, 24, 10, 33, 31 |
| a read that asks | 1.6, 1.8, 2.0, 2.5, 4.0, 7.8 | 27, 27, 32, 27, 49, 61 |

A question adds about 0.6 times a read. The asked cells were written twice a second, and an answer waits for a write that it shows, so the p99 is near a write's wait.

With answers kept for reuse, as a mutant does, `TestQuestionsAndTheFeedNoticeNoRollout` fails.
