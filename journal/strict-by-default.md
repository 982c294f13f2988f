# Strict reads become the default

**The problem.** [Strict reads](strict-reads.md) were an option, and by default a node answered reads on a lease that its own clocks measure. Each version found one more way for a paused machine to answer stale: two machines together (K2.1), then [a task's question, and a task's transaction](bug-question-on-a-paused-machine.md).
The earlier entry proves that only a wait for the store ends that kind. A wrong answer by default is worse than a slow one, so the default has changed. `strictReads: false` stays.

## How an existing fleet gets it

A release's record has `strictReads` only where it is on, and old releases must keep running as they did. So absence cannot simply mean "on".

| option | verdict |
| --- | --- |
| Only the fleet file's default changes. | A team that deploys daily and never applies its file would stay on the lease for good. |
| The new leader turns it on in the next release's settings, once. | A rollback would turn it off again for all later deploys. And an `apply` that asks for it would see no change, and exit 0 with no release. |
| The record keeps the file's wish, and each deploy follows that. | Chosen. The wish is absent in old records, which means strict. `env` and `secret` change only what they name. |

At first an `apply` that did not name the key made a release too. A test of upgrades then stood at a manual stage, after a file that had only changed the number of nodes. Now only a file that names the key, or stops naming `false`, makes one.

A rollback brings back its target's setting, and says so, since that lets it keep its nodes. The next deploy is strict again.

The judge compares a handler's own time, without waits for the store or for other cells. So the first strict release is not taken for a slower one.

## What it costs

`sluice bench many-nodes --hosts 20 --rate 4000 --settle 0s --warmup 6s --hold 15s --steps seed,steady,rollout,rollback --watch 10s` ran on a machine of 32 cores that did nothing else, three times each and in turn. The store takes 20 ms, and a quarter of the requests write.
347bf3e1 has other fixes too, so the table is of all those together. No request failed in the steady traffic or the rollouts.

| | 4127a35c | 347bf3e1 |
| --- | --- | --- |
| a read, p50, ms | 1.44, 1.26, 1.28 | 29.8, 29.2, 29.5 |
| a write, p50, ms | 28.6, 28.3, 28.3 | 29.5, 28.9, 29.2 |
| steady p99.9, ms | 39.0, 36.8, 36.4 | 60.0, 59.4, 60.0 |
| a request's processor time in node, gateway and relay, µs | 1,339, 1,323, 1,350 | 1,613, 1,488, 1,574 |
| of that in relays | 76, 68, 70 | 145, 138, 145 |
| the store's bill for a month, $ | 1,820, 1,851, 1,858 | 1,831, 1,881, 1,877 |
| a rollout, s | 17.9, 14.7, 14.8 | 15.2, 15.4, 15.8 |
| its p99.9, ms | 593, 95, 78 | 135, 118, 234 |
| time for which the machine's cores waited for their host, s | 467, 2, 7 | 84, 2, 1 |

The bill hardly moves, because the relay already wrote its lane as often as it may. A fleet of under four nodes has no relay, and there each burst of reads costs a write. That was not measured.
Nor was a slow store measured again. In the earlier entry's simulation a read took 4 s at 2 s a call, and requests failed at 5 s a call.

The processor time rose by an eighth to a fifth. Each node now sends a batch for nearly every request, where a quarter of them had needed one.

## Tests

Under strict reads no faulty fence can show as a stale read. So the fault suite's fleets and the simulation ask for the lease, and are otherwise as they were.
`TestRandomFaultsWithStrictReads`, the seeded runs `StrictEngines` and `StrictFleets`, the audit of releases and most tests on real processes have the default.
We first left the whole audit on the default. A second reader (a model) saw that its scenes for stale reads could then show nothing, so those ask for the lease again.
`TestEachDeployReadsStrictlyUnlessTheLastFileSaidOtherwise` draws files, deploys, queued deploys and rollbacks.
