# Benchmarks as harsh as the world

**Problem.** Up to 0.5.0 every benchmark passed, and yet 3 s of `SlowDown` kept a fleet down on a mock of S3, and a rollback on real, contended machines failed 31,169 requests.
The S3-like store told clients its position, as S3 cannot, so no node made the checks that S3 needs. It limited no reads. And nothing took time from any machine.

## The store

It now sends no position, and limits reads to 5,500 a second beside writes to 3,500. `--store-s3-share` multiplies both.

- A listing is one request to S3, and here one to each process. It is charged once in all.
- The share applies after the seeding, which is not what is measured.
- A lane's own 100 PUTs and 300 GETs a second do not shrink with the fleet. So a small share is harsher than the fleet that it stands for: at 0.15, the lane takes over a third of the reads.
- A node learns at its start whether its store needs checks. A store that is made S3-like later has the latencies and limits, and only newer nodes check.

## The machines

| option | verdict |
| --- | --- |
| Quotas of control groups | They need root, and stop a process only once it has used its quota. A nearly idle relay would lose nothing. Not tried. |
| Busy loops beside each role | They cost a core for each machine, and the scheduler favours whoever has just woken. Not tried. |
| `SIGSTOP` and `SIGCONT` for a role and its descendants | Chosen. A hypervisor does the same, and it needs no privilege. |

Bursts are uniform up to 120 ms, and the gaps are sized for the machine's loss. The end of a burst wakes no process that a fault has paused. The load generator is spared, since its pauses would count as waits.
Signals take time from a machine but hardly any capacity, if it has idle cores. To starve a process of the store, also pin it to one core.

## What they showed at once

This ran with the logic of 0.5.0, once:

```sh
sluice bench storm --nodes 24 --hosts 4 --cells 6000 --rate 1200 --store-s3-share 0.15 --step-width 25%
```

The fleet went down before its rollout had moved a cell. Over five minutes later the store still throttled 84% of calls. No fault had been injected: a relay that is stopped for 100 ms was enough.
[Two](extra-calls.md) [entries](upkeep-yields.md) tell what was done. Afterwards the same command failed no request.

The simulation's store has the same limits and can have a starved part. `TestWorkFallsBackToNormalOnceTheStoresTroubleEnds` checks the calls and waits 5 s after each trouble, and the seeds `Throttled` check the promises under them.
