# Runs of the fault suite

What each run checked, with the commit that it ran at. `test/faults/README.md` says what the suite does.

## Random faults

Two runs of 30 minutes at 2a041b6, with seed 7, 10,000 cells and 2,000 requests/s, on a shared machine with 32 cores (AMD EPYC).
**No promise was broken.**

| clients | right clocks | wrong clocks |
| --- | --- | --- |
| requests checked | 4,949,102 | 4,915,610 |
| answered | 4,750,379 | 4,731,346 |
| refused: 503, or a dead gateway | 134,772 | 120,116 |
| of unknown outcome: 504, or no answer | 37,374 | 34,213 |
| 5xx of the app, as bad releases give | 26,577 | 29,935 |
| WebSocket messages checked | 99,802 | 97,890 |
| sockets | 550 | 500 |
| sockets closed, each by its gateway's death | 475 | 450 |

| fault | right clocks | wrong clocks |
| --- | --- | --- |
| a node killed | 15 | 15 |
| a node killed, and its files wiped | 5 | 5 |
| a node paused | 15 | 14 |
| a supervisor killed or paused | 15 | 15 |
| machines crashed, the whole cluster included | 30 | 28 |
| machines paused | 25 | 23 |
| cut from everything, or from one role | 50 | 48 |
| packets lost one way | 49 | 49 |
| calls blocked one way | 30 | 30 |
| a disk wiped, in a crash or in use | 30 | 30 |
| an old disk put back | 15 | 15 |
| a disk corrupted, in a crash or in use | 35 | 34 |
| a disk filled, the store's included | 20 | 20 |
| the store slow or throttling | 10 | 10 |
| the store's 503s and 409s, lost replies, late replies and late writes | 15 | 15 |
| the store away for seconds | 5 | 4 |
| the store away for a minute | 3 | 3 |
| **all** | 367 | 358 |

| struck | right clocks | wrong clocks |
| --- | --- | --- |
| a host | 109 | 107 |
| every host | 50 | 48 |
| a gateway | 35 | 33 |
| the leader | 70 | 69 |
| both controllers | 30 | 30 |
| the store | 68 | 66 |
| the whole cluster | 5 | 5 |

| meanwhile | right clocks | wrong clocks |
| --- | --- | --- |
| rollouts, in place or to other hosts | 33 | 32 |
| rollbacks, half of them in mid-rollout | 34 | 34 |
| bad releases | 17 | 17 |
| verdicts against a release | 17 | 17 |
| drains | 17 | 16 |
| changes of size or of the autoscaler's aims | 51 | 50 |
| previews deployed, created or deleted | 34 | 33 |
| steps of rollouts | 382 | 372 |
| steps that grew, shrank, drained or balanced the fleet | 107 | 116 |
| orders to split ranges | 42 | 27 |
| orders to recover a lost node | 170 | 171 |
| wakings of previews | 650 | 655 |
| times converged | 108 | 104 |
| longest wait to converge | 19.3 s | 18.8 s |

At dfdae91, a run of ten minutes with the same settings and right clocks checked 1,769,840 requests, and broke no promise either.

## The scenarios

All the scenarios passed with `-long` at 2a041b6, and the three failures of scale again at dfdae91.

With `-long`, the node that dies has 16,815 cells. With `-storm-cell-bytes 1500000` too they hold 25.2 GB of text, and the
test needs about 30 GB of disk and as much memory. In one such run, before 696daa5, the store sent 20.4 GB in 43.0 s, against a budget of
470 MB/s, and nothing after the next step began. None of the 256,140 requests failed. The short forms have about 600
cells, and pause for 8 s.

Offered three times 155 requests/s for a minute, the node answered 10,122 with a median wait of 1.8 s, and refused 17,692
with a median wait of 20 ms and a longest of 42 ms. Neither it nor the gateway used over 67 MiB.

## On separate machines

These ran on virtual machines with TLS, under `sluice bench quillwell --existing --faults`, with the faults injected from
outside. A power cut drops unsynced writes. **No promise was broken**, and every cell read back.

| fleet | faults | what clients saw |
| --- | --- | --- |
| 180 nodes on 9 hosts, 3 million cells, 10,000 requests/s, 2a041b6 | during and after one rollout: a host cut off for 15 s, power cut on another, each controller paused for 8 s, and a third host with 5% of its packets lost and 30 to 50 ms of delay | None of 1,304,804 requests failed. The longest wait was 8.1 s. |
| the same, with no traffic | power cut on all hosts, and their disks wiped | The fleet was ready again within about 20 s. |
| 180 nodes on 90 hosts, 40,000 requests/s, bf31019 | in one rollout: a host destroyed, a node paused for 30 s, the leader killed | 108 of 2,417,200 requests got 503 from an overloaded node. The longest wait was 5.8 s. |
| 13 nodes, 2,900 requests/s, f9c491e | one each: a host cut off, the store's packets to a host lost, power cut on a host, on both stores, the leader's machine cut off, power cut on all hosts | 21,285 of 306,259 requests failed. After the last fault the fleet crowded onto the first hosts back. |

## The independent check

[`test/audit`](../test/audit/README.md) has its own app, clients and checker, and shares no code with the suite's checker. It
found no broken promise:

