# The audit of 0.6.0

A model that had not written the code listed the promises of the brief and the manual, recorded what clients sent and got under faults, and checked the records against that list.
It used its own scripts, which are not in this repository. Each store, controller, gateway and host had a network namespace, on one shared machine under a load of 100 to 220. So nothing here is a timing.

## The method

Each transaction of the app adds a random entry to a chain in its cell. All that anybody saw must lie on one line, which ends in what the store has: at the end, every process is killed, and the hosts are wiped.
Each outside call of a run is noted with its key and a random result, whether or not it is saved.

| runs | beside requests, rollouts and rollbacks | faults |
| --- | --- | --- |
| wills | sockets, streams, mail, timers, tasks, questions and the feed | The giver, the heir or both are killed or paused, as a step begins or once the heir's record has the tail. |
| groups | the same, with a staged and a held group, drains, migrations and scaling | kills, pauses, starvation, partitions, and a slow or flaky store |
| disks | the same, without groups | old and empty disks of hosts, supervisors, controllers and the store |
| gate | slow restoring | wiped hosts and paused nodes |
| features | two fleets with runs, detached requests, groups, holds, freezes, the queue, notifications, routes, assets, moves, restores and purges | 22 kinds. Commands that move a cell are killed too, and so are their leader and nodes. |
| beside | 12 moves, 11 of them cut short at different moments, then a fleet's restore at both ends, a hold, rollbacks and a purge | Every node and controller is killed, twice. |
| purges | six fleets, each with one purge and its stored sample | The cell's node, the leader or both are killed as the command returns. |

One more run had TLS, two store processes and autoscaling. Another had a store as slow as S3, little memory and the comparison.

| in 20 records, besides `beside` and `purges` | |
| --- | --- |
| requests | 343,211 |
| faults | 372 |
| handovers that were struck once the heir had the tail | 54: 20 before the will, and 26 with loans |
| steps of the controller; those that could be judged | 417; 248 |
| runs; their steps' keys; outside calls | 1,647; 6,570; 6,765 |
| calls that were repeated after a fault of the node; a restore; a move | 130; 48; 17 |
| moves that ended; that were called off | 99; 35 |
| restores; purges; answers of held cells | 52; 18; 1,684 |
| errors that were planted in a record, and caught | 68 of 68 |

Seven of the 18 purges prove less: the search did not find their bytes beforehand either.

## What was found

No record had a lost write, a second writer, a stale or wrong answer, or a cell that went back to an older release.

- **The status lacked a purge for 30 s,** in four of four cases in which the cell's node was killed as the command returned. The leader learned of a purge only from a node's report, and the next holder reminds it after 30 s.
  A new leader also showed none until it had read the list. The purge did end, but a script that watched the status would have taken it for done. The command now has the leader note the purge in the fleet's record, and the status shows one until the list is read.
  Waiting in the command for that reading was the rival, and would have added up to half a second to each purge. `TestTheStatusShowsAPurgeThatNoNodeHasReported` failed before.
- **A completed release got no `end` message,** once. It is [mended](notifications.md).
- **The shortened guarantees had lost things.** These are back: the rules for lost replies and for packs, the read lease of 3 s, one release for each transaction, that each cell is tried, that a preview shares no object, and that no write is acknowledged after the store's loss.
  So is the assumption about the two copies of the store's index. The page now also names wills, and the loss that goes unnoticed if the controllers' directories go back too.
- **The page on moves was inexact.** A rollout, or a group that is held behind, refuses a move even if the program is the same. And just after a move, `cell restore` at the old place exits 0 and says that nothing has changed, as for any cell that is being purged.

## Where the audit itself was wrong

- **Its first run on wills struck nothing, and passed.** It looked for records under the fleet's name, and the prefix is the fleet's id. A run with no fault now fails.
  The earlier checker had the same mistake in its fault of one prefix of the store, so only `meta/` had ever failed alone.
- **One run never settled.** A controller lost its directory, and the store was killed a second later. The store then [waits for a person](who-vouches-for-a-store.md), as the manual says, and the script had none. That record could not be read back.
  The script now runs `store accept`, but only if the store has its right data, and waits only for controllers whose directories the script has taken. The same seed then passed.
- **One run failed because two supervisors exited.** They had been started on a store that the script had emptied, and refused it, as they should. The checker had allowed that only to controllers.
  It now allows any role's exit with that message in that time, and the same record passes. A write that is acknowledged in that time had only been counted, and now fails the run. There was none.

## Again, after the last change

All nine scripts ran again at 68855695, with a new seed, beside other tests. Seven passed, and the checkers caught all 68 planted errors.

**Two failed one rule: a held cell had changed its release.** In both it was a cell that had moved to another fleet and back before the hold. A move purges the old place, and a purge takes a cell out of its group, as the manual says.
The checker had kept the first list of members. No other held cell changed, and no other rule broke. The page on moves now says that the cell leaves its group. We read the two records, and did not run them again.

At the same commit, these ran too:

| what | result |
| --- | --- |
| 12 new seeds of each of the simulation's 20 scenarios, from 40100001 | passed |
| `TestRandomFaults` and `TestRandomFaultsOnMixedWork`, with `-long -seed 410 -length 3m` | passed |
| every mutant, but for those of the simulation's `TestEachSafeguardIsMissed`, which had not ended, and of the fault suite | two of the comparison's survived. Their tests passed without the rules, so `TestNoNoiseOutweighsASampleThatIsProvenOrStands` now finds them out |

## What was not checked

- Previews, and so promise 5. Wrong or stopped clocks. Damaged objects, and `fleet repair`. TypeScript, and any real bucket.
- Programs or roles of 0.5.0 beside this version.
- A move between two clusters: both fleets were in one. Mail, the feed and sockets in a move.
- A run that diverges, is cancelled, times out or passes a limit. A second person, checks, `--from`, and a change of routes.
- A repeated step is excused if its node was struck at any time in that run, so that rule is loose. The gate is judged only for steps with no fault of the store or a controller in the 3 s before.
- More than four hosts, or more than 150 s of faults in one run.
