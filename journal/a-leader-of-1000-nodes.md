# A leader of 1,000 nodes, and a lost zone's orders

[The full-size run](full-size-with-a-roll-call.md) left three things untraced: why a lost zone's recoveries were ordered over 0.9 s, what the leader does before the first step, and 1.5 s of a rollback.
None of the changes below was timed on a quiet machine, alone or together. The figures are from that run's logs, from the simulation, and from profiles on a busy machine.

## A lost zone's orders

A node is given up 1.5 s after its first question that goes unanswered. [The roll call](roll-call.md) had let polls be up to a second apart, where they had been 270 ms.
A zone that is lost in mid-step keeps that step from ending, so no roll call follows. Each node's 1.5 s then began with its next poll. A fleet of 700 nodes is polled that seldom at all times.

The leader now asks all of a host's nodes when the host's pulse is overdue: it has taken twice as long as the last, and 50 ms more.
`TestALostZonesNodesAreGivenUpTogether` cuts off 56 of 160 simulated nodes. After 1.9 s all have their orders. Without the change, 35 have none.

Dating a node's silence from its host's last answer would gain up to 0.3 s more. It was not built, since a shorter break in the network would then cost a failover.

The test's first version passed without the change, which its mutant showed. Its cut had spared the giver, so the step ended, and the roll call found the silent nodes.

The takeover's own round trips are unchanged. The median log was read 0.04 to 0.14 s before the read lease ended, so saving a trip before that would gain nothing by itself.

## The leader's work

These are shares of the leader's processor time with 500 nodes on 56 hosts of one machine, before the changes.

| work | share | change |
| --- | --- | --- |
| Each plan before the canary sorted every range of every holder, only to add up their rates. | 23% of the first 8 s | The counters are added up. It was then 4%, with 180 nodes. |
| Each poll chose a relay among all hosts. | 7% of the later 16 s | Once for each group in each pass. |
| Each plan formatted the names of the sealed processes for each holder, and worked out rates while it sorted. | about 8% of the first 8 s | Once for each set, and once for each node. |

Two more changes follow from reading the code, and their gain was not measured. Nodes that were asked together went on reporting together, so their next polls are now staggered.
And a plan gave a roll call 20 ms, and then asked every unheard node for a report. A large fleet now gets 40 µs for each node.

With 1,000 simulated nodes a rollout at default settings then takes 24.4 s, in 200 steps of 44.6 ms:

```sh
go test ./internal/sim -run 'MeasureSteps$/default' -v -args -step-nodes 1000
```

## What one machine did not show

We expected a step of about 70 ms on real machines. A run of 870be305 with 30 million cells had steps of about 230 ms, and a wait of a second after each, which has since been mended.
The simulation has no processors, and our one machine had one gateway where that run had 30. Three causes remain.

- **Greetings.** Each gateway makes a TLS handshake each second with each of 250 waiting successors. That was 14% of a gateway's time, and checking the outcomes was 30% of each of the leader's passes.
- **The rest for memory.** Among 1,000 new nodes, one is usually warming fast enough to look like a leak. That held the rollout for 2, 8 and 3 s.
- **200 steps.** The phases before them took 17.8 s, so 30 s leaves 60 ms for each. Steps of 50 nodes took no longer than steps of 5.
  The default stays at half a per cent, since a wider step gives more cells to a release that goes wrong after its canary. [One that widens](a-default-step-that-widens.md) was later built, and taken out again.

## Where 25 to 26.5 s go at 180 nodes

| part | s |
| --- | --- |
| the rehearsal and the watch, as set | 15 |
| the upload, the first start and the last exit | 1.1 to 1.3 |
| the rehearsal beyond its 5 s, and the canary beyond its 10 | 0.5 to 0.7 |
| 179 steps | 8.2 to 9.7 |

Each holder samples for 5 s from when its successor is up, so the rehearsal's excess is mostly the spread of the starts. In one trace on one machine, the comparison ended before the last holder's sampling.

23 s needs a step of about 35 ms. The append, the order's round trip and telling the heir take 30 to 35, and every node must then answer. We found no way there that keeps one node a step and that rule.

## A rollback

The leader's log has the rollback on every cell after 2.33 s. The command then counts the cells that the replaced release wrote to, which by our reading of the code is the other 1.5 s.
It now prints its result before it counts. The benchmark still times the whole command. Its p99.9 comes from its wide steps, which [were chosen](wide-steps.md) over a rollback that counts and takes a second longer.
