# What carried tails cost at full size

The first run of [wills](wills.md) and [paced steps](paced-steps.md) with 180 nodes and 3 million cells showed two costs. Both come from a busy node's [tail](tail-objects.md), which stays near its bound of 16 MiB.

## Each rollout rested for 4 to 5 s

All four rollouts waited once at `evidence_in`, with 48 to 98% of the nodes moved. The leader did not log why.

The first guess was that a young node's processor time made its release look costly. But that rests for 2 s, and narrows no step. In the three rollouts that had enough nodes left, the step after the rest had 8 nodes where the last had 18.
So the judge had a doubt. One about memory ends 3 s after the last rise, at the node's next report, which fits.

We logged each new node's reports in five rollouts of 3 and 8 real nodes, with full tails. An heir reported 7 to 15 MiB when its ranges came, and 27 to 53 MiB after the will.
Its tails count as cache only until then, and a collection during the carrying finds the tail object's buffers alive. Three rises that come to 32 MiB raise a doubt.

**A node's growth now counts from its first report in which no lease lags.** It used to count from the report in which the ranges changed. These are the same reports under both rules:

| of 30 heirs | grew by 32 MiB or more | the most growth | the most rises |
| --- | --- | --- | --- |
| before | 12 | 37 MiB | 2 |
| now | 0 | 11 MiB | 2 |

No heir there had a third rise, since few steps followed and few reports were asked for. In a large fleet every step brings more. **So the cause at full size is an inference,** which only another such run can confirm.
`TestTakingOverCellsIsNoLeakAndHidesNone` spreads those 37 MiB over eight reports, and fails under the old rule.

A leak goes unseen only while a lease lags, and 3 s of that hold the steps anyway. A node that is over its limit is condemned as before.
Counting a carried tail as cache for good was the rival. It would leave the buffers, which are half of the growth. A fixed time of grace would be too short on a slow store.

## The bytes

Each rollout or rollback wrote 2.0 to 2.6 GB of tail objects, 11 to 14 MB a node. Wills never pack a tail, so the next one moves it again.

`go test ./internal/engine/owner -run '^$' -bench AWill -benchtime 10x -cpu 1` makes a will for 13 MB in 17,000 cells. Giver, heir and a store in memory share the process, whose own processor time this is. Each ran three times, alternating, on a busy machine.

| | processor, ms | allocated, MB |
| --- | --- | --- |
| before | 148, 151, 137 | 160 |
| the giver sizes a stretch's buffer first | 137, 139, 130 | 137 |
| and the message's | 147, 118, 117 | 123 |
| the heir reads a message into one buffer | 127, 114, 123 | 107 |

Together they save about a sixth. The last one's gain in time is within the noise. All three are in the streaming, which a deploy mostly does ahead and a rollback does in its steps. **The carrying itself is no cheaper.**

Of the 107 MB, the store in memory takes 25, and four copies of the tail take 52: two on the giver, the heir's own, and the tail object. Encoding that object takes about 13 ms, and yields to requests as it goes.
That includes its checksum, and it is not compressed. Copying the lists of commits for the trim takes about 6 ms, of which part holds a range's lock. We left those alone.
The benchmark has no TLS and no network, which a real upload pays for each byte.

## Not moving the bytes

[A form of A was built later](borrowed-tails.md). None was built or modelled when we weighed them. The numbers are those of [the invariants](wills.md#the-invariants-and-their-mutants). The heir needs the tails in its memory whatever the store has, so all keep the streaming.

| option | invariants | purges | store requests for each node |
| --- | --- | --- | --- |
| **A. The will names the giver's tail objects.** The heir carries only what came after the giver's last trim. | 1 spans two logs: the giver's objects must outlive its log, so closing and sweeping it change. They have old epochs and slots, so 5, 6 and 8 need a position for each ancestor. 4 and 9 must follow the chain. 2, 3 and 7 stand. | An erasure must rewrite or drop a dead node's objects, which no live node owns. | None more in the step. A recovery reads up to 32 more objects for each will, so some later move must write them after all. |
| **B. The store copies the giver's objects** under the heir's name. | 1 holds once the copies have landed. The bytes have the giver's numbers, epochs and slots, and commits that are packed already. So 5, 6 and 8 need a translation, in a new format. The rest stand. | The heir owns the copies, and its exact trim replaces them. | Up to 32 copies, each a write, against a target of 10. Each kind of store needs the call. |
| **C. The heir saves the streamed tail ahead,** and after the mark only the rest. | The early object counts only once the record names it, after the mark. So 1 to 9 keep their words. But a range may be packed in between, so the record must say which tails of the object count, or 5 and 6 break. | A node that holds no range has cells' bytes in the store. A purge must find it, and a successor that is dropped must be swept. | One more write. The same bytes, spread over the watch. |
| **D. Givers pack their large tails ahead.** | Untouched: these are ordinary checkpoints. | Helped, since rows reach packs sooner. | Two writes for each range. Tails are about even, so nearly all 94 come back, and warm copies and compactions follow. |
| **E. Tail objects are compressed.** | Untouched. It needs a new format for them. | Untouched, but a search for purged bytes must decompress. | The same requests, with fewer bytes, and more processor in the step. Neither was measured. |
| **F. A lower bound on tails.** | Untouched. | Helped. | None in the step. Half the bytes cost $305 a month more, by [calculation](tail-objects.md#what-it-costs-in-time). |

A is [the lease that names the old log](marks.md#the-rival-a-lease-that-names-the-old-log) again, with its faults. D gives back what wills gained: 128,000 writes at 1,000 nodes take S3 37 s, and the watch has 10.

**We would build C.** It alone takes the bytes out of the steps for one write, and keeps a range as its packs plus one log. It would take the model, a new mutant for the tails that count, and a purge beside a waiting successor.
It does nothing for a rollback, whose successors start just before their steps. Only A, B and F make those move much less. So F should be timed first: it is one number, and would show how much of a step the bytes really are.
