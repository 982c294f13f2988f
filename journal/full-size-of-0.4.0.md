# Version 0.4.0 at full size, and at ten times that

The manual's earlier build is [38999021](full-size-with-a-roll-call.md), and its later one 2cfba044. No target for a time was met in the runs below, and most of the second cluster's questions stayed open.

## The first cluster's question

What breaks with 30 million cells, 1,000 nodes, 200,000 requests a second and 300,000 sockets, at default settings? The target is a rollout in 30 s that counts.

One machine cannot say. `many-nodes --nodes 1000 --hosts 50 --step-width auto --watch 10s` kept 25 of 32 cores busy on average, at 2,000 requests a second. Its first deploy took 63 s, and the rollout had not ended when the run was stopped, about 50 s into it.

The cluster is sized from `quillwell`'s machines in mid-rollout, where hosts used 62 cores, gateways' machines 22 and load machines 10, tunnels included.
Five times the traffic, with room to spare, gave 125 machines and 812 cores: 56 hosts of 8, 30 gateways of 6, 25 load machines of 4, 12 stores of 6, and controllers of 8 and 4.
They were virtual, with round trips of 2 ms through tunnels that use their own cores. Other tenants took a median 5% of a machine's time, and up to 47% of one. A process could have 20,000 files open.

## What broke at 870be305

```sh
bench() { sluice bench quillwell --existing --programs bin --workers "$workers" --gateway-ca cert.pem "$@"; }
big() { bench --nodes 1000 --cells 30000000 --rate 200000 --width 400 "$@"; }
big --steps seed
big --steps rollout --watch 10s
```

The seeding took 302 s. Under the traffic, hosts and gateways' machines were half busy. **The rollout had moved 15% of the cells after 156 s.** We then set `step: 50`, and it ended after 207 s.
209,555 of its 43 million requests failed, and p99.9 was 10 s. The checker found no broken promise in 82 million.

| what | evidence | cause | outcome |
| --- | --- | --- | --- |
| Each step of five nodes took 1.2 s | For a second after each, the status said that its takers had "not saved since it stalled" | By our reading, a gateway's new link ends a node's read lease if their clocks differ by 25 ms, or the handshake is that late. Among 30 gateways one nearly always is. One append renews the lease, but the leader did not ask again until the next report | The leader asks again after 15 ms |
| Hosts were emptied as slow nine times in nine minutes, six of them in the rollout | "50% of its requests wait over 33ms, against 16ms elsewhere". The rollout stood still for 38 s and for 57 s, and 58,771 requests got 503 for a busy cell, at least some of them during a drain | Among 56 shared machines, one is always twice as slow as the rest. Emptying it moves 540,000 cells at once, which harms users far more | Such verdicts now [have a floor](slow-hosts.md), which has not run on real machines |
| The gate rested three times for memory, for 2 to 8 s | "has grown from 40MiB to 173MiB in 6s, and its limit is 2GiB" | Probably the node that had just got the moving hot set | Such a node [no longer holds a rollout](bug-busy-node-taken-for-a-leak.md), which has not run at this size |
| Without those waits a step takes about 250 ms | append 42, inherit 52, claim 37, order 29, catch-up 22, planning 21, reports 20, and 54 until all ranges are reported | The default of 0.5% makes 200 steps at any size, and 30 s allows them 60 ms each | Left |
| 149,000 requests found no connection in 10 s | Only two gateways overflowed their queues of new connections, and other tenants were taking 30 to 47% of both machines | Not traced. 10,000 sockets leave a gateway 6,700 other connections. At its limit it closes each after one answer, which may keep it there | The next cluster ran two gateways on each machine |

Our first mend asked again whenever a lease had lapsed. Five transcripts of the simulation showed that it then hurried every node as the store stalled, so it now applies only to a node whose log is keeping up.

All four relays were chosen in one zone. The first deploy took 38 s, since nodes acquire their ranges 24 at a time. A second rollout could not open its sockets, while one of those gateways was still starved. The cluster took 264 core-hours.

## The second cluster's questions

All are asked of the finished product, at one commit.

1. In turn with 7275b43 on `quillwell`'s 37 machines, how long do a rollout and a rollback take, and what does a request cost? Which of the other rows for full size are met?
2. Likewise in turn, what do users wait when a zone is lost or a host loses packets? Does the upgrade from 7275b43 fail a request?
3. With those two mends, does a rollout of 30 million cells count, how long does it take, and does every cell read back?
4. How much does a rollout of `agents` read from the store, at five times the size that one machine's disk allowed?

