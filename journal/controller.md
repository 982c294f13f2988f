# The controller

## What came from other operators

| Source | What it does | What Sluice does |
| --- | --- | --- |
| Elastic's operator, `upgrade_predicates.go` | Each check before a restart has a name, and the failing names are reported. Pods that are already unhealthy may be restarted when the budget is spent, so that a fix can get in. | The gate's conditions have names that the status, the metrics and the tests share. A broken release's own nodes are waived, and no others. |
| Elastic's operator, `expectations.go` | It records its own actions, and does nothing until its cache shows them. | Reports carry a nonce. When ranges move, the present nonce becomes a barrier, and only reports above it count. |
| Kubernetes' disruption controller, `DeletionTimeout` | A granted eviction is forgotten after two minutes, and its comment says that this needs synchronised clocks. | A claim has no timeout. It ends by what nodes report, or when one of its nodes is given up. |
| Akka.NET's shard allocation, pull request 4600 | During a rolling update it prefers new nodes, and does not rebalance. | Cells move only to the new release, one old node to one new one. Shrinking, rebalancing and splits wait for the rollout. |
| Argo Rollouts' analysis | An inconclusive result pauses the rollout. | Not taken for lack of traffic, which would stop every quiet fleet. An unproven canary passes and goes on being judged. One that looks worse is held for up to 10 s. |

## Evidence is asked for

A step needs a report from every node that is newer than the last step. With one-second heartbeats, 180 steps would
wait up to 180 s for them, so the end of a step asks every node at once. Only that design was built. The runs below are
`sluice bench many-nodes` on one shared 32-core machine with a 20 ms store, 30,000 cells and no watch:

| Nodes | Step | Requests/s | Rollout | Failed | p99.9 | Commit |
| --- | --- | --- | --- | --- | --- | --- |
| 180 | 1 | 2,000 | 30.0 s | 0 | 90 ms | 2d857b1 |
| 1,000 | 5 | 1,000 | 37.3 s | 0 | 90 ms | 9166ed4 |

The median step at 180 nodes took 152 ms. It has three store round trips in a row: the claim, the tail's pack and the
lease. A finished claim stays in the record for a second, so that the next claim replaces it in the same swap. Asking
costs nodes times steps: at 1,000 nodes the controller used about 1.8 cores. A pass of the planner at that size takes
1.2 ms (`go test ./internal/controller/plan -bench Plan`), so only the last report of a round wakes it.

## Wrong guesses

- **The barrier can rise when the order returns.** The simulation's seeds 289 and 336 had a handoff whose call failed
  and that went on at the node, and the next step was claimed on reports from before it ended. The barrier now also
  rises when a report shows ranges that changed with no successful order to explain it (83b1945).
- **A node is either a spare or a holder.** Between an order and its next report it is neither, so every first deploy
  and every repair started twice the nodes that it needed. Such nodes now count as arriving (83b1945).
- **Once the store is back, a node that still cannot save is at fault.** Nodes come back from a shared fault one by one.
  After 8 s without the store, a healthy fleet of four was fenced whole. The memory of a widespread fault now lasts 10 s
  (83b1945), and log appends are sent again every second however long the outage.
- **An exit with an error is a crash.** In seed 304 an earlier leader had fenced the node, and a healthy release was
  judged bad. A crash now counts only for nodes that this leader started. If the release does crash, so does the
  replacement.
- **Provisioning needs no pacing.** A thousand nodes acquiring 65,536 leases at once kept the leader's renewals from the
  store: 859 orders timed out, the standby took over, and the first deploy took 27 s. Ranges are now taken 24 nodes at a
  time.
- **A repair should start at once, wherever it can.** After a power cut on 13 machines, the first host to answer got 12
  replacements on two cores, where they went silent and were replaced again. 21,000 requests failed. A host now gets more
  than its share only slowly while others are still arriving, and a silent node on a crowded host is replaced elsewhere.
- **`watch: 0s` can wait for evidence whenever the fleet was recently busy.** One request before a deploy cost a 2.3 s
  wait. It now takes a request since the deploy.

## Judging a release

