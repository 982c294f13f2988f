# Groups: named cells go first or stay behind, on a node of their own

## The problem

A stage was a share of the key space, so it took whoever hashed there. In a trial of a team's week on 0.5.0, a stage of 25% took a fifth of the most careful customers,
staff could not go first, and the next deploy ended a day's bake. The fleet could not shrink during that day either.

## Giving a named cell its own release

Only a range has a holder and a floor. A review before the work estimated three ways, without building them:

| way | new lines | why not, or why |
| --- | --- | --- |
| A key space for each prefix of names | 500 | The hash is part of the stored format. To join a group, a cell would have to be renamed. |
| An override with a lease of its own | 2,500 | Ranges would overlap. Recovery, backups, purges and history assume that they do not, and promise 2 rests on that. |
| **Split ranges down to the cell** | 400 | Splits exist, and stop no handler. Promise 3 is still the floor of a lease. |

It also rejected **tracks,** each with a wanted release of its own. The floor compares numbers: with beta on 8 and a stable hotfix as 9, older code could take beta's cells.
So releases stay one line, and a group is only early or late on it.

**How far to split.** A fixed depth that is safe at three million cells, 32, would give a small fleet 6,000 leases for 256 names. So a range is split until its node counts no other cell in it.
A count of one is not enough: the named cell may not exist yet, and the one cell be a stranger. So a range's load now has the hash of its only cell. A program of 0.5.0 cannot say that,
and there such a range is split to depth 32. The least depth is 16, or in a young fleet 256 names would cover half of the key space, and take half of all later cells.

## Moving them: one node for each group

256 names lie on up to 256 nodes.

| way | cost in each rollout |
| --- | --- |
| A stage takes each named range from wherever it is | a copy and a partial handoff from every node, before the canary, and none of them can be a will |
| A hold leaves each old node running with its held ranges | up to twice the nodes, for days |
| **Gather the ranges once, on a node of the group's own** | one more node, moved or left whole |

Only the third was built. The planner's rules stay about whole nodes: a node is a group's own if each of its ranges has one of the group's names, and nothing is saved about that.
Whatever mixes a node up again (a repair without room, a change of the list, a follower that is split off) is mended by the same two moves, a split and a gathering.
Until then a mixed node with a held cell is not rolled, and a stage is not reached. The price is a node for each group, so there are at most 16, and a group's load must fit one node.

In the simulation, with 60 nodes on 10 hosts, a store at 20 ms, default settings and 256 names that all exist:

| | simulated time | steps | requests to the store, with the background's |
| --- | --- | --- | --- |
| no group | 15.75 s | 13 | 5,537 |
| a stage with no watch | 16.07 s | 13 | 5,902 |
| a hold | 15.73 s | 13 | 5,706 |
| setting the group apart, once | 2.3 s | | 7,633; leases go from 1,024 to 2,516 |

`TestTheLargestGroupAddsOneStepToARollout` keeps that bound on 10 nodes. Both wait two minutes after the splits, since each new range is swept once: 5 s after them, a rollout on 10 nodes counted 1,858 requests in place of 1,131. The count of requests also depends on where its 16 s fall: one rollout later, the hold's was 10,990 in place of about 1,100, in the same time and steps. Their cause was not traced. `sluice bench many-nodes --grouped 256` measures it on real processes.

## The end of a hold

A rollout that has ended has no rehearsal, comparison or watch left. To reopen it would have given "has reached every cell" two meanings in some forty places.
So the end of a hold releases the newest program again, with the group as its canary and no stages. That replaces every node once more, which costs a rollout's 15 s, and in return
freezes, verdicts, `--wait`, the history and promise 3 need no new case. A plain `rollback` looks past that release.
If a rollout is under way, the group joins it after the last stop: a customer who was held for safety must not become the next program's canary, which the order of "superseded nodes first" would have made it.

A hold beats the rescue of cells whose release no longer starts. A rescue cannot be undone, since it migrates, and `unhold` is one command.

A group cannot both have a stage and be held. Otherwise holding the staff would skip their bake.

## The queue

One slot in the fleet's record has the whole release but for its number and settings. The leader starts it by the same function as a deploy, so a verdict that stands against its program drops it.
The release takes the settings of its start, so a deploy that would wait is refused if its `--env-file` or `--secrets-file` changes anything. Files that change nothing pass, since a job gives them every time.
To queue their values too could bring back a key that was replaced meanwhile.

## Wrong guesses

- **The record had the names.** A purge took them out, but the leader also keeps a copy of the record that no purge waits for. Leaving the groups out of that copy would have ended every hold after a repair from it. The record now has only hashes.
- **Held nodes were left out of the rule that unproven releases share one stop's cells.** A node that still had other cells beside a held one then hid its share, and the first seed put 62% of the cells past a stage of 50%. Only a group's own node is left out now.
- **A restore's wait was put in its job.** A restore with no floor never enters that phase, as the test on real processes showed by restoring beside a held group. It is now fixed when the restore is ordered, so that it takes no place in the line of restores either.
  That raised another danger: a hold that ran out days later would have started the forgotten restore, and undone those days. A hold no longer runs out under a restore.
- **Any stage of over five minutes was a bake,** in which no successors are kept and the fleet may shrink. A transcript that relies on successors standing ready at a stage of ten minutes failed. A bake is now over an hour.
- **A group's stage waited for enough requests, as a canary does.** The simulation gives every node the same traffic, and hid that. On real processes a stage with no watch took 3 s, and at full size 256 cells would never have enough. It now lasts for its watch, and longer only on a doubt.
- **A rollback looked past the end of a hold only once that had finished.** Until then its target was the very program that was rolling out, and it hurried that onto the group.
- **A rollback took along a group whose hold had just ended.** For that group it was a step forward, with migrations and no rehearsal, even in a freeze. It now leaves those cells, and they catch up afterwards.

## Left as it is

A later release is compared with the held one on the held node's samples. Differences are accepted by route and path, not by the release that they are against, so one that was accepted for release 6 shows again for release 7, as it did on real processes.
To carry the acceptance over would also hide a new fault of 7 at the same path.
