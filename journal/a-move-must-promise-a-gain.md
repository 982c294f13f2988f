# A move must promise a gain

## Problem

At full size on contended machines, hosts were emptied eight times in ten minutes. [One was emptied three times in three minutes](where-the-time-goes.md), since other work took 66% of its processors and its median wait was 33 ms against 16.
Each was taken back within about a minute, filled, and named again. One emptying held a rollout for 10.6 s.

This rule had been mended [twice](slow-hosts.md): a symptom was removed, and mildly slow hosts were emptied in turn. Both left a symptom as the reason to move cells. So the rule was replaced.

## The rule

A symptom still names a host, as soon as before. It then gets no new nodes. It is emptied only if a tenth of its requests of the last 3 s, and at least three, waited over 250 ms, in fleets where such waits are at most half as common elsewhere.
The nearest bound of the histogram is 262 ms.

| option | verdict |
| --- | --- |
| A floor under the wait, with no comparison | Two hosts at full size had waits of 262 ms and 1 s while the whole fleet was slow. A move gains nothing then. |
| The rule only for hosts whose processors are taken | A robbed virtual machine shows as late answers too, and 50 ms of distance is no better a reason. |
| The worst fleet's tenth | A fleet with nine requests would move every other's cells. |
| Never empty a host whose users were not measured | Gateways do not time timers and mail, and an idle host's move disturbs nobody. It is emptied if it has had under ten requests in every 3 s of the last 30, unless it only has its processors taken. |

A disk that fails is left whatever users feel. Emptying in turn is deleted, since the hosts that it was for now keep their nodes.

## No flapping

Doubling from 30 s allows five emptyings in ten minutes. And an empty host looks well, having nothing to be slow at. So one that was emptied must be well for 10 minutes, then 40, then 160, up to 12 hours. One that was only named keeps the short probation.

An empty host still comes back early if it is needed, or to make way for one that is slow now. Two hosts could take turns that way, so none is emptied twice in ten minutes, unless its disk fails.

## What it costs

Users of a host that is slow by 200 ms stay on it, and their fleet is `Degraded`, until an operator drains it. So do those of one that loses a tenth of its packets: on real processes it was named, and kept for the two minutes watched.
Its fault test had expected it to be emptied. That now expects the relay to leave it, and then makes it stand still too.

The judge's tests hold each symptom for ten minutes with a median of 66 ms, and no host is emptied. **This has not run at full size.**

## Large hosts (SERVE87)

It then [ran with 30 million cells](a-thousand-nodes.md), and hosts were emptied 13 times in 15 minutes. The rule asked for a gain, but knew nothing of the cost. Three bad seconds moved 2.2 GB with no copy,
which took about 35 s a host while half of its requests waited 2 s. On a small host the same move is over in a second, which is why no test had minded.

So a host with over 256 MiB of cells must meet three more rules. Smaller ones are treated as before.

1. **Its users must have lost more than the move would cost them.** Each second adds their mean wait beyond that elsewhere, counting only waits over 262 ms, and forgets a 300th of the sum.
   The cost is 2 s for each 64 MiB beyond the 256. For 2 GiB that is 56 s: a mean of 2 s gets there in 30 s, and one under 0.175 s never does.
   At first every host forgot a 300th, so the mean that never got there grew with its size: with 20 GiB, users could wait 2 s for ever. From 2 GiB on, a host now forgets more slowly instead.
   A cap on the cost would also have ended that, but would move the largest hosts after half a bad minute.
2. **A rollout or rollback that is on its way goes first,** for up to five minutes. One that stands at a stop does not.
3. **Its nodes leave in turn, after a copy,** as in a drain. A rollback that begins meanwhile takes its own nodes off the host, and the others wait for its end. After two minutes, the rest go at once.

None of that applies if the disk fails, or if the host's nodes have closed the gate for 3 s on end while a step is wanted, and no sound host's have. It is then emptied at once, as before. A brisk restore does not count as that.

| option | verdict |
| --- | --- |
| A higher floor or a longer run, for every host | A small host that stands still would keep its users waiting, for a move that costs nothing. And no run is long enough where one host is the worst for minutes. |
| The sum, of the share and wait that the status tells | That is the largest share that stands out. It would miss a tenth of requests waiting 8 s behind a median of 66 ms. |
| Take the warm copies off the cost | The guess would be better, but could only empty more hosts. Not built. |
| Let the planner pass over an emptying in a rollback, unless the gate is closed | The slowest host closes the gate for a moment after every step. And the nodes that were passed over would move twice in the end. |
| Let a rollback's steps pass nodes that are restoring | It weakens the gate. Not built. |
| **The judge is told each host's bytes, and whether it is in a rollout or in its way** | Chosen. The limits on how many hosts are emptied, and how often, stay in one place. |

The simulation had no users' waits, so its tests now post them to the leader as a gateway does, and have nodes report a GiB each. Each rule has a mutant that one of those tests or the judge's finds.
A host that never ends a restore is empty within 6 s there, and the rollback ends within 3 more.

`sluice bench slow-host --hosts 4 --nodes 8 --cells 4000 --rate 300` ran once on a busy machine: the host was named after 3.9 s and empty after 4.2. A scratch build in which 1 MiB is large took 3.9 and 4.4 s, in two steps. No request failed in either.

A second reader (a model) tried the rules on real processes on a busy machine: 8 nodes on 4 hosts, in a scratch build that counts each node as 1 GiB, or as nothing for the old rule. No request failed. Most figures are of one run.

| one host | a rollout, large | old rule | a rollback, large | old rule |
| --- | --- | --- | --- | --- |
| is stopped for good | 4 s | | 2.5 s | |
| runs a fifth of the time | 6 s | 5 s | 1 s | 1.5 s |
| runs 8 ms in each second | 55 and 72 s | 9 s | 13 and 37 s | 4 and 6 s |

At rest, the host that runs a fifth of the time was emptied after 8 minutes, and after 5 s when it really had about 370 MB. While a host copies cells, standing still is not held against it, as before.
The last row is a cost of these rules (SERVE24). That host opens the gate for a moment every second or two, so it is not in the way, and the rollout waits up to 40 s for a successor that starts on it.
To count a slow start as being in the way would mend that, but starts are slow on every contended host too. Not built.

**What is left.** These rules have not run at full size, and the cost comes from one run. A large host that closes the gate is still emptied with no copy (SERVE24). One with only timers and mail keeps its nodes, unless it closes the gate.
A new leader counts only the bytes of nodes that have reported, so a host that it names before they have is taken for small.