The release is looked at again after every report, so an ordinary 95% test would get many chances to be wrong. The judge
uses the lower end of a Wilson interval at three standard deviations, and wants three failures at least. With old and new
failing equally often, and a look after each of the first 100 requests, it condemned 0, 0 and 3 of 2,000 releases at error
rates of 0.1%, 1% and 5% (`TestEqualReleasesAreSeldomCondemned`).

On real processes, with four nodes, 40 writes a second and no watch, `deploy --wait` ended with the verdict after:

| Release | errors | crash | hang | slow | migration | never ready |
| --- | --- | --- | --- | --- | --- | --- |
| Verdict | 0.9 s | 0.6 s | 3.5 s | 2.9 s | 0.9 s | 15.6 s |
| Rollback | 0.6 s | 0.9 s | 0.9 s | 0.7 s | 0.7 s | 2.5 s |

That slow release was condemned on three requests, which one stall of a busy machine could also produce. A verdict on
latency now takes `minRequests`, or 10 s in which every request was slow (2d857b1).

## A deleted fleet leaves a record

The bucket's delete is unconditional, and an attempt whose reply was lost may land later. Deleting the
record of `pr-7.notes` could then delete that of the next preview of that name. The record is swapped for an empty one
instead, of under 200 bytes. The cost is one key for each name that was ever used.

## A host that stays broken

`TestARolloutEndsDespiteAHostThatStaysBroken` failed in two of its ten cases, and was narrowed (73694a1) on the belief that waiting was right
in both. It was not: either would have kept a drain or a fix from ending, with nothing for an operator to do but kill the node.

| case | what went wrong | now |
| --- | --- | --- |
| A serving host reaches no other host. | Each successor failed to copy, was blamed and replaced, without end. | After two, the node lets go of its leases and the third takes them, as a preview's successor does. The rollout ended after 69 s. |
| All of a fleet's nodes share a host that the controllers cannot reach. | Most nodes were silent, which was read as a cut-off controller. | One silent host among many that answer is the host's fault. The rollout ended after 15 s. |

Going through the store at the first failure would be quicker. It was not chosen, since the successor may be the one at fault, with a hung disk,
and would then get the cells. Both cases are in the test again (ae06a6d).

## A release that no longer starts

A broken release was one with a verdict or a run of crashes. An upgrade test found a third kind: a release that had served well, whose nodes
had all ended, and that could not start again. Repair kept its cells on that release and the gate waited for repair, so the deploy of a
fix never began. Three failed starts in a row now make a release broken too. Starts that a host refuses count, since the program may be
missing, but only towards this: counted towards a verdict, one host's full disk would condemn a healthy release.

## A recovery that never ended

On an emulated arm64 machine whose store was saturated, twelve replacements in a row were given up and no range was recovered. Each one's own
burst of lease swaps delayed its log by 2.5 s, which was taken for a node without the store. Its patience now doubles with each failed recovery.
With two nodes killed, behind a proxy that served one request at a time, the fleet was ready again after these seconds:

| store requests a second | 100 | 67 | 50 | 40 | 33 | 25 |
| --- | --- | --- | --- | --- | --- | --- |
| fixed patience | 21 | 35 | over 90 | over 90 | over 90 | over 90 |
| doubling | 18 | 24 | 29 | 40 | 75 | over 90 |

At 25 a second, 128 swaps at once queue for longer than a record's 5 s timeout. Nothing narrows that burst yet.

## The surge in mid-step

The surge counted nodes that hold nothing. On two cores a step is slow enough for reports to arrive in the middle of it, when a node and its successor
both hold ranges, and `TestANodeThatHangsWhileStoppingKeepsUsingTheSurge` saw one node too many. Such a pair now counts as one surplus node, and so
does a node that was given up while stopping, until it has exited.

## Two things that a preview's leader got wrong

- **When credentials lapse was known only to the leader that had issued them**, so after a change of leader they were never renewed. Carrying the time
  through the supervisor was considered. The node's uptime against the session's length needs no state and no wall clock, and was chosen (f40856d).
- **A preview that could not start was tried every 10 s until it expired**, and kept a place among those that may be awake. It now sleeps, and tries once for each waking (b0763d3).
