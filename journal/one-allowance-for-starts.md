# One allowance for a host's starts

The rule [has since been mended, and covers more](storms-on-starved-hosts.md).

## Problem

Three hosts of half a core restarted under 45 fleets, whose app computes for a second as it starts. Two minutes later 36 to 45 fleets were still down, after 301 to 423 starts, in three runs of three.
Repairs skipped [the turns to start](turns-to-start.md), so all began at once. Together they needed more than `readyTimeout`, each was given up unfinished, and the next began from nothing. Sixty previews that woke together did the same.

With no fault at all, eight successors of 3 s each got a change of one setting the verdict `never ready`.

## Options

| option | verdict |
| --- | --- |
| A longer `readyTimeout` | With 120 s, all fleets were back in 80 s. But every hung release then takes that long to find, and more fleets pass any fixed time. |
| Only admit fewer starts | One start on a starved host is still late. Not enough. |
| Only time them by their processor | All start together and finish together, so no fleet is back before the last. They also all take memory. Not enough. |
| One start a core, always | Most starts mainly wait for the store, so a lost host's nodes would queue beside idle cores. Not built. |
| Linux's `schedstat` for the wait | It is kept by thread, and overlapping waits would add up to more than the clock. Not built. |
| **Admit by rank, shrink when starts lack cores, and leave waits for a core out of the time** | Chosen. |

## The time

Twice a second the supervisor looks at each young node, with its guests. If one of their threads is runnable, the part of that half second which they did not get was a wait. The leader takes the sum off the node's age.
So a program that spins is given up after `readyTimeout` of processor time, and one that hangs after as much by the clock. One that gets next to nothing is given up after ten times that.

The supervisor does not know when a node is ready, and looks for the first minute of its own time. Had the leader named the nodes, a new leader would not have known them.
A supervisor of 0.5.0 tells nothing. Its nodes are timed by the clock, and its allowance never shrinks.

## The allowance

A host admits four starts a core, and one a core for 5 s after some start has mostly waited. Repairs and rollbacks wait only for each other, waking previews for those too, and the rest for all.
A start holds its place for 5 s of its own time. A fleet with no start on the host counts each other fleet's as one a core at most, so one fleet whose repairs spin delays no other's first.

Two first guesses were wrong:

- The allowance was small only while a start was starved. In the simulation the first 32 ended together, the host seemed idle, and the last 13 all began. It now remembers for 5 s.
- On real processes no start was then late, but 61 of 110 were still thrown away. The supervisor waits for a core too, and 1.25 s of its silence gave up every start that was 2.5 s old, or had another begun elsewhere.
  A host that is short of cores now keeps its starts. The cost is that if it has really died, repairs that were starting there begin again up to 5 s after its last answer.

Trials, copies and packs are not in this allowance. They have their own limits.

## Results

In the simulation's virtual time, where starts share their host's cores:

| | before | after |
| --- | --- | --- |
| 45 fleets lose their nodes, which need 45 s of the one free core | not back in 67 s | back in 45.7 s, with 45 starts |
| four successors of 3 s each, on half a core | not rolled out in 36 s | rolled out, with four starts |
| the verdict on a program that spins, with a core, half of one, and none | 15, 15 and 15 s | about 15, 30 and 150 s |
| a killed node, of 12 on 4 hosts or of 30 on 3 | 0.45 s | 0.45 s |
| a lost host, of the same | 2.12 s | 2.12 s |

On real processes, once each on a busy machine, the 45 fleets were all back after 52 starts. None was late, and five were ended as not needed, which we did not trace. The change of one setting rolled out with 12 starts and no verdict.
Previews that wake together, and supervisors of 0.5.0, were not tried on real processes.
