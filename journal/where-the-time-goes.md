# Where a full-size rollout's time goes

## The question

Before anything is made faster: in a rollout of 4eee515e at full size, how far is each phase from its limit, when do half, nine tenths and all of the hosts finish it,
what do the machines do meanwhile, and why are the last ones last?

One machine cannot say. It carries a tenth of `quillwell`'s traffic, has no network, and has no slower machine to wait for. So this takes `quillwell`'s 37 machines, for three rollouts and a rollback.

## Method

```sh
bench() { sluice bench quillwell --existing --programs bin --workers "$workers" --gateway-ca cert.pem "$@"; }
bench --steps seed
for i in 1 2 3; do bench --steps rollout --watch 10s; done
bench --steps rollback
bench --steps read-back
```

The machines were virtual AMD EPYCs: 20 hosts and 6 gateways of 8 cores, and 4 stores, 5 load machines and 2 controllers of 4. Round trips took about 2 ms, through tunnels that use the machines' own cores.
Clients used HTTPS with an ECDSA certificate, and the store took 20 ms. It took 39 core-hours, on 10 January 2027. No request failed, no promise broke, and all 3 million cells read back.

Each machine recorded `/proc/stat`, its disks, its network and each process's processor time ten times a second. Phases are from the rollout's trace. A host's times are from the leader's and the supervisors' logs.

The machines were contended. In the three rollouts other tenants took a median 6 to 10% of a host's time, and 32, 53 and 54% of the worst host's. One gateway lost 35 to 56%, and one store 32 to 38%.

## The table

Times are seconds since `deploy`, in the order of the three runs. A host has finished a phase when its first successor has started, when its sealed processes have ended, when its last node has moved, or when its last old node has exited.

| phase | took | limit | half of the hosts had finished | 90% | the last | up to 90%, hosts were computing / robbed / on disk / idle | they waited for | the last were last because |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| upload | 0.69, 0.61, 0.62 | 0.2 | | | | as before it: 22 / 10 / 1 / 68% | the command: hashing, compressing and one PUT of 12 MB | |
| first start | 0.50, 0.49, 0.61 | 0.3 | 1.2, 1.1, 1.1 | 1.9, 1.8, 1.8 | over 18 | 32 / 13 / 1 / 55% | the program: supervisors used 7 more cores to fetch it, and sent 17 MB/s a host | only a quarter of the successors start early, so one host had none until the steps. The phase does not wait for it |
| rehearsal | **16.1**, 5.5, 5.6 | 1.3 | 8.0, 5.9, 5.9 | 8.0, 5.9, 5.9 | 8.1, 5.9, 6.0 | 35 / 13 / 1 / 52% | its fixed 5 s of fresh requests. Four hosts compared, with under one core in all | in the first run the leader was emptying a host, whose requests waited 33 ms against 16 |
| watch | 10.1, 10.1, 10.2 | 10 | | | | 21 / 10 / 0 / 69% | the clock | |
| steps | 10.6, 10.1, 13.4 | 1.2 | 37.4, 26.2, 29.8 | 37.9, 26.7, 30.2 | 38.0, 26.8, 30.3 | 28 / 10 / 1 / 62% | each other: 179 steps in a row, of 59, 56 and 75 ms | hosts take turns, so the same ones are last in every run |
| last exit | 0.91, 0.27, 0.49 | 0.1 | 37.9, 26.6, 30.0 | 38.3, 27.0, 30.8 | 38.9, 27.1, 30.8 | | the last givers' packs and leases | they moved last |
| **all** | **39.1, 27.2, 30.9** | **13.1** | | | | | | |
| a rollback | **6.06** | 1.6 | 2.0 | 2.0 | 3.5 | 44 / 14 / 1 / 42% | the store: two of its six steps waited 1.1 and 0.9 s for their marks | one store was 90% busy or robbed. The command also spent 2.15 s outside the phases |

The shares are means over the hosts and the three runs, and the rollback's times count from its first phase. Sending is part of computing: the tunnels and the machines' own networking took 11 of the hosts' 160 cores throughout.

| waits, ms | first | second | third | rollback |
| --- | --- | --- | --- | --- |
| the typical request | 21 | 20 | 21 | 20 |
| the slowest 1% | 231 | 190 | 155 | 902 |
| p99.9 (just before) | 409 (190) | 397 (505) | 288 (251) | 1,693 (389) |
| the longest | 1,266 | 1,038 | 804 | 2,317 |
| store requests above the steady rate | 40,567 | 22,174 | 30,638 | 37,076 |

No run keeps to 250 ms. The second and third stay within twice the p99.9 of the seconds before them, which the robbed machines had already spoiled.

## How the limits are counted

- **Upload and first start** are 12 MB each way at about 100 MB/s, and a few round trips of 20 ms. They are reasoned, not measured.
- **The rehearsal** cost nodes 25 cores above the steady 20 for 5.5 s, which is 140 core-seconds. Hosts had 110 cores idle, so the same work fits in 1.3 s.
- **The steps** cost nodes and supervisors 11 more cores for 10 s, which is 110 core-seconds, or 0.6 for each node. That fits in 1 s, and five gated steps of 40 ms add 0.2.
  A prototype's profile on one machine had found 0.14 for each node. We did not trace the difference.
- **A rollback** is a first start, the steps and the last exit.
- On S3 the 17,000 packs and swaps alone would take 4.9 s, at 3,500 writes a second.

## What follows

The rollout takes 2.1 to 3.0 times its limit, and 5.5 to 9.4 times if the watch is left out.

1. **Machines mostly wait, so coordination comes first.** The steps have almost no tail: 0.1 s from 90% of the hosts to the last. But only one node of 180 moves at a time, while hosts are 62% idle.
   A step is 26 to 28 ms for the mark, 17 to 19 for reports, and 5 to 15 for the slowest node's answer. In the third run, the three slowest steps all waited for nodes of the one host that was robbed of 54%.
2. **Wider steps need cheaper handoffs.** The rollback shows why. With six wide steps the stores went from 12% to 52% busy, marks queued behind 8,456 packs and 8,470 swaps, and the slowest 1% of requests waited 0.9 s.
3. **The rehearsal waits for traffic,** and its requests cost more processor time than all the steps.
4. **The leader did the most harm by itself.** It emptied a host three times in three minutes, each for a median wait of 33 ms, and took two of them back within 41 s. One of those cost the first run 10.6 s.
5. **A third of a rollback is outside its phases,** in the command.
