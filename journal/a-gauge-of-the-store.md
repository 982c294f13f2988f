# A gauge of the store

## The problem

An independent tester (a model) made every call to the store take 2 s. Nothing was answered, though at 1.7 s everything was. With the store away, requests hung for up to 62 s.
On a store that took 15 writes a second, lost nodes' cells never came back (N37). All three came from fixed times.

| fixed time | what it did |
| --- | --- |
| An attempt got 2 s, and one at a record never more than 5 s. | On a slower store each was given up and sent again. In a queue, the repeats made the queue grow. |
| A node's check of the store counted for 5 s from its start. | It took two round trips and a pause, so at 2 s it was always too old, and no batch counted as saved. |
| A read lease lasted 3 s from a batch's sending. | Every read waited for an append. |
| A log that was 1 s behind "could not save". | No node was a fit taker, and the status said `Down` and blamed each node. |
| An order got 5 s. | A recovery was ordered again, of another fencer, and both did the work. |

## When to repeat a call

Each process now gauges the store, with reads and writes apart. A hung call is repeated if a later one has been answered, or if it is the newest. TCP detects loss in much the same way.
In a queue nothing is overtaken, so nothing is repeated. In an outage the newest call is the probe, and its answer has all the others repeated within 250 ms.
A call also gets three times the longest of the last three answers.

Two of three nodes were killed, with 171 ranges, in the simulation (`go test ./internal/sim -v -run ComeBackOnAStoreWithAQueue`). Times are simulated, and each row adds to the one above.

| change | 15 writes a second: recovered after; longest queue | 25 requests a second |
| --- | --- | --- |
| none | 81 s; 30 s | 172 s |
| the gauge | 27 s; 15 s | 97 s |
| one note for many leases, and a window for writes alone | 39 s; 4.8 s | 56 s |
| longer leases and overlapping checks (below) | 46 s; 4.4 s | 78 s |
| the controller excuses lag, and orders stretch by the latency when they are given | 47 s | 68 and 73 s |
| orders stretch while they run, and by their number of ranges | 33 s; 4.4 s | 52 s |

The window for writes makes the recovery slower, and keeps the healthy node's writes from waiting 15 s. Prompt reads had kept the one window wide open.
The fourth row was a surprise. The log showed orders running out of time and going to other fencers. Our first cure read the latency too early, before the recovery had made its own queue.

A caller that is alone, such as a standby controller, would never hear a store of over 5 s. So once in 20 s, one repeat at a silent store gets 10 s.

| option, only reasoned about | why not |
| --- | --- |
| Longer fixed times | A dead connection would cost that long on every store. |
| Keep the first attempt, and send a copy | Attempts are closures that are not safe to run twice at once. |
| A probe of the gauge's own | It would have to write, to say anything of writes. |

## The check of the store

Stretching the 5 s would have weakened two things that rest on it: how soon a deleted fleet's stray node falls silent, and how a purge finds lanes. Both only need a bound on when a batch was *sent*.
So a check now vouches for the batches sent within 5 s of its start, and only the time by which they must land stretches. Its two reads go side by side, and checks overlap.

## The read lease

It is a second more than two calls take, up to 12 s. At first we let a fleet's deletion wait for that, and two tests of deletion failed at their limit of 15 s. So a lease also ends 8 s after the last check began.
The fencer's margin of 100 ms covered 3% only of 3 s, which we noticed by reading. It now grows with the lease. A gateway's doubt lasts 14 s, not 5.

**The cost.** If two machines' clocks all stop at once, which the guarantees assume away, stale reads could last 3 s. On a store that takes seconds they can now last 8 s.
Keeping 3 s would have every read wait for an append. At full size gateways cannot hold so many.

Longest waits in simulated seconds, when the store slows all at once (`-run TurnsSlow`):

| | at first: reads; writes | later: reads; writes |
| --- | --- | --- |
| 2 s, own slots | 4.0; 4.0 | 0.002; 4.0 |
| 2 s, lanes | 4.5; 4.0 | 0.002; 2.4 |
| 5 s, own slots | 10.0; 11.0 | 0.002; 10.0 |
| 5 s, lanes | 11.2; 11.5 | 0.002; 6.1 |

A failover there takes 17 s at 2 s a call, and 40 s at 5 s. A lost host takes 27 to 35 s, and 63 to 65 s. Gateways hold requests for only 20 s.

## Who is blamed

A starved host sees a slow store too. So the leader and each host is one witness, and most must agree. The gate still goes by the plain lag of 1 s, so a slow store holds rollouts, as before.

## Refusing

A node refuses users' new requests once its log has had nothing taken for 9 s. It goes by the log and not by the gauge, since a full store still answers reads.
A gateway refuses a request for a dead node once its own calls have gone unanswered for 10 s. Requests that were already waiting wait on, since their writes may yet be saved.

## On real processes

The command was `sluice bench sick-store --cells 2000 --rate 300 --settle 1s --warmup 4s`, three times for each build, all at once on a busy machine. Each trouble lasts 30 s.

| | 0.3.0 | with the gauge |
| --- | --- | --- |
| 2 s: longest wait | 27, 27, 29 s | 4.4, 3.9, 4.1 s |
| 5 s: longest wait | 33, 33, 33 s | 12.5, 13.2, 12.7 s |
| away for over 10 s: longest wait | 20, 20, 20 s, until the store was back | 42, 23, 27 ms, for a 503 |
| half of all calls get 503: calls a second, over those before | 2.3, 2.0, 2.0 | 2.3, 2.6, 2.0 |

**The last row has not improved.** That store refuses half however few calls it gets, so each takes two attempts. A store that limits its rate was not tried here.

**Refusing has a price.** 0.3.0 failed no request in an outage of 30 s. Now all fail that come after the first 10 s.

**A slow store was taken to be away.** At 5 s, one of those three runs refused 93 requests. We guessed at an append that had to be read back, and stretched the 9 s by the slowest recent answer. Two of six runs still refused 64 and 96.
The next guess was that a node on a lane had heard no answer at all, since its checks were given up after 2 s. They now get 10 s, and none of eight runs, of 18 s each, refused any. The cause was not traced.
In one of the six, an outage that began 9 s after the slowness held some requests for 20 s. The stretch is the likely cause.

## One note for many leases (N34)

[A note for each range](positions-for-late-facts.md) cost a failover a GET and a PUT for each. That entry rejected one note for each lost node, because a taker may die before its note lands.
A lease now says whom it was taken from, and the taker's fencer saves the note again, beside the fence. Two failovers of 64 ranges make at most 16 requests for notes, where they made 256.

The old note also caught a lease from before its holder had left the range unheld. A node now says in its record that it lets ranges go, and its fencer then reads each range's note.
That adds a round trip to a preview's falling asleep. Our first version saved the owed note after the fence. That cost a round trip, and `TestCrashLoopDoesNotBlockItsFix` failed.

## A handoff that meets a failing range (N35)

It looked for failing ranges once, before it began. Now it keeps looking, and lets go of the other ranges whenever the store holds one up, also in the handoff's own checkpoint.
