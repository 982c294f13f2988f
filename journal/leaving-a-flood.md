# Rolling back from a release that floods the store

## The problem

A rollback from a release that writes more than the store takes needed 30 s at best, and sometimes never moved. The test has four nodes of 256 MiB, and writes
75 MB a second through a link to the store that takes 40. Each figure is one run, on a machine that was heavily loaded by other work.

| change | until every cell had moved |
| --- | --- |
| none | nothing had moved after 123 s |
| the gate, one step for all nodes, and a handoff that stalls writes | 9.0 s |
| also: large commits wait while the log is half a second behind | 5.0 s |
| also: those that have waited go on only while under 4 MiB is unsaved | 3.1 s |

The first three changes were measured only together.

## The gate

The release's own lag closed `logs_keeping_up`. Only a release with a verdict had its troubles waived, and a flood earns none. To treat every release that is
rolled back as broken would also waive fresh reports, against the promise that a rollout pauses while health is unknown. So only lag is waived, for
a rollback, and only within 10 s of lag on a release that it is leaving. It is waived for all nodes, since they share the store. A target must still be saving.

A deploy still waits. From outside, a flood and a slow store look the same, and a slow store should hold a rollout.

A quarter of the fleet at a time would leave three quarters filling the store, during steps that each need it. So all nodes move in one step, which waits up to
1.5 s for the last successor.

## The handoff

It packed long tails, streamed what had come meanwhile, and packed again if the heir had no room, all while writes went on. On a node that has fallen behind
it now stalls the writes to its ranges, and streams the tails without packing them. Stalled writes go to the heir, so they are served by the good release.
Refusing them was simpler, but a node that is only briefly behind in an ordinary rollout would then fail requests. Closing the ranges early would hold reads too, and cannot be undone.

## The backlog

That left 9 s, because a mark is saved after all that is before it, and a node took commits until a quarter of its memory was waiting. No change to the handoff can shorten that.

| option | why not |
| --- | --- |
| Fence the node, and drop what is unsaved | Its saved tails must then be read and packed through the same store. |
| Let the giver drop its unsent batches | It would need new rules for what an heir may be given. |
| Refuse commits once the log is behind | A client that writes large values in a closed loop gets 503s, where it used to wait. |

Chosen: a commit of 64 KiB or more waits before it is logged, in place of after. Small commits never wait for this, so an outage of the store treats ordinary
traffic as before. A flood of small commits can therefore still build the whole backlog, and so can a node built with fa2ef7c, which has neither stall.

Stalled commits are in memory and in no tail, which the first version overlooked. The second bounded them by half of `TailBytes`, and so refused
a burst that the tails had room for: 15 MiB of 16, during a pause of the store of one second. They now get all the room that the tails have left, or that half if it is more.

It also let a stalled commit go on only while under 4 MiB was unsaved, though a new one went ahead whenever the lag was under half a second. A node that wrote 50 MiB a second to
a store that kept up never got below that, so its stalled commits waited for as long as the writing went on. Now one of them goes on for each slot that is saved. The table above is from before these two changes.

The simulation's oracle dated a commit from just before the call, and found the stalled ones a second late. It now notes the stamp again when the call returns.

## A flood that the store keeps up with

An independent tester (a model) had four nodes of one core each rewrite 1 MB at every write, 250 times a second in all. Their logs kept up, but their checkpoints did not. Each figure is one run on a busy machine.

| change | until the fleet was ready |
| --- | --- |
| none | a quarter of the cells had yet to move after 17 s |
| a flooded node offers its heir no head start | 7 s |
| also: a node that cannot pack in time counts as flooded, so all move in one step | 2 s |

Successors were shown as "copying". We first suspected the packs, which a successor on the same host only links. What it waited for was the offer, which packs long tails and sends the rest at the pace that a busy node allows.
