# Naming and emptying a slow host

When a host is emptied, and for how long, [has since changed](a-move-must-promise-a-gain.md).

## Problem

Sluice handled what was dead, and was blind to what was slow. An independent tester (a model) showed it four ways.

| fault | what happened |
| --- | --- |
| A host ran for a fifth of each second. | Its users waited 819 ms, and its node reported a p99 of 4 ms. The fleet was `Healthy`. |
| A neighbour took 12/13 of its core. | 29% of its requests got 503, and no cell moved. |
| Its disk stalled for 2 s at a time. | 26 of 26 replacements started on the same host. |
| It lost a tenth of its packets. | A rollout at full size took 45 s in place of 11 to 15. |

A host whose disk gave EIO stayed `Ready`, and a leader that lost packets blamed sound nodes.

## What is measured

| signal | verdict |
| --- | --- |
| Nodes' own latencies. | They miss the network, and the time before a request is read. |
| Users' waits at the gateways, by node. | Kept, but only as support. One hot cell looks the same, and an emptied host has no users by which to tell that it is well again. |
| The times of roll calls. | Not used. There are none between rollouts or on an empty host, and they include the nodes' work. |
| The leader's existing watch of each host. | Not used. Its answer lists files, so a stalled disk would look like a slow network. |
| **A pulse:** a call that the supervisor answers from memory. | Kept. Its time does not depend on the cells. |
| Linux's pressure files. | Not used. A host's own cells raise them too, and hosts that share a kernel share them. |
| **Processor time that is neither idle nor the host's own,** and how late the supervisor wakes. | Kept. A neighbour's busy loops hardly delay a pulse, since the scheduler favours what mostly sleeps. |
| **One byte written through to the device,** twice a second. | Kept. It uses `sync_file_range`, since `fsync` would wait for all that others have written. |

Those that were not used were ruled out by reasoning, and not built.

A host gets four pulses a second, and up to 40 once one was late or its users wait. At four, a tenth of pulses being late would leave two seconds in three clean.

## The rule

[One table](../internal/controller/slowhost/symptom.go) has seven symptoms. A host is slow if it stands out from its peers' median in four of five seconds, or ten of thirty. It must also show the symptom
three times as often as they do: where all are late now and then, each is the only one in some seconds. Three of the symptoms are mild, and count only while the host's users wait far longer than the fleet's others.
A pulse is given up after 2 s, so one pause of any length spoils three seconds at most, and names nobody.

## Emptying

The first idea was to treat the host as drained. That fails where no other host has room: a drained host takes no successor, so the rollout would wait for ever. A node is now `Evicted` only while it has somewhere
to go. Otherwise it is an ordinary node, on the host that is chosen last.

- **Cells stay on their release.** Rolling them at once would save a move. But the step must do without the slow nodes' reports, and no step of a rollout may.
- **All of a host's nodes go in one step,** without a copy first. The first version took whichever successor was ready, and so made two steps of two nodes. It now waits up to 1.5 s for those that are starting.
- **Nothing waits for what is left behind.** An emptied node there counts neither against the surge, nor against a rollout's end.
- **A small cluster** may empty one host, if two sound ones are left. Of two hosts, the slow one is only named.
- **Nothing is stored.** A new leader names a lossy host again long before it would rebalance. A host with a noisy neighbour gets nodes back, and is named when their users wait.

## A slow leader

If most hosts are late, the leader cannot tell its own fault from the network's. So it asks a standby to time the same hosts, and steps down only if that finds them prompt. Three wrong guesses:

- A leader that ran for a fifth of each second never stepped down. Its pulses were quick, since none was under way while it stood still. How late a pulse *leaves* now counts against the leader.
- With 30% of packets lost each way, it stepped down after 11 and 21 s, and once not in 25. Many pulses got no answer, which counted as silence, and each question to the standby waited for the last.
  With both mended, it stepped down within 10 s in three runs of three, on the busy machine.
- In the simulation, a leader in doubt still started one needless replacement in two minutes. It no longer starts any ahead of time.

## On real processes

Four hosts in network namespaces, 120 requests a second, once each on a busy machine. This kernel has no `netem`, so delay came from a forwarder of raw frames. On and off means 2 s in 5.

| fault | steady | on and off |
| --- | --- | --- |
| 50 ms more for a round trip | emptied, also as the relay's host | emptied |
| 5% of packets lost each way | emptied, also as the relay's host | the same |
| stopped for 0.8 s in each second | emptied, also as the relay's host | emptied |
| a disk frozen for 2 s at a time | emptied | emptied |
| 12 busy loops on its core | emptied; 52 requests got 503 before that | **not named in 50 s.** No request failed, and the longest took 0.9 s |
| a file system that gives EIO | emptied | |
| the leader loses 30% of its packets | stepped down | stepped down |
| the leader has 50 ms more, or is stopped for 0.8 s in each second | stepped down | not tried |

