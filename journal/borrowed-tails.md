# An heir borrows its giver's tail objects

## The problem

With [wills](wills.md), an heir saved its giver's whole tail again: [2 GB in each rollout and rollback](carried-tails.md#the-bytes) at full size (SERVE86).
All but the last 15 s of those commits were in the store already, in the giver's tail objects, which the giver then deleted. The cause was a rule: a record could name only its own node's objects.

## The choice

[Six ways were weighed](carried-tails.md#not-moving-the-bytes), and that entry preferred C, saving the tail during the watch. But a rollback has no watch, and a lower bound on tails only scales the bytes.
We built a form of A. Its feared costs were a position for each ancestor in invariants 5, 6 and 8, and objects that no live node owns. Two decisions remove them.

- **The heir's record names the objects, and the will does not.** A **loan** has an author, a run of its objects, and for each range a **share**: the author's epoch and position, and the heir's epoch.
  A reader picks those commits, and labels them as carried: the heir's epoch, slot 0. Past that one function a range is still its packs plus one log, so the nine invariants keep their words.
- **A loan is the start of the heir's chain.** It ends when the chain begins afresh, as it would have on the giver: at 32 objects, at half waste, at a flush, or after an hour.

The heir saves one object, with what came after the giver's last trim. It lends on what it has borrowed, so a rollback after a rollout costs the same. A fencer still reads all objects in one round trip.

## The rules

Each of the first seven has mutants that the simulation finds out.

| | rule | why |
| --- | --- | --- |
| 1 | A giver does not trim between offering a loan and its will. | It would delete what the heir is about to name. |
| 2 | A node borrows only in its first carrying. | A repeated call could offer objects that were deleted after the heir had dropped them. |
| 3 | An object is deleted only if no record names it, from its author's on along the wills that lent it. | Both name it for a while, and either may drop it first. Whoever drops it last sees that. The janitor finds what a crash leaves. |
| 4 | A share has the epoch and the position, and is lent on only while the range is not packed. | The objects also have commits that are in packs. |
| 5 | A missing loan is damage only for a lease that needs it. | A giver that packs after all deletes what it offered. |
| 6 | The time of the hourly exact trim passes with the loan. | Rollouts would otherwise keep packed commits in tail objects for ever. |
| 7 | A node that has been flushed borrows nothing. | A purge flushes it no more. |
| 8 | Nothing is lent while a purge is under way. | A purge does not flush nodes that start after its erasure. |

So a purge's flushes end every loan, and it already waits until no unknown node has an object. The exception is a log that cannot be recovered. Its loans are read with it, and hold up only the purges of cells that they have.
During a purge a rollout uploads whole tails, as the purge itself does twice.

A giver lends nothing if that would be over 64 objects or 16,384 shares, or if a trim has been going on for a second.

**Beside 0.5.0.** A record with a loan has format 4. When the leader has leases rewritten for an older process, nodes end their loans too.
For a fencer of 0.5.0, the leader merges a lost node's loans and tail objects into one object, under a number that the node cannot use.
We killed three nodes that were two loans deep, kept their program from starting, and rolled back to a program of 0.5.0. Its fencers recovered every cell, and no tail object was left.

## The model

An explicit-state model follows one object through four nodes. It has trims, checkpoints, both ways to settle, repeated and late calls, and frozen records. Two deleters read one record at a time, and may stall anywhere.
It holds in 36,804,528 states. Taking away rule 1, rule 2, either half of rule 3, or the will's wait for the heir's record loses the commits. It leaves leases to [the model of wills](wills.md#the-model-with-lanes), and omits shares and purges.

## What it gains

Four real nodes with tails of 14 MB, on a shared machine, in one run each. Every cell was read back from the store alone.

```sh
sluice bench many-nodes --nodes 4 --hosts 2 --cells 20000 --width 96 --rate 900 --limits '{memory: 2GiB}' --settle 16s --warmup 4s \
  --steps seed,rollout,rollback,rollout,rollback,wipe,read-back
```

| MB of tail objects written | rollout | rollback | rollout | rollback |
| --- | --- | --- | --- | --- |
| before | 56.8 | 57.9 | 59.3 | 60.5 |
| with loans | 1.0 | 1.2 | 1.4 | 1.2 |

`BenchmarkAWill` took 159, 153 and 151 ms of processor time before, and takes 102, 99 and 98, in turn. It has no TLS and no network.
A giver reads its heir's record once more as it closes its log. There is no further write.

## What is still sent

The heir needs the tails in memory, so the giver still streams them, while it serves. In a profile of those rollbacks that cost the giver 37 ms and the heir 30, of about 410 that both used.

To send a message's parts without joining them saved 13 MB of allocations and no time that we could measure, and was dropped.
Keeping tail objects on disk, for an heir on the same host to link, was not built. The heir would still read and decode them, up to twice the bytes, and a purge would have one more place to clean.

## What else made the slowest waits

From [the full-size run](where-the-time-goes-with-wills.md), by the hosts' samples. A host counts as full for each 0.3 s in which it was under 10% idle, from the first step to the last exit.

| run | rollout 3 | 4 | 1 | rollback 3 | rollout 2 | rollback 2 | 1 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| share of the hosts' time that was full, % | 0 | 0.4 | 0.8 | 1.5 | 3.4 | 5.4 | 12.8 |
| p99.9 in the steps, ms | 269 | 448 | 558 | 430 | 439 | 3,657 | 808 |
| p99.9 just before, ms | 2,153 | 248 | 168 | 136 | 125 | 505 | 297 |

- **The floor is not the rollout's.** With no rollout, p99.9 was 125 ms or more, and over 250 three times in seven. The worst gateway lost 27 to 53% of its time to other tenants.
- **The steps fill a host that is robbed.** In the second rollback one host lost 60% of its time, and its own work took 35%, for ten seconds. It started nine successors in 2.3 s, and was then emptied.
  It had a twentieth of the traffic, so it is the likely source of the 4 s. The run has no waits by host to prove that.
- **The uploads were in every step.** In the third rollback the stores' processors went from 10% busy to 49%. A mark took a mean 45 to 94 ms in the seven runs, against 22 on a quiet store. Loans remove those bytes from hosts and stores.

The third rollback used 0.73 processor-seconds for each node above the steady rate. The rest of that is starts, streams and indexes.
A node's assured rate for streams goes by its own cores, so nine nodes on a full host do not yield. Slowing them would lengthen that host's rollback, and was not tried. **Loans have not run at full size.**

## The other requests, at 1,000 nodes

A run with 1,000 nodes on 37 machines, before loans, made 90 to 130 requests for each node, where one machine makes 30. A listing counts once for each of four store processes, which explains 12.

**Proofs were 24.** Each node caused about eight PUTs, GETs and DELETEs of no known kind. Our first guess was a start's probe, but that is three PUTs. They were [proofs that two processes share the store](one-address-and-two-stores.md).
A node is meant to have its leader's place, so that leader and gateways need none. Since bc3d07c0 it took its credentials from its supervisor, and the place with them.
A caller remembers four places, so with 20 hosts the leader and each gateway proved themselves to most new nodes, and a gateway's first call waited for a PUT and a GET.
One machine has one place and never showed it. We gave each role its own, in a copy of the source, and logged the proofs.

| change | saves, for each node |
| --- | --- |
| A node keeps its leader's place. | Three requests for the leader and for each gateway. |
| A giver deletes its log by name. It lists only after a failed deletion, or with an own slot on its way. The janitor finds what landed later. | Two listings. |
| Four reads open connections for a mark, in place of 12. A short cut has no more slots, and the lane takes the mark too. On a store of several processes it may now need a handshake, which was not timed. | Eight GETs. |

With 16 nodes, 8 hosts, one gateway and a place for each role, a rollback made 747 requests above the steady rate before, and 436 after, in one run each. Proofs fell from 55 to 32.

**Left.** A node proves itself to its two relays. Using its supervisor's proof would save six requests, but a proof counts only for the process that made it, on purpose.
A start keeps its three rejected PUTs too. A node makes 8 PUTs that land and 2 DELETEs. With those three, and four writes for proofs, that is 17.

That run's rollback stood for 12 s at `logs_keeping_up`, and wrote 7,712 packs, as if 120 givers had given up on their heirs' uploads of 7 GB. We expect loans to end that, and changed no patience.

## What a tester found

A model that had not written loans read the code against the rules, and tried it on real processes, on a shared machine, in one run each. It found no lost write, no second writer and no object that was never freed.

| tried | outcome |
| --- | --- |
| 34 rollouts and rollbacks in a row under recorded traffic, up to 15 loans deep. In 20 the giver, the heir or both were killed or paused once the heir's record had its loans, 6 of those before the will. | 34,843 requests fit the promises, read back from the store alone. Every tail object that was left had a record that named it. |
| A fleet's restore between rollouts, then every host wiped | Every cell was right. |
| A lent object is lost while the hosts are down | The status named it, and `fleet repair` ended that. |
| A purge of a cell that was only in a loan, beside rollouts and a killed node | Its bytes were nowhere. |
| A program of 0.5.0 is deployed as two borrowers are killed. Later a supervisor of 0.5.0 returns. | 7,804 requests fit, and none failed. |
| `store move` with 12 loans | All 797 acknowledged writes were there. |
| Fresh seeds: 160 of `Successions`, 110 of `Inherited` | They passed. |

Splits beside loans were tried only in the simulation. `TestAWillWritesNoPackAndSwapsNoLease` now demands that a giver leaves exactly what is borrowed, which is as strict as before. The four mutants of wills that were anchored anew are still found out.
