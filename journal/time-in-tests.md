# Time, crashes and deploys in the test kits

**Problem.** A test of a run that sleeps for a day had to wait a day. The kit for TypeScript could not crash or deploy at all.

## Which clock moves

| option | why not |
| --- | --- |
| the cluster's clock | It is built to resist jumps: the leader, the store and each host would all have to agree. History and samples would expire too. |
| `testing/synctest` | It needs a fake network, and does nothing for TypeScript. |
| firing each timer that is due within the span, early | A timer that sets itself again, and a run's second sleep, would be timed from the wrong moment. |
| an offset on the timers' clock alone | Chosen. Timers, runs and all retries read only that. |

The Go kit's node is in the test's process, and the other kit's is in a real cluster. So the logic is in the node, and both kits send it one order. The offset is in a file, so that the node after a crash has it before its first request.

Guests add the offset to `Date`. Go's `time.Now` cannot move, so the node adds the offset to each time that a Go app gives. Adding it only to times with a monotonic reading was rejected:
`time.Now().UTC()` has none, so a repeating timer would be due at once, for ever.

## When the clock may move

It goes to the next time at which a cell is due, and waits there until no timer, letter, task with a result or step is under way, on this node or on one from before a deploy.
Going on after a short wait was rejected, since a test would then depend on its machine's speed. After 30 s it fails, and says what it was waiting for.

- Two kinds of upkeep wait for real time: the sweep of a cell's requests, and the removal of delivered letters. Their timers found nothing to do and were set again, so the clock crawled. Once the clock has been advanced, they are put off.
- A task whose node has died is given up after seconds of real silence. A kit's node does so at its next check, since it knows of the exit.
- `deploy()` returns once the cells have moved. `deploy --wait` also waits for the old node, whose step the test may be holding up on purpose.
