# What counts against a release

## Problem

Seven fresh seeds of the simulation failed, with three different complaints. They had three causes, which did not match the complaints one to one.

| seed | at | the oracle said | cause |
| --- | --- | --- | --- |
| Controlled 918020004, Relayed 919020010 | 04b6ad9 | more cells than the canary allows | broken connections counted as misstarts |
| Controlled 908060014 | 92f1ca3 | a step while a holder was silent | the same |
| Relayed 908010030 | f99d65a | the same | the same |
| Controlled 907060130 | f99d65a | a step while a cell was restoring | the same |
| Relayed 918070067 | 04b6ad9 | more cells than the canary allows | a node took its own split for a fence |
| Careless 907030053 | c21f01f | a step on an old report | a held report in a wide step |

The first six pass at their own commits with the fixes, and the last at the commit that has them. A fix changes what follows in a seed, so each cause also has a test with no seed, which failed before.

## A broken connection is no misstart

A start that failed while its host still answered watches counted against the release. Three connection resets within a minute, with no
node of that release ready since, made it broken. The gate ignores a broken release's nodes, and [a rescue](stops-and-stranded-cells.md) takes its lost nodes' cells past any stop.
The first guess blamed the rescue, which was new. But fa2ef7c counts starts in the same way, and three of the seeds had no rescue in them.

| option | verdict |
| --- | --- |
| Ask for more misstarts. | A bad network gives any number, and a release that really cannot start would be left later. |
| Have only the rescue ask for better evidence. | The gate would still ignore a sound release's nodes. |
| **Count a start only if the host answered with an error, or the release's secrets do not open.** | Chosen. The host is still left alone for a moment after any failure. |

Only the last was built. A start that runs out of time no longer counts. If an old program's download never ends on any host, its cells stay behind the new release's stops.

Reading the rule showed a second way to the same fault. Three misstarts were meant to rule out one bad host, but a host that cannot fetch
programs refuses all of its starts together. In a directed test that took every cell past a manual stage.

| option | verdict |
| --- | --- |
| Ask for misstarts on two hosts, unless no other has room. | After many failures the pause between starts outlasts the host's, so every try may go to the preferred host. Then no rescue would come. |
| Count any concurrent misstarts on one host once. | Eight programs that exit at once bring the longest pause, 10 s. On a lone host their cells would wait for two of those. |
| **Count a host's refusals of concurrent starts once.** | Chosen. Three programs that ran and exited still count as three, even on one host. |

Again only the last was built.

## A split that another has finished

Whoever reads a split lease makes its halves, and then notes that in the lease. In Relayed 918070067 the answer to the holder's swap was late,
and its own sweep finished the split meanwhile. The retry found other bytes than it had written, which only a fencer was thought to cause.
So the node exited. No write was lost. It happened twice in nine seconds, and two crashes make a release broken.

The blame was right, since the node did crash. Only the holder of an epoch splits its lease, so a split lease of that epoch shows that the swap has landed.
If a fencer has taken a half since, the half's epoch shows it, as before.

## An emptied node is no flood

Controlled 1211700000 at df2ed9c came later, and had a cause of its own. A rollback ignores lag while the release that it leaves is behind with saving.
An old node had handed over all its ranges, but its leases still named it, and its log was behind. That counted as a flood, so a step began while a node of the
rollback's own was 2 s behind. The oracle counts only a node that reports ranges, and now the controller does too.

## A held report in a wide step

A giver holds a question until it has done its part, and its report is then dated by its order's end. In a wide step another pair's move may
fall between the two. The report now counts only if no other ranges moved during its order, and otherwise the node is asked again. A step of one pair loses nothing.

## A dead holder is no fault of its successor's host

`TestRestoresOnMixedWork` with seed 1343 and a length of 4 minutes did not converge. Every host had crashed as a rollout began, so no supervisor told of the holders' exits,
and they were given up after 3 s. Meanwhile each successor's copy was refused twice within 300 ms, which counted as a cut between the two nodes.
Six successors were given up in that way, one of them dead itself, and their two hosts were doubted for a minute. Two holders were then replaced on one of those hosts,
so their successors started on the third, and had to copy everything under the test's budget of 4 MB/s. On their holders' host they would have copied nothing.

| option | verdict |
| --- | --- |
| Let a successor go to its holder's host even if that is doubted. | The blame would still be wrong, and a host that is rightly doubted would get nodes. |
| Give a successor up only once its holder has reported again. | Its copy counts as ended when its tries are used up, so a step could begin in between. |
| **Count a further failure only if both nodes have reported since the last.** | Chosen. A node that has died never reports again. Across a real cut both do, at their next poll. |

Only the last was built. Transcript 60 failed before it, with two successors given up in a second, and no other transcript changed.

The run also had copies that ran out of time. By the source, that loses nothing: a download outlives its order, the next order waits for the same one, and an order during which bytes came is no failure.
The rule does not explain all of the run's time. The disks were old or corrupt, and even the one successor on its holder's host took its step only after 140 s, probably because
no copy is ordered while a holder restores. Whether seed 9040 of [the shorter rollout](halving-the-rollout.md) had this cause is not known.
