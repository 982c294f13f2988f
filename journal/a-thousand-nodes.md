# A thousand nodes

## The questions

1. Do 1,000 real nodes fit on one machine of 32 cores, and do a rollout and a rollback count there? If not, which process runs out first?
2. One machine ran out of processor time before any cell moved, so it cannot say what 1,000 nodes cost the leader, the gateways and the store. On `quillwell`'s 37 machines, with its cells and traffic: does a rollout of 1,000 nodes count, and which phase grows?

## One machine does not hold them

```sh
sluice bench many-nodes --nodes 1000 --hosts 44 --cells 100000 --rate 4000 --settle 0s --warmup 6s --steps seed,rollout --watch 10s
```

Each run had a virtual AMD EPYC machine of 32 cores to itself, from which other tenants took 1 to 12 cores. The figures are cores, by the processes' own time.

| | 56a18cb5 | chores woken together, and no polling in a rehearsal |
| --- | --- | --- |
| the first deploy, s | 109 | 102 |
| 1,055 nodes without traffic, while ranges are dealt | 11.1 to 12.4 | 10.6 to 11.1 |
| 44 supervisors, meanwhile | 3.4 to 4.9 | 4.4 |
| 1,350 nodes in the rehearsal | 22 to 27 | 16 to 23 |
| the rollout | had moved nothing after 100 s | had moved nothing after 75 s |

In both the machine had no idle time left. The store then answered the leader late, successors were given up as silent, and in the second run the leader stepped down for a standby that had less to do.

- **We guessed that an idle node's cost was its number of wakings,** about 14 a second by the code. They now share their beats, which gained under a tenth. Go's monitor thread and scheduler are still 45% of an idle node's time,
  and the chores themselves run on cold caches. The runs were on different machines, so even that tenth is not certain.
- **A holder's rehearsal looked for a new order 50 times a second** in each of its loops, for the whole rehearsal and watch. It now waits for one.
- **What was left was the pulse.** Each holder greets its successor four times a second, and both then parse `/proc/stat`. That was a quarter of the holders' time and two fifths of the successors'.
  So a busy host was asked how busy it was 8,000 times a second. The pulse now slows to 2 s while hosts stay busy. That has not run on one machine.
  A reader then found that a stretch of sampling with no trial in flight could count though its successor had died since the last pulse. Each stretch now ends with a greeting.

### Two answers that made more work

Both were reproduced in the simulation, in `busyhosts_test.go`, and each test fails without its rule. Neither has run on 1,000 processes again.

**Hundreds of successors were given up as silent, and started again.** A host counted as short of cores only while a *start* waited for one. These had reported, so 2.5 s of silence ended each, and with it its copy and its rehearsal.
A planned successor on a host that is 85% busy now has 30 s. That ends as soon as its holder is lost or ranges have been ordered to it, so a failover waits for nothing: its test allows 0.5 s.
Eight successors that stand still for 12 s, three times, are now started once. The cost is that one which really hangs on a busy host holds its rollout for 30 s.

Counting every busy host as short was not built: it would also narrow the allowance for starts in each rollout. The supervisor's measure of waits covers only a node's first minute, and a silent supervisor tells nothing.

**The leader stepped down for a standby that had nothing to do, twice.** An idle process is prompt on the busiest machine, since the kernel favours whoever has just woken. Both controllers now measure their processors during the sounding.
The leader stays if its own work takes over half of its cores, or if both machines are busy. Either would follow the lead to the standby. So a leader on a bad network stays too while one of those holds.
A standby of 0.5.0 tells nothing, and counts as idle. A longer time between two steps down would not have helped, since each controller counts its own.

## On 37 machines

This is `quillwell` with `--nodes 1000 --limits '{memory: 256MiB, cores: 2}' --previews 0`, at 56a18cb5 with those three changes. It took 33 core-hours.
Other tenants took a median 4 to 5% of a host's time, 9 to 19% of the worst host's, and 22 to 32% of the worst store's. The first deploy took 38.5 s. No request failed, and all 3 million cells read back.

| | first rollout | rollback | second rollout |
| --- | --- | --- | --- |
| seconds | 30.0 | 24.4 | 32.7 |
| rehearsal; watch; steps | 5.5; 10.2; 12.4 | steps 21.6 | 5.7; 10.1; 15.0 |
| steps, and their mean in ms | 53, 233 | 32, 675 | 63, 238 |
| p99.9 (just before); longest, ms | 702 (68); 1,177 | 1,780 (67); 5,233 | 695 (75); 2,177 |
| store requests above the steady rate | 88,359 | 111,297 | 129,766 |
| MB written above it | 7,675 | 7,912 | 6,142 |
| the leader's processor time, s | 32.5 | | 33.5 |
| hosts; stores computing during the steps | 44%; 60% | 45%; 52% | 44%; 58% |

