# J21: Large reads passed a node's memory

**Problem.** A transaction took a slot only once it had read 24 MiB. So 32 handlers could each hold 20 MiB several times over. Reads on snapshots let one cell do that.

**Fix.** Slots come in three tiers, by how much SQLite's memory has grown. These are the peaks of a node of 512 MiB, with 32 such readers:

| rule | MiB |
| --- | --- |
| The growth, or the bytes read so far if those are fewer | 644. Each waiter had read its way up to the next tier. |
| The growth alone, less the copies of a request's body | 446, 451, 456. SQLite sets a value's memory aside before it reads, so a waiter has touched almost none. |

A lower bound on bytes read was not built: a scan reads much and holds little.

**Cost.** A handler keeps its slot while it waits for something else. At default limits, 64 can have filled SQLite's cache at once, and 16 can hold 4 MiB.
What a handler gathers from many small rows is still unbounded.

**Tests.** `TestFewHandlersHoldLargeValuesAtOnce`, and `TestLargeReadsKeepToTheMemoryLimit` in `test/e2e`, which tries more loads with `-large-mb 1`.
