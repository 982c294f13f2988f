# Which answers a cell keeps, for whom, and for how long

**Problem.** A cell recorded the whole answer to any request with a key, bound it to `Authorization` and `Cookie`, and dropped it only in a
later write that succeeded. Each part failed in ordinary use. The tests in `internal/node/replay_test.go` showed these before the change (95115f5):

| input | result |
| --- | --- |
| two callers with different `X-Api-Key`s and one key | the second got the first's answer |
| a 401, then the same key with a fresh token | 422 |
| 30 reads of 512 KiB, keyed or retried | a cell of 15.8 MB |
| a cell filled by answers that had since expired | 507 for good: the size check came before the write that would have dropped them |
| a 404 from a new name | a stored cell, made by its migrations |
| a key reused after an hour in which no node held the cell | replayed |

## What is kept

One function decides (`ending.keeping`): the answer, only the key, a fence, or nothing.

**The fence** is what made this hard. A gateway's retry was always recorded, because its first attempt may still be on its way, and must not
take effect after the client has been told 401. Keeping nothing reopens that. A fence is a record with no answer under the request's id: an attempt that
finds one may run, but is undone if it writes. On a cell that does not exist it goes into a [remnant](overwriting-cells.md), which expires by itself.
Answering such retries with 504 would need no record, but would fail every 404 that is in flight at a failover.

A POST that succeeds and writes nothing keeps its answer: run again, "there was nothing to claim" could claim something. The first version took any such answer
of over 16 KiB for a search, and kept only its key. That was a wrong guess. The audit, whose reads are POSTs, failed three runs of three on a repeat that got a second answer. Keeping them all
would let searches fill a cell. So a long one is now kept while the cell stays within an eighth of its limit, and the audit is unchanged.

SQLite says that a transaction has written once a statement has tried to. `DELETE` of a missing row followed by 404 would so still have made
a cell. For a 4xx, the count of changed rows and the schema's cookie decide.

## For whom

Without `Admit`, other credentials get 422. Giving them a key of their own was rejected: a client that refreshes its token between tries would write twice.
Binding every header but a known few was rejected too, since tracing and retry headers change in each try. So names are matched by words, and a
false match costs a 422, never a wrong answer. A missed name does cost one, so that was later reversed: see [what-binds-a-key.md](what-binds-a-key.md).

With `Admit` (1c3237d), the first design named a record by its caller and key. That applies a write twice in three cases: a deploy that adds `Admit`, a rollback that removes it, and
a token that expires between two attempts, so that `Admit` names nobody. A name is now the key's digest, then the caller's, then the request's id, and one scan of the index
finds all of a key's records. It grows with the number of callers who use the same key on one cell within eleven minutes.

| a question about `Admit` | choice | why not the other |
| --- | --- | --- |
| it rejects a retry | refuse, which the gateway turns into 504 | looking for the first attempt's answer needs a read and a fence, and a rejection must cost neither |
| a node that has lost the cell rejects | it first proves that it holds the cell, without reading it | it may be of an older release than the client has seen |
| what the rollout's judge counts | failures and time, not rejections | anybody can send a flood of 401s, which would dilute errors and pass for evidence |
| how many run for one cell | an eighth of the node's handlers | one at a time would make a slow check the cell's pace. With no bound, one cell's hung check takes every handler |

A release whose `Admit` rejects everybody therefore looks idle to the judge, not bad.

## For how long

Expiry stays on the cell's age, which never gains on real time. That stands still while no node holds the cell, so from 95115f5 a keyed record also had the wall
clock's time and ended after an hour. The reasoning was that stores refuse a clock that is 15 minutes off, so that two working nodes differ by half an hour at most.

That was wrong: the S3 client corrects its signatures for a wrong clock, and works on. **Writes were applied twice**, which `RandomFaultsOnLanes -long -seed 12 -wrong-clocks`
found at 5d1312e. No run with wrong clocks is on record between the two. The first guess was the gateway's new reader of requests, which had landed minutes before.

| option | verdict |
| --- | --- |
| End keys after three days, not an hour. | It passes the test, whose clocks are 36 hours apart at most, and not a host that boots in 1970. |
| Go by the store's clock. | A node learns of a jump only at its next refusal, and the store's clock can be wrong too. |
| Never end a key by the wall clock. | A preview is held for 30 s after each visit, so tomorrow's test run would get today's answers. |
| Do so only in previews. | Chosen. A wrong clock already deletes a preview early. In a fleet that was stopped for days, a key lasts for up to eleven minutes more. |

Waking every cell when its last answer expires would double the commits of cells that are written rarely, which most are. A cell is woken only if it has 32 records
or 64 KiB of them. That is weighed at each 32nd commit, after a long answer, and when timers change. So an idle cell can keep a few short expired answers until
its next writes. A write that finds its cell full sweeps it and runs again. Deletes are bounded by bytes, since freed pages are zeroed in memory.

## A suspended gateway

Go's monotonic clock stops while a machine sleeps. A link converts a request's expiry to the node's clock by the lead that it last saw, and that lead grows by the
length of the sleep. Checking a better clock before each attempt leaves a gap, as long as a dial, between the check and the conversion. So the link reads the lead first
and then asks how much of the window is left (eff68a1). The node's side had the same fault once a cell's age counted suspension: a waiting attempt outlived its id (8814241).

A hypervisor's pause that no clock of the gateway's has seen yet cannot be told from a slow network.