In the other cases no request failed, and no node was given up. No answer was wrong. [Figures](figures-of-0.4.0.md#a-slow-host) has the times, from a quiet machine.

## Measuring

The figures are from a script that is not in the repository, three times in turn with 0.3.0 on a quiet machine, at 005c4143 and some later commits, which had no roll call by host yet. Each role has a network namespace, and the slow host a core of its own.
The faults are `SIGSTOP`, `fsfreeze`, shell loops, and an `nft` rule that drops packets at random each way. The script polls `sluice hosts` and `sluice ps`, and the rollout is that of `env set`. Every answer was checked.
Five clusters ran at once, on separate cores.

| miss | cause |
| --- | --- |
| A rollout that begins together with the loss takes 14 to 17 s, against 4. | In one traced run of 12.7 s, naming took 3.4 s and the emptying 6.9. One of its six handoffs ran into the order's limit of 5 s, and no other step may begin meanwhile. A failover would not use the lossy link at all, and was not tried. |
| The host with busy loops is named after 8 s. | Not known. Two runs on the busy machine took 4 and 5 s. |
| A rollout on sound hosts takes 0.5 s more than in 0.3.0. | Not traced. The build had the rest of 0.4.0 too. |

The first has since led to [resending lost packets sooner](lost-packets.md), and the last [no longer shows](roll-call.md#what-is-left-of-a-step).

## A starved host, again

The 8 s were too regular for chance. By the rule, each second of the last thirty in which the peers have shown a symptom delays a verdict by three. Those five clusters had all just started, which is likely to have given the peers one.
A hog that runs for 2 s in 5 fills about nine whole seconds of thirty, where ten were needed.

That caution is for lateness, which may be chance. Here both the cause and the harm are measured. So three seconds of thirty now name a host, if in each other work took its cores, far more than its peers', and its users waited.
Two would empty a host for one burst of a neighbour's.

The script's host was then named after 3.3 to 3.4 s, and 23 to 47 requests failed, in three runs. A fourth, alone on the machine, took 4.2 s and failed none. The hog that comes and goes was tried only in the judge's tests.
With the notes app, whose waits there stay under half a second, naming took 6 to 12 s. Its writes take 28 ms everywhere, so we guess that the harm stands out only in some seconds.

## A slow gateway

Gateways time the nodes, and nothing timed the gateways. They now answer pulses too, and the same judge compares them with each other and with the hosts, since a cluster may have only one.
Up to 100 ms of a gateway's quickest answer is taken for distance. A slow gateway stays ready: whether the others can take its clients is for an operator to say.

## Sound hosts taken for slow

None was named, by the rule as it first was. A scratch build logged every verdict, on a machine whose 32 cores had a load of 50 to 100.

| traffic | length |
| --- | --- |
| `agents`, with 8 nodes on 5 hosts that shared 6 cores, at 900 requests a second, with a rollout and a migration | 22 minutes, seeding included |
| a second such cluster, which was stopped before its seeded packs had been merged | 9 minutes |
| about 55 tests of `test/e2e` and `test/faults`, each on three cores, with their pauses and partitions | |

The target asks for 30 minutes of busy traffic, and this is less. So 965eb886 later ran
`sluice bench one-machine --nodes 8 --cells 5000 --rate 2000 --settle 0s --warmup 3s --hold 11m --steps seed,steady,rollout,migration,read-back` once, on four cores of a machine whose load reached 170.
In those 33 minutes none of the six hosts was named, and none of 4 million requests failed. But hosts that share their cores suffer together, which real ones do not.

In `TestNoHostIsNamedWhereAllAreLateNowAndThen`, 20 hosts are each late in up to nine seconds of ten, and none is named in 30 minutes. It leaves out the first 90 s, when the peers have no record yet to compare with.

Real machines did worse. With 1,000 nodes on virtual machines that lost 8 to 27% of their time, hosts were emptied eight times in eight minutes. In all verdicts but one the pulses took 51 to 97 ms, and in most the users waited
33 or 66 ms against 16. Each emptying moved about 18 nodes at once, and two held a rollout for 38 and 57 s. So the mildest symptom did more harm than good.

A floor under the users' wait would not have been enough: two of those hosts had waits of 262 ms and 1 s, while the whole fleet was slow. So that symptom was removed, which leaves six. A pulse of 50 ms still has a host timed closely,
and counts towards the three seconds that name a host whose cores are taken. A disk that lags a little names its host only if users wait 250 ms.
This rule has not run on those machines, and the times to name a starved host were not taken again.

## Emptying in turn

Hosts with 61% of their processors taken would still be emptied as on those machines. One step moves every node with no copy, so the takers read from the store while they serve, and the gate waits until they have restored all.

| option | verdict |
| --- | --- |
| Fewer nodes in each such step | Each step would wait for the last one's restore, while the host's other users suffer. Not built. |
| Always copy first | A copy over a lossy link or from a stalled disk is the slowest way out. Not built. |
| Let the rollout pass nodes that are restoring | It weakens the gate. Not built. |
| **Drain the host, while only its processors are taken and its users hardly notice** | Chosen. |

Such a host's nodes are ordinary successions: within the surge, after a copy, and in a rollout straight to the new release. Once even 3% of its requests wait 250 ms, and far longer than elsewhere, the rest go at once as before.
That holds for the whole spell, so the plan does not flap. The planner's and the judge's tests show this. The simulation has no gateways, and so cannot, and **the gain at full size is not measured.**

In three runs of the step `starved-host`, the host was named after 4.9, 3.4 and 6.8 s, and empty after 8.7, 4.5 and 8.5. No request failed, but none had in that benchmark before. We did not record which way it was emptied.
The script with 23 to 47 failures was not run again, and nothing here should change them. Its node refuses requests that it has no processor for. It could ask gateways to hold them, but it cannot tell a neighbour from a flood, where that would make a storm of retries.

## Queueing until relief comes

A node refuses requests once it is a second behind. Beside 12 busy loops it gets there before its host is empty, which takes 5 to 7 s.

| option | verdict |
| --- | --- |
| Name the host sooner | One burst of a neighbour's would empty it. Not built. |
| The node bears a longer backlog while it gets little processor time | It cannot know whether anyone will take its cells. Where all hosts are starved, it would only refuse later. Not built. |
| **The leader tells the node to bear one** | Chosen. The leader compares hosts, and knows whether it would empty this one. |

One second in which the host stands out is enough, since a mistake moves no cell. The node then uses the 5 s that it allows after a failover. The leader stops 10 s after the emptying began, and the node 15 s later.

The script of [Measuring](#measuring) ran three times on a quiet machine, with eight clusters at once on separate cores. Each request computes for about 4 ms.

| fault | build | refused, of 3,000 | longest wait, s |
| --- | --- | --- | --- |
| 12 busy loops | 0.3.0 | 222, 185, 207 | 2.7, 2.7, 3.0 |
| | nodes ignore the leader's word | 29, 73, 13 | 2.7, 3.2, 2.0 |
| | they heed it | none | 3.8, 3.2, 1.8 |
| the disk stalls for 2 s at a time | 0.3.0 | 297, 344, 361 | 4.3 |
| | the word is only for starved hosts | **70, 26, 43** | 4.2, 4.2, 4.3 |

The last row was a surprise: the manual said that no request failed on a stalled disk, in either version. We do not know how the earlier runs differed. By our reading, the whole node stands still when it touches its black box,
which is a mapped file, and has 0.1 s between stalls for 0.24 s of work. So a stalling disk now gets the word too. [Figures](figures-of-0.4.0.md#a-slow-host) has the result.

### A host that is only a little starved

The same runs had 4 busy loops on a host with 3 of 12 nodes. No request failed in either version. The longest waits were 0.09 to 0.12 s, and 0.10 to 0.15 in 0.3.0.
In two runs of three, the host was not named in 25 s. In the third it was named after 14.5 s, and its nodes left in three steps within 0.4 s. That is the first sight of emptying in turn on real processes.

A rollout that began 3 s into that fault took 4.2, 4.2 and 3.9 s, against 4.0, 3.5 and 3.4 in 0.3.0. The host was named only afterwards, at 8.2, 23.4 and 13.8 s, and was empty 0.5 to 0.6 s later.

## Silence is not health

In seed 9207003 of `Sick`, a slow host went on to stand still altogether. It then showed no symptom, so after 30 s the leader said that it had been well through its probation. A probation now runs only in rounds in which the host answers.
The simulation froze that host by accident: a fault that is switched off and on within a second runs twice. We left that as it is.

## Tests

`TestAHostThatKeepsStandingStillIsNamedAndEmptied`, `TestAHostThatLosesPacketsIsNamedAndEmptiedOnceItsUsersWait` and `TestALeaderThatLosesPacketsStepsDownAndBlamesNoNode` run real processes. The simulation has four transcripts
whose names begin with `slow-`, and the seeds `Sick`, in which an operator deploys, scales and drains beside a slow host. Its other scenarios take no pulses, and none has gateways, so the mild symptoms are tried only in package `slowhost` and above.