**None counts. The store is what grows.**

1. Heirs uploaded their givers' tails again, 7 GB each time. A call then took up to 1.8 s, and the gate held the rollback for 12 s because leases lagged. [Loans](borrowed-tails.md) came after this run.
2. A node costs about 100 requests where the target is 30. We took 36 of them for the probe of the store at each start. They were [callers' proofs](borrowed-tails.md) that they share it.
3. A step takes at most one node of each host, so 50 nodes a host need 50 steps, whatever their speed.

The leader is not the bottleneck: 32 core-seconds for 1,000 nodes, against 20 for 180. Planning is a tenth of that, decoding reports a seventh, and handshakes with new nodes a fourteenth.

## Thirty million cells

The question: with loans and without the proofs, do 30 million cells on 1,000 nodes roll out and back at default settings, under 200,000 requests a second and 300,000 sockets? If they do not count, what is in the way?
The 37 machines have neither the disks for 134 GB nor the cores for five times the traffic. So this takes 138: 60 hosts and 30 gateways of 8 cores, 16 stores of 6, 30 load machines of 4 and 2 controllers of 8.

```sh
sluice bench quillwell --existing --nodes 1000 --cells 30000000 --rate 200000 --width 160 --steps seed
sluice bench quillwell --existing --nodes 1000 --cells 30000000 --rate 200000 --subscribers=false --steps rollout --watch 10s
```

The build was 915d3581, and the run took 350 core-hours, of which two fifths went on the seeding's nine minutes. **The machines were contended.** Other tenants took a median 11% of a host's time, and over 30% of 9 to 16 hosts', up to 65%.
They took up to 50% of a gateway's and 62% of a load machine's. Hosts and gateways computed for a median 35 to 39% of the time, the stores for 12%, and the leader for a third.

**All 30 million cells read back,** in 183 s, and no promise broke. **Nothing counts.**

| | a rollout | a rollback |
| --- | --- | --- |
| seconds | 79.6 | 150, by the leader's log. The benchmark was stopped after 120 |
| until the first successor was up | 26.3 | |
| rehearsal; watch | 21.0; 10.2 | |
| until the first step | 57.5 | **140** |
| steps | 21.0, in 21 steps | 11, in 10 steps, under the reading back and not the traffic |
| p99.9 (just before); longest, s | 7.4 (1.7); 29.8 | not recorded |
| failed, of 17.1 million | 41,462 | not recorded |

Of the failures, 37,591 were 503s of a cell with too many requests waiting, 2,217 were connections that were reset, and 1,638 were never sent. We did not record which cells. By Zipf's law the hottest gets over 4,000 requests a second.

1. **The sockets never opened.** Gateways that had lost much of their time turned away some of the 300,000 handshakes, as they are meant to, and the benchmark gave up at the first reset, twice. It now tries again, which has not run at this size.
2. **Emptying slow hosts did more harm than their slowness, and went before the release.** Hosts were emptied 13 times in 15 minutes, most because half of their requests waited 66 to 262 ms, against 16 to 66 elsewhere.
   Each such step moves about 17 nodes of 30,000 cells off a starved host, with no copy first, and only a sixth of the cells had a current warm copy so soon after the seeding. Handoffs ran into their time limit,
   the status then said that half of such a host's requests waited 2 s, and the gate waited for the restores. Four hosts' turns kept **the rollback from its first step for 140 s.** Two probably cost the rollout most of its first 47.
   [Emptying in turn](slow-hosts.md) was meant to prevent this, but it covers only hosts whose processors are seen to be taken, and these "kept standing still".
3. **The store and the leader are no longer in the way.** A rollout's steps took a second each, mostly waiting for the slowest node's answer.

The second is SERVE87, which has since been [mended in part](a-move-must-promise-a-gain.md), and [run again](full-size-of-0.6.0.md). We did not do that in a hurry, since emptying is also how a rollout gets past a host that has really stalled. The options:

| option | for | against |
| --- | --- | --- |
| Empty a host only if its users' extra waits over the next minutes outweigh the move's, reckoned from its nodes' bytes that have no warm copy | It is the rule that the design asks for, and mends the steady state too | It needs a model of a move's cost |
| Begin no emptying while a rollback is under way, unless the host holds that up for some seconds | Small | One that has just begun still holds it |
| Let a rollback's steps pass nodes that are being emptied or restored | A rollback never waits for upkeep | It changes the gate, and two steps would be under way at once |
