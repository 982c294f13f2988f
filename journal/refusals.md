# Refusals are evidence

## The problem

A release needed 12 ms more processor for each write, which was more than the fleet had. The deploy exited 0. Then 43% to 49% of requests got 503, with no
verdict, and the fleet was `Healthy`. A refused request runs no handler, so it is in no series, and 12 ms is within `latencySlack`. Only the autoscaler read refusals.

## Health

Refusals now count as failures do: five of them, and over 1%, for as long as they go on. Nodes count users' refusals apart from those of mail and tasks, which
are tried again. For a node built with fa2ef7c, its count of all refusals stands in.

## What to compare

| option | why not |
| --- | --- |
| The two releases' shares of refusals | A node refuses only once it is a second behind, and steps take 60 ms. The old release is gone by then, and any surge in the next minute would be a verdict. |
| The same, at a like rate of requests | Clients retry a 503, so the rate rises with the fault. |
| Requests served in a second, against the old release's | A host that other programs keep busy lowers that too. |
| Processor for each request served | Refusing costs processor, so a large enough flood raises it on any release. |

Chosen: processor for each request *offered* to an overloaded node, against what the old release spent on one that it served. That asks whether the old release would
have coped with this demand, on what this node got. Surges, retries and busy hosts all lower it. The margin is 1.25, and the overload must last 5 s, or 15 s on one node.

Only the chosen rule was simulated: fleets of 1 to 12 nodes as fluid queues, each with three troubles that are not the release's. Those are surges of up to 30 times,
stolen processor, a costly cell, and all requests becoming costlier. Over 90% of the fleets refuse requests on the new release.

| version | good releases stopped |
| --- | --- |
| first: the old cost over the whole trial, and the other new nodes pooled | 2 of 1,000 |
| the old cost at its worst, also when last heard; and most new nodes must be costlier | 1 of 1,000, and 2 of 5,000 other seeds |

In each of those three, costly cells had become busy on two of three nodes. All 200 releases that need 1.5 to 10 times their nodes' processor were stopped.
The rule cannot tell a release from requests that all become costlier just after its last step, and the simulation does not try that.

## The exit code

With only the verdict, the real test still exited 0: the rollout ended 0.3 s after the canary, and the verdict came afterwards. Three things mend that.

- A wait of 250 ms on average counts as overload, since it comes seconds before refusals do.
- A doubt that may soon be a verdict holds the rollout's end, and not only its steps.
- A release that looks costly rests 2 s each time that its share has doubled, and after its last step. A canary's own processor time is no guide, since it goes
  on being idle, restoring and checking. So this goes by the calls that have become slower in the same cell, which leaves out cold caches and migrations.
  It must add twice the old cost, and half a core in all, so that ordinary rollouts do not rest.

A wrong guess: that needed 20 such calls at first, and a canary that had had exactly its 20 requests had too few. It now needs three. Two nodes under 300 writes a second then
stopped with 25% of the cells moved. With `watch: 0s`, or a release that is less than three times as costly, the verdict may still come only after the last step.

Comparing the projected need with the fleet's cores was dropped. Nodes share hosts, and hosts may share a machine, so the controller does not know how many there are.
