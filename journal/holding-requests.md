# Holding requests behind Sluice's own work

**Problem.** [An independent check](check-of-sick-and-heavy-fleets.md) failed twice. On a store of 5 s a call, a write of 2.4 MB kept its cell for 20 s, and the cell's other requests got 503 after 10. A failover there took
40 s or more, and gateways held requests for 20. A large cell's backfill had the same effect on a busy host.

| option | verdict |
| --- | --- |
| Fewer calls in a large commit | Its check of the store must follow its upload, and its swap must follow both. Overlapping the checkpoint leaves three calls of four, which is still 15 s. Not built. |
| Let the next handler run during the upload | Its commit would lie in the log on top of one that may never take effect. Not built. |
| Stretch the 10 s by the store's latency | It does nothing for a backfill. And two such commits pass the 30 s in which an attempt must begin. Not built. |
| Lengthen those 30 s | Cells would keep every request's id, and purged names would stay, for as much longer. Not built. |
| **Leave out the time that is Sluice's own, and then ask for another attempt** | Chosen. |

A transaction says when it reads, migrates or commits, and those who wait for its cell do not count that time. After 20 s in all, the node **postpones** the request. That is a refusal which asks the gateway to try again.
So is a backfill's long wait for memory. A wait behind a slow handler ends as before.

A gateway then holds the request for up to 2 minutes. It also holds one for 24 calls' time on a slow store, up to the same limit. Each attempt gets a new window of 30 s, but only if no earlier one can have run, and only while the
last window is open. Without the second rule, a gateway that had been suspended could send a request whose client had long gone elsewhere.

## Result

One of four nodes was killed under 40 writes a second. These are counts, from one run each on a busy machine. No write was lost or repeated.

| each call takes | before: 503; 504 | now: 503; 504 | longest wait now |
| --- | --- | --- | --- |
| 5 s | 269; 68 | 0; **48** | 60 s |
| 2 s | not run | 0; 0 | 26 s |

**Requests that were on their way when the node died still got 504,** if the failover outlasts their window. Their cell may have forgotten their ids by then. In fact its age stands still while nobody holds it, but
the gateway cannot know for how long. The failover itself is no faster.

## What went wrong

- **The check then failed in another way.** No request was refused, but one socket closed. Its client was stuck in a long frame, since the gateway had stopped reading for a cell that was behind. The gateway pinged it all the
  same, and the client's library hung up when it could not write its pong within 5 s. Such a client now gets a pong, which needs no answer. The check's next run passed, with 19,803 requests.
- **My first version lost the order of a cell's requests.** A waiter woke twice a second to look at its cell, and each time went to the back of the channel's queue. A test of tasks found mail starved, after the change had been merged.
- **It could also have run a key's write twice.** I found that by reading. A cell keeps a key for the promised ten minutes and one more, so a late repeat that was held for two would have found none. A request with a key now keeps
  its first window, and gets 503 after those 30 s. Keeping keys for 13 minutes would lift that, but purges and deleted cells' mail go by the same time.

## A second look

Three ways to answer the rest were weighed, by reading alone, and none was built.

| option | why not |
| --- | --- |
| Keep keys for 13 minutes, and give a keyed request new windows | It would answer every keyed request. But a key that a program of 0.3.0 recorded lasts 11, and a gateway cannot tell who recorded one. A late repeat could run twice, where today it gets a safe 503. |
| The new holder credits a request with the time for which the range's age stood still | It would cover requests without a key too. It changes the link, and what purges and restores assume of late attempts. |
| End the failover within the window | That leaves about four calls to the store, where it takes ten or more. |

## Remembering ids for longer

The credit would be too small, by our reading: a taker knows that the age stood still only from the fence on, and finding and fencing a lost host can take the whole window.

So the gateway asks ahead. While the store is slow, it marks each request without a key as **extended**. The cell then keeps its id for 135 s in place of 45, and the gateway may retry it for 2 minutes. A quick store pays nothing.

- A node of 0.3.0 does not know the mark, so an attempt there ends the extension.
- No single attempt is good for over 30 s.
- The fence that stands for a damaged cell's lost ids now lasts 135 s too.

One of four nodes was killed, 40 s after the store had begun to take 5 s a call, under 150 requests a second. The store was quick again 80 s later. Each row is one run on a very busy machine, and the checker passed all three.

| build | writes with a key | 503 | 504 |
| --- | --- | --- | --- |
| the gateway goes by its own calls to the store; clients wait 1 minute, and 36 gave up | half | 954 | 210 |
| the leader tells it the latency; clients wait 3 minutes | half | 723 | 74 |
| the same | none | **0** | **0**, of 19,415 |

The first row was a wrong guess. A gateway that follows a leader seldom calls the store, so it cannot know in time. The leader now sends its own reading with the routes.

Requests with a key are as before, for the reason above. Of the second row's 503, the new node gave 69 for a closed window, and 462 after a wait of 10 s for the cell. We did not find what those waited behind, nor whether all had keys.
A fourth way was weighed for them, and not built: a late attempt could also heed keys that expired under 90 s ago, if cells deleted those later. But a program of 0.3.0 may have deleted the key already, and purges keep keys by their own count.

A request also still gets 504 if the store turns slow only after it was sent.

Tests: `TestALostAttemptIsRetriedLateOnlyIfItsCellStillKnowsIt`, `TestAnExtensionIsForRetriesAndEndsAtAnOlderNode`, `TestAnExtendedRequestTakesEffectOnceThoughItsRetryIsLate`.
