# Slow, throttled and unsound stores

All of this landed in b41e7ea.

## The leader's times

The controller blames a node only while the store is steady, which meant that the newest renewal was under 1.5 s old. A
renewal ages for its own round trip, the rest of 0.5 s, and the next one's round trip: 1.7 s on a store of 600 ms. So such a
store was never steady, and nothing ever failed over. A standby had the same flaw at reads of over a second.

| option | |
| --- | --- |
| Longer fixed times | Every cluster waits longer for a leader, and notices an outage later. |
| Renew as soon as the last renewal returns | Helps at 600 ms. With one write a second to a key, each renewal then spends its whole second being refused. |
| Renew every 1.1 s everywhere | No refusals, but a quick store's leader has 0.6 s less margin for a stall. |
| **Times that follow the store** | Chosen. The others were only reasoned about. |

The leader adds a *grace* of twice the median of its last five renewals, and writes it in the record, so that a standby waits as much
longer. One outage is one long sample, and does not move the median. After a 429 or 503 it rests a whole second between renewals for a minute.
On a store of 20 ms the grace is 40 ms.

## Throttling

Twenty writers, each with a write every 40 ms, on a store of 20 ms, for ten seconds of simulated time
(`TestAttemptsFallWhenTheStoreIsThrottled`):

| | attempts | accepted |
| --- | --- | --- |
| no limit | 4,980 | 4,980 |
| half of that allowed, before | 6,818 | 2,534 |
| with jitter, a first wait of 100 ms after 503 or 429, and no hedge for a second after one | 3,470 | 2,534 |

Our first test had writers that never paused, and the old code passed it: a writer that is always waiting for the store cannot
send much more. The rise comes from writers with time to spare. For the same reason, nodes that only send a heartbeat
still try more often when refused, up to about three times a second.

A limiter for the whole client, as in the AWS SDK's adaptive mode, was not built. One hot key's 429 would slow every append.

Jitter is drawn from the caller's clock reading. Each simulated process has its own, so a seed still replays.

## One write a second to a key

R2 and Google have this limit. A prototype's study, on 12 real nodes, saw a failover's longest wait go from about 1 s to over 4 s, and proposed to claim further ahead and to merge a fence's swaps.
The simulation now has such a store (`Queue.RestKeys`). With 16 nodes and 1,000 requests a second, in virtual time:

| | no limit | limit | limit, and a note that moves |
| --- | --- | --- | --- |
| longest wait after a node is killed, s | 0.2 to 0.3 | 3.0 to 3.9 (five kills) | 1.3, 1.3 and 2.4 |
| a rollout, s | 0.5 | 7.8 and 9.6 | 8.5 |

- **Most of the wait was not the fence.** The taker wrote its note under `reached/` three times as its leases came, and writes wait for that note. A note whose change is throttled now goes on under a new key.
  Readers always listed them all. Nothing changes on a store that does not throttle.
  Nothing deletes the note that is left, just as nothing deletes the last (CLOUD2). Deleting it is not plainly safe: a reader that had listed it, and not yet its successor, would miss its revisions.
- **The fence's swaps were not merged.** It freezes the lost node's record, and then writes the log's end there, a second later. The freeze must come before the lanes are read, and the end is known only after.
  Serving before the end is recorded would leave the seal as its only copy. I expected that to keep every failover under 2 s, but a node that has just written its own record makes the freeze wait too.
- **Claiming further ahead was tried and left out.** With every remaining node named in each claim, the rollout took 7.1 s for 8.5 s, in one run. Nodes' records were refused 437 times and the fleet's 63:
  a handoff now writes the giver's and the heir's records several times. Its requests still waited only 53 ms.

## The probe

It raced only `If-Match`, and only in a bucket that had no `probe` object yet. Now every role races both conditions on keys of its own at
each start. Nodes start during rollouts, so they keep the check of one round trip.

## Reading what a preview wrote

The controller capped its read of a preview's lease, and the gateway did not. A limit as an argument of `Get` and `List` would make
each caller choose again. Instead the one client that a role opens refuses anything large under `data/`, whoever asks, and for trusted fleets too
(a1ca427). It goes by the stated length, so a lease of 256 MiB costs no memory.

## What only real processes showed

With the leader mended, `TestFailoverAndARolloutOnADifficultStore` still failed at 600 ms. A new leader gave the listing of
each role one second, a listing and a read take 1.2 s, and an abandoned attempt kept nothing. So `sluice ps` never showed a
controller again. The read now goes on after the call that asked for it.

## Why the contract suite was slow

Nearly all of its time was the races on SeaweedFS, where a writer that finds its key locked sleeps for seconds. The client has 128
connections for small writes, so the 480 racers also queued for their turn to sleep. Through eight clients all of them race at once,
and the suite takes a little over half as long. What remains is that server's sleeping, which only fewer rivals would shorten.
