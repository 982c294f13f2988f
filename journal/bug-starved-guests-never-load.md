# Starved TypeScript fleets stayed down, and what else was tried after the storms

An independent tester (a model) tried the mends of [extra calls](extra-calls.md), [starts](one-allowance-for-starts.md), [growth](growth-needs-cores-and-load.md) and [slow hosts](a-move-must-promise-a-gain.md).
Each figure is one run of real processes on a busy machine, so only outcomes and counts mean much.
SERVE80, SERVE81 and SERVE83 are [followed up here](storms-on-starved-hosts.md).

## The bug

Twelve TypeScript fleets, whose app computes for a second as it loads, lost their nodes on two hosts of 0.3 cores. None was back after 167 s, and 59 nodes had ended with `did not load within 20s`.
The leader now leaves waits for a core out of a start's time. But a node timed its guest by the clock, ended itself, and the next began from nothing.

A guest's load is now timed as a node's start is. While its thread is runnable, what it does not get of a core is left out, up to ten times the 20 s.
`TestWaitsForAProcessorDoNotCountAgainstALoad` has the cases. A longer fixed time was not tried: more fleets pass any.

With the mend no load was ended, but only five of the twelve were back in that time. The supervisors were too starved to answer, 46 starts were cancelled, and 24 nodes were given up as not needed.
Our guess is that a cancelled start leaves the allowance while its process runs. That is SERVE81.
On hosts of half a core, ten such fleets were all down after 104 s and 60 starts without the mend. With it all were back within 92 s, after 11 starts.

An app that computes for 4 s as it loads never deploys: its load is taken for code that no handler waits for. That is SERVE83.

## SERVE80: fleets whose starts spin

| on two hosts of one core, four sound fleets lose their nodes beside | they are back after |
| --- | --- |
| five fleets whose repairs hang | 1 s |
| five whose repairs spin | 5 s |
| twelve whose repairs spin | 52 s, and 5 to 10 s in three later rounds |
| the same in 0.5.0 | 4 to 6 s |

This is a cost of the allowance. A start holds its place for 5 s of its own time, and eight that share a core need 40 s for that. None of these was built:

- A bound by the clock on a place, or on a repair's wait, lets all the starts of a real storm begin together.
- One more start whenever all others have had 250 ms is finer than the supervisor's samples of half a second.
- Letting fleets whose last start was cheap go first needs a history that a new leader lacks, and those that spin were cheap before too.

## Other triggers

| trigger | outcome |
| --- | --- |
| Writes to `lanes/` are refused for 20 s on a mock of S3, under 12 nodes | Writes waited up to 6 s, and then went to the nodes' own slots. None failed. |
| Reads of it are too | No write was answered until that ended, since a node's check reads its last slot in the lane (SERVE82). The fleet sent under 200 GETs a second, and was well within 5 s. |
| The same with nodes of 0.5.0 under new relays | They sent 8,000 GETs a second, and were well 15 s after it ended. The budget is in the app's library. |
| A host is cut from the store in a rollout's steps | No request failed. The longest wait was 12.6 s, and 11.0 s in 0.5.0. |
| All three supervisors, of 0.5.0 and with half a core, restart under new controllers | All 24 fleets were back in 30 s, with 30 starts. |
| 36 previews that compute for 0.7 s wake together on two hosts of half a core | All woke, with one start each. Those that took over 20 s needed a second request. A fleet's repair beside them took 6 s. |

## The shared check of the log

It was read, and no hole was found. A check covers the batches below `unsent` as it begins, and all those are closed by then. So their commits came before any loss that it does not see, as with a check for each batch.
No batch leaves while it is under way. A fence or a trim was never this check's to notice: the conditional write of a slot, the relay's refusal and the anchor do that, and they are as they were.

## Changed tests

| test | verdict |
| --- | --- |
| The lossy host | Weaker: its host is emptied for standing still. A quarter of the packets lost one way did not empty it in two minutes, and in a run like it few users waited. A new test loses a quarter each way, and has no other fault. |
| Growth, and transcript 07 | As strict after their rest. A new test has the load from the first moment, and allows the 30 s that the manual states. |
| The slow host's transcript, its judge, and two deleted mutants | As strict. What was deleted tested emptying in turn, which is gone. |
| Two tests of hedges | As strict. They gained the gauge that the product's store has. |
| The catalogue of faults | `TestEveryFaultOnMixedWork` still deals every fault. The default seed may pair them with other victims, and the random runs draw other hands. |
| `askFor` | It follows one refusal without effect, and the wait goes on. The test of a store that only turns slow allows none. |
| A purge's late upload, `send` in Chromium, and the errands' metric | Stricter: each has more cases, or a longer text to match. |
