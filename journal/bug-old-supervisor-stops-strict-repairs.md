# One supervisor of 0.5.0 kept a strict fleet from healing

**Found by** an independent tester (a model), on real processes.

**How it showed.** A fleet with `strictReads` had finished its rollout, and a host of 0.5.0 joined. The fleet grew, and two nodes started there. Two others were then killed.
Their replacements were ready on sound hosts, but 10 of 20 cells were still unserved when the run ended, 50 s later.

**Cause.** While any node of the release read on its lease, no cell went to any node of it. In a rollout a verdict ends that. After one, the plan waited for that node to go, and growth kept it as its target.

**Fix.** A host says that it passes the setting on, and one that does not gets no node of a strict release. If a node of a finished release reads on its lease all the same, it is given up.
The node's own word still decides whether it gets cells.

| option | verdict |
| --- | --- |
| Withhold cells only from that node. | A repair could still choose it, and wait for good. |
| Only give it up. | The next would start on the same host, which has the fewest nodes. |
| Shun the host for the whole fleet. | While all hosts are old, the release without the key could not be repaired. |

**Cost.** If every host is old, a strict release waits for a host, and names the reason. It used to get a verdict.

**Test.** `TestAnOlderSupervisorKeepsNoStrictFleetFromHealing`. The same run on real processes then served all 20 cells.
