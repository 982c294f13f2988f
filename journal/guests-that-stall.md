# One handler must not stall a guest's other cells

## The problem

A guest has one thread, and many cells. In the prototypes, an endless loop failed 508 of 564 other requests. A watchdog on wall time failed 950 of 1,951 with no loop at all.
A statement that waits for the store holds the thread too.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| One event in a process at a time | It isolates perfectly, but an idle guest has about 54 MB resident, and each handler or task that awaits a model would hold one. |
| Send events at once, and run them all again after a stall | Every queued event is then undone, and nothing says which one to blame. |
| Interrupt the loop through the inspector | A computation of one second is legitimate, so that could happen only at `limits.handler`, and the others would wait until then. |
| **Send an event only to a guest whose thread is free, and have the guest say whose code runs** | Waiting events are still in the node, and can go anywhere. Only handlers in an `await` need to run again. |

The guest follows callbacks with `async_hooks`. It sends nothing more for a handler that runs straight through. A stall is measured as the thread's processor time, plus
the watchdog's looks that find it blocked. Waits for a processor do not count, so a busy host stalls nobody.

A statement that waits for the store is left running in the node, so that it fetches its bytes. Its guest is told that the event has ended, and the kernel runs the event again.
That happens only while others wait for a guest, and at most eight times for an event.

## Results

`BenchmarkBesideALoop` has twenty clients whose handlers await for 5 ms, while another cell's handler awaits and then loops. On an idle machine of 32 cores with Node.js 20,
none failed, and the longest waits were 124, 136 and 133 ms. The target is 250. That is measured at the node, without a gateway.

On a cluster at 100 requests a second, releases that loop, call `process.exit` or use a cell late were each rolled back, and all 8,555 requests got 200.

## Wrong guesses

- A guest that was ended for a loop first counted as a failure in the background, if its handler had been given up. A looping release was then condemned for "26 of 26 tasks", and a long
  computation that a rehearsal had cut short would have counted too. It no longer does, and the verdict is the rehearsal's, for a hang.
- Replacing a guest that leaks was meant to spare users and still stop the release. It spares them, but releases that leaked 0.2, 2 and 4 MB a request all reached every cell. The memory falls with each
  replacement before the judge is sure, and the replacements are too few to count as errors. A node now reports them, and the judge takes a second one as it takes memory over the limit. The leak of 2 MB was then rolled back in the minute after its rollout, and all 5,408 requests got 200. The other two were not tried again.

## A task that loops

Tasks share a guest, and cannot run again. So ending the guest for one task's loop lost all the others.

| option | result |
| --- | --- |
| A guest, or a worker thread, for each task | Not built. Each loads the whole app, and a node of agents has hundreds of tasks that only wait for a model. |
| A second thread has the inspector end the running script | Of nine kinds of loop, Node.js 20 aborted on seven and Node.js 24 on eight, since its stack of callbacks no longer matched. `--no-force-async-hooks-checks` changed nothing. |
| **The same, after running Node.js's path for an uncaught exception in the middle of the loop** | That path clears the stack. A neighbour finished in 54 runs of 54, on both versions. |

The path is `process._fatalException`, which Node.js does not document. If a later version changes it, the guest dies or is ended 10 s later, which is what happened before.

A loop is stopped after half of `limits.handler`, so that a neighbour's `transact`, which has waited meanwhile, has the other half. V8 drops the promises' callbacks that are due
when it ends a script, so each task is begun and resumed in a turn of its own. A neighbour may still wait for something that the stopped code held, such as a lock. So the guest is retired, and ends after `limits.grace`.

Two faults showed only when the test was repeated on a busy machine:

- With the limits cut to a tenth, 6 runs of 140 aborted. In a loop of `await`s, the interrupt could come just before Node.js added a callback to its stack, and the script ended just after.
  The guest now declines there, and the node asks again 10 ms later. Then 609 runs of 609 passed.
- With the real limits, 2 runs of about 100 lost the neighbours, and the one whose output was kept had printed nothing. The guess was that a repeated interrupt had struck after the loop was over, so the guest now declines unless its thread has been
  busy for a second. A flood of repeats did not bring the fault out, so the cause is not proved. After both changes, 168 runs of 168 passed.
- It came once more, in 29 runs on Node.js 20: a loop in a timer was failed, and 12 s later its guest was ended. About 1,000 runs with tracing did not show it again.
  Reading found one window, in which a repeated interrupt saw a new spell with the old one's starting time. That is closed, but is not known to be the cause.

### The cause of that

Those 12 s were the clue. They are the 2 s after which code that nobody waits for is interrupted, and the 10 s for which the node tries that. So the loop had been stopped, and a second spell had begun that no interrupt could end.

We first suspected the inspector: a lost wake-up, or a termination that V8 cancels. The sources of both gave no such order of events. The cause is in Node.js's `processImmediate`. It moves on in its queue in a `finally`,
which a terminated script skips. The next call begins at the same entry, finds it used, and throws, since there is no entry before it. Node.js calls again for as long as entries are outstanding, which is for ever.
Each throw was blamed on the cancelled task, so nothing was printed.

Two things stopped code there. Each was forced, on Node.js 20 and 24, and lost all five neighbours 12 to 17 s after the loop had failed.

| way | case of the test | mend |
| --- | --- | --- |
| A repeat of the interrupt is accepted. `_fatalException` schedules an immediate that belongs to the stopped task, and that runs just as the repeats are read. | `with-repeats`, which fails without the guard | The guard of one second of wall time, which a starved guest could still pass, is gone. An interrupt names its spell, as a count of idle frames. |
| The loop itself is in a callback of `setImmediate`. No test had that, and it failed each time. | `in-immediate` | In a guest with tasks, such a callback runs as a microtask of its immediate. |

The runs that failed by chance left no trace, so that they took the first way is inferred from their timing and silence. Repairing Node.js's queue from inside the interrupt was considered. It needs private counters, and differs for the first entry.

With those mends, and [a watchdog that times each event by itself](bug-watchdog-blames-the-wrong-code.md), 675 runs of 675 passed: nine kinds of loop, 25 times each, on Node.js 20, 22 and 24, on a busy machine.

## What is left

A task's loop still delays its neighbours, by up to 15 s at the default limits. One that kills its process, fills its memory or blocks in a system call loses them.
By our reading, so would a loop that Node.js itself calls straight from one of its own immediates.
