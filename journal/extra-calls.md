# A store in trouble gets no more calls

**Problem.** Two storms outlasted their causes.

- After 3 s of throttled reads on a mock of S3, 24 nodes sent 7,700 GETs a second in place of 330, and served a third of their writes for as long as they were watched.
- At full size, with one of four processes of the store starved, a rollback made 140,000 requests and failed 31,169 of its users' own.

Both are one loop. A lane is late, so all its nodes try the standby, which uses the same store. Then each gives every unsaved batch a hedged PUT of its own, and on S3 a check of three GETs. That keeps the lanes late.

## What was built

| part | rule |
| --- | --- |
| A budget | Each process pays for retries, hedges and fall-backs from one budget. An answer earns one call, or two if nothing has failed since it left. Throttling empties it. An unpaid call may go every 50 ms, growing to 500 ms. The log's go first. |
| One check | A node has one check under way, which covers every batch that it has sent. No batch leaves meanwhile. |
| Excuses | A node asks a late relay whether the batch waits for the store. If so it stays, and sends no fifth batch. |
| Thrift | The gap between a lane's slots is at least its oldest unsaved slot's age, over the room left in the window. So one late key no longer stops a lane after 0.64 s. |
| Proof | For 10 s after a relay was silent and then saved the batch after all, a move that costs the store waits 150 ms more. |
| Lines | The gauge keeps a queue for each process of the store, and the store drops connections and streams that were given up. |

## What each gains

These are 180 real logs and two real relays in virtual time, with 55 writes a second each. Each figure is one run's calls to the store, and runs differ by about a fifth.

```sh
go test ./internal/relay -v -run 'Throttles|LateLanes|LoseTime'
```

| | reads throttled, in 3 s | a twelfth of the store starved, in 6 s | the same on the S3-like store | relays lose a fifth of their time, S3-like, in 12 s |
| --- | --- | --- | --- | --- |
| no trouble | 1,650 | 1,450 | 3,300 | 6,600 |
| 0.5.0 | 305,652, and no recovery | 8,395, and no recovery | 54,841, and no recovery | 1,248,027, and writes waited 11 s |
| now | 2,316 | 1,536 | 4,091 | 9,502 |
| without the budget | 8,056 | 1,578 | 3,474 | 9,640 |
| without one check | 4,800 | 1,617 | 11,298 | 14,531 |
| without excuses | 4,933 | 2,877 | 24,154 | 10,745 |
| without thrift | 2,329 | 3,976 | 15,123 | 9,894 |
| without proof | 2,322 | 1,570 | 3,621 | 61,928 |

Without thrift, the second column's p99 of waits rose from 0.25 s to 1.6 s. A store that turns 2 s slower got 1.5 times its usual calls.
On real processes, the mock of S3 was back at 542 GETs a second in the first 5 s after its throttling.

## Failovers

The longest wait in the simulation, in ms, for 16 nodes on a store like S3. Held requests are tried every 20 ms, and the later build has other changes too.

| | 0.5.0 | now |
| --- | --- | --- |
| a killed node | 291 | 301 |
| a lost host; the relay's | 1,960; 2,236 | 1,978; 2,256 |
| all relays killed | 49 | 49 |
| the relay paused; all paused | 100; 229 | 100; 229 |

**Costs.** If both relays live and neither reaches the store, a write waits 1.5 s for its own slot, once. A relay that falls silent within 10 s of a proof costs 150 ms more.
On S3, nodes without relays wait for a check before their next batch: their median write went from 53 to 55 ms.

## What failed, and wrong guesses

- **A prototype pinged the relay, and allowed an own slot once a second.** Own PUTs fell from 21,900 or more to 600, but two dead relays cost 0.5 s in place of 0.2. Asking just before the move costs a dead relay nothing. The ration was dropped: on S3 it alone would be 720 calls a second.
- **I first left the standby free.** On S3 a change of lane costs each node two checks. With excuses only for own slots, the third column was 19,779, and the fourth 75,003.
- **Any live relay was excused at first.** A lone relay that was cut off from the store then cost 1.7 s in place of 0.2, which an old test caught. Now a relay must have heard the store lately, or two relays must both be waiting.
- **"Lately" was first a slot that had landed, and then any answer in half the batch's wait.** Checks can be what is late, and thrift spaces the calls. The third column was 17,836, and then about 12,000. The span now includes three gaps.
- **Letting batches go on while one check covers them later is unsafe.** That check looks at the latest slot. If slots kept landing, it could find one from after a loss and miss those before. So batches wait.
  For the same reason a relay keeps a check for each slot. Its window bounds them, and the budget their retries.
- **A lane that only the store throttles** would keep its riders for ever. So that excuse ends after 5 s without a saved slot, and the budget then paces the fall-back.

## One starved process, on real processes

36 nodes took 2,000 requests a second. One of four processes of the store was pinned to a core and stopped for nine tenths of the time. The machine was shared, so only the outcomes and counts mean much.

| build | rollout | rollback |
| --- | --- | --- |
| 0.5.0 | The fleet was still down after three minutes. | |
| the first five parts, one run | No request failed. | The fleet was still down after a minute. |
| all six, three runs | No request failed; 93, 726 and 106 own PUTs. | No request failed; 151, 246 and 133. |

The second row was a surprise, since the simulation has no connections. The starved process had 1,600 connections waiting, six in seven of them closed, and 1,300 PUTs under way.
The gauge repeats a call once a later one is answered, and the three sound processes answered all the time. Each repeat took a new connection, which queued behind the dead ones.
The gauge's lines and the store's shedding were not measured apart. In a unit test, 200 queued writes take at most 203 attempts with lines.

None of this has been run with 1,000 nodes, or on a real bucket.

## A relay that goes on asking

`TestLateLanesKeepTheirRiders` began to fail when a cheaper start of lanes lowered its baseline from 736 calls in 3 s to 663. Its fleet had always made about 1,020 after the fault, against 843 in the same seconds without one.
In the fault each node had sent a few batches to the standby relay, and then gone back. The standby took them for silent, and read all 180 records every 3 or 4 s until the nodes trimmed their logs. That is work which outlasts its cause.

| option | why not |
| --- | --- |
| Have nodes tell every relay their trim marks | It needs no read at all, but a new message, which relays of 0.5.0 lack. |
| So many reads a second | The first read of each retired node would wait too, and with 1,000 nodes a lane would keep a minute of batches. |
| **A record that has not moved is read again after 12 s** | Chosen. The first read, and those of a fenced node, come as soon as before. A purge may wait 9 s longer for such a lane. |

A second reader (a model) found an older hole there, by reading. A read that failed counted as fresh word of the record, so a purged batch could move past the slots that its purge waited for. Now only an answer counts.