| `go test ./test/audit -timeout 0 …` | commit | requests | operator's commands | faults |
| --- | --- | --- | --- | --- |
| `-length 3m -seed 15 -cells 24` | dfdae91 | 103,248 | 3,001 | 56 |
| `-length 5m -seed 21 -cells 24` | 2a041b6 | 174,343 | 5,344 | 133 |
| `-length 5m -seed 22 -cells 16 -cores 1` | 2a041b6 | 113,145 | 3,452 | 123 |

## The simulation

At 2a041b6, 4,000 seeds of [the simulation](../internal/sim/doc.go), half in each scenario, checked 1.47 million answers
and found nothing. At 0ab1091 it found out the removal of each of 23 safeguards.

## After lanes, marks and history

At c68fd7b the audit passed on three seeds (284,000 requests), and so did six minutes of `RandomFaultsOnLanes`, seed 7. Longer runs then found these:

| what failed | cause | mended by |
| --- | --- | --- |
| `MixedWork -seed 7` did not converge in two minutes. | A node of one core sent 8 MiB/s, about what the clients write, so copies hardly caught up. That scaling out goes ahead of a rollout, and that a handoff's first order has 5 s, were suspected too. Neither had to change: the same episode took over 120 s, and then 12 s. | d81b3e4 |
| It closed WebSockets, seemingly in the store's outage. | [A slow reader of short messages](stalled-clients.md), and not the outage. | 3c2ebca |
| It reported a changed message of 65,536 bytes. | The library takes a connection's end for a message's. So did the gateway, which **applied half of a client's message**. | 3c2ebca |
| `OnLanes -seed 12 -wrong-clocks` **applied writes twice**. | [Keys ended by the wall clock](recorded-answers.md#for-how-long). | e305f3a |
| The mutant "not judging a rollback by the nodes that stay" survived. | [Its test's rollback had come to end too soon](renumbering.md). | d60b207 |
| `MixedWork -seed 7` had three nodes crash as they started, and a healthy release judged bad. | The disk was corrupted while a program was being fetched, and the supervisor hashed the stream, not the file. It now reads the file back. Damage between that and the start of the process still goes unnoticed. | d553e4e |

The runs, all with `-long` and on six cores of a loaded machine:

| `RandomFaults…` | seed | minutes | clocks | commit | requests | result |
| --- | --- | --- | --- | --- | --- | --- |
| `OnMixedWork` | 7 | 6 | right | 3c2ebca | | did not converge |
| `OnMixedWork` | 7 | 6 | right | d81b3e4 | 122,749 answered | passed |
| plain | 7 | 10 | right | 340dc0b | | failed: another program took the machine's memory, all stood still for four minutes, and the kernel killed processes |
| `OnMixedWork` | 11 | 8 | right | cdad3f2 | 152,399 answered | passed |
| `OnLanes` | 12 | 7 | wrong | 5d1312e | 575,019 | writes applied twice |
| plain | 7 | 16 | right | 643985a | 2,709,924 | passed |
| `OnLanes` | 12 | 7 | wrong | 250d39a | 568,460 | passed |
| `OnMixedWork` | 7 | 12 | right | efc181d | 258,561 answered | passed |
| plain | 23 | 6 | wrong | 734f09b | | passed |
| **plain** | 7 | 30 | right | 4abd7d3 | 4,858,859, under 351 faults | passed; the longest wait to converge was 20 s |
| `OnMixedWork` | 7 | 10 | right | 4abd7d3 | 202,748 answered | a damaged program was run |
| `OnMixedWork` | 31 | 10 | right | 4abd7d3 | 198,198 answered | passed |
| `OnMixedWork` | 7 | 10 | right | d553e4e, before it was rebased | 189,601 answered | passed. The timing that failed is rare, so the proof is `TestAProgramThatIsDamagedWhileItIsWrittenIsRefused` |

A run of mixed work takes about 1.2 GB of memory a minute, since its machines' disks are in memory.

At 4abd7d3 the simulation found out 125 of its 126 mutants, and the fault suite 7 of its 9. The other three are found out since:

| mutant | why it survived | now |
| --- | --- | --- |
| erasing history from before a split | The search of seeds had found nothing after 15 minutes, and was ended. | A scripted test that was already there is named for it. |
| the byte budget | The edit left the payment for each pack's first chunk. | It removes both payments. |
| the seal | The scenario's four nodes save in lanes, where the relay refuses a fenced node. | The edit also keeps them off lanes. |

`TestARunningClusterIsUpgraded` stalled once for two minutes, on a heavily loaded machine, while only aa98192's programs ran. That was not seen again in 30 runs of that part, and the cause is unknown.

## A step on stale reports

At 31d5b92, one of 11,157 further seeds failed: `go test ./internal/sim -run Seeds/Relayed -args -seed 5013000 -seeds 1 -trace`. No write was lost.
The controller's call to a giver was reset, the giver carried the order out all the same, and the next step was claimed on older reports.
[Orders are now withdrawn](withdrawn-orders.md). Without `-args`, `go test` takes `-trace` for a flag of its own.

## On two cores

The whole test command at d96adb2, held to two cores, took 46 minutes. One test failed: `TestMixedWorkNoticesNoRollout` got 503s from an overloaded node, while other jobs with a load of over 150
shared those cores. Alone on two otherwise idle cores it passed at d84aa83. The whole command has not been run on two idle cores.

## An audit's wrong release

The short audit once failed on a slow machine, having asked one fleet for the past before a release that only another had. It had pooled their numbers (7d940dd).
`TestRunTheCommandsInTheDocs` once stood for 108 s just before a backup into a folder, under a load of 190. A flush of that folder on the busy disk is the guess.