Each question has machines of its own, so that all run at once. For the first two, each version has a whole cluster on the same 37 machines, with its own ports and folders. The one that is not being measured runs without traffic.

## The runs at 2cfba044

We believed that this commit had the floor for slow hosts. **It did not:** that is 4ffd0603, and we had misread a log. So the runs say nothing of the floor.

The 213 machines had 1,360 cores, and were far more starved than the first cluster's. Running four sets at once may itself have caused some of that, though one set had lost 15% before the largest began.
Clients saw an RSA certificate on the sets of 37, and an ECDSA one on both sets of 125.

| set, and the median host's stolen time | version | step | seconds | p99.9 (just before), ms | longest, s | failed |
| --- | --- | --- | --- | --- | --- | --- |
| first, 9 to 17% | 2cfba044 | `lose-zone` | | 8,221 (246) | 14.4 | 5,021 |
| | 2cfba044 | default settings | 37.4 | 234 (272) | 0.74 | 0 |
| | 7275b43 | default settings | 69.4 | 405 (175) | 1.62 | 0 |
| | 2cfba044 | no watch | 33.7 | 342 (261) | 1.36 | 0 |
| | 2cfba044 | `rollback` | 6.78 | 746 (154) | 1.88 | 0 |
| second, 12 to 33% | 2cfba044 | default settings | 169 | 1,205 (1,255) | 4.99 | 458 |
| | 2cfba044 | no watch | 48.0 | 920 (139) | 2.23 | 0 |
| | 2cfba044 | `rollback` | stopped after 32 | | | |
| | 7275b43 | default settings | not over after 95 | | | |

Only the rollout of 37.4 s counts. A second `lose-zone` was stopped before its cut. No step that ended reported a broken promise.

- **The rollout of 37.4 s** had steps of 114 ms: `fresh_evidence` 44, `append` 29 and `reports` 20. At 38999021, on other machines, they took about 50, with `fresh_evidence` under 3. The slowest three waited for their takers.
  That fits the read lease that a late handshake ends. We cannot tell the machines' part from the code's.
- **The rollout of 169 s** mostly waited while slow hosts were emptied. Its first start took 21 s, its rehearsal 31, and three steps 16 to 33 s each. Hosts were taken back after their probation, and named again.
  Some were truly starved, with 61% of their processors taken. The floor does not apply to that cause.
- **The lost zone** was cut off by a packet filter, and every cell had a warm copy. Recoveries were ordered after 1.82 s, and the last after 2.20, where 38999021 needed 2.6. But lanes were closed only after 4.4 s, against 2.1, and the last range was served after 8.6.
  That was not traced. Of the failures, 4,066 were the generator's lack of files, 908 were connections that were closed under a request, and 46 were 503s.

## Thirty million cells collapsed

Hosts lost a median 10% of their time, and up to 60%. The seeding took 577 s, and the checker passed its 38 million requests. Hosts had been emptied 24 times when the rollout was 14 s old, and 32 times after 169 s, when it had still moved no cells.

One store's machine lost about 60% of its time throughout. Some 100 s into the rollout it went from 75% busy to 93%, and stayed there. It ended with 7,000 open files, against 1,500 on each of the other eleven, and its queue of new connections had overflowed 340,000 times.
Keys are spread by a hash, so nearly every node then could not save.

The leader made that worse, as far as we can tell. It gave up successors because each "cannot reach the store, and holds nothing", or was silent, and started others: 1,966 in four minutes. Each new node opens new TLS connections to that store.
It gave up few nodes that had cells. We ended the traffic after about 195 s and began to read back, with 25,000 requests at once. Three and a half minutes later the fleet was `Down`, and the store failed 80% of calls. It was never left without load.

Nothing was changed for this. The first thing to try is to start no successor while the store is failing.

## What we did wrong

- A script started 7275b43's load generators before their program had been copied. We looked only 14 minutes later, and its seeding then took the time of two rounds.
- 548 cores stood idle for those 14 minutes, while we waited for the last commit.
- We kept the collapsed set running, in the hope of reading it back. The allowance of 1,000 core-hours ran out before the last results had been copied.
  Those of the last ten minutes are lost: further rounds in turn, the cost of a request, and the upgrade. `agents`, at 200,000 cells and 17 GB, was still seeding when last seen.

The upgrade's steps ran only on one machine, with 6 nodes and 200 requests a second. No request failed there, once clients followed the gateways' health checks.
