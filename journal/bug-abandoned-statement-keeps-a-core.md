# An abandoned statement kept its core, while the fleet was `Healthy`

**Found by** a developer (a model) who read the source, and then shown on real processes.

**How it showed.** Five `cell query` commands each ran `trim` over 3 MB with 300,000 characters, and were told after 6 s that they had been stopped. A node of one core
then served 14 requests in 3 s, where it had served 3,551, and the status was `Healthy`. Five handlers that ran out of time in that statement did the same, under `Down`.

**Cause.** SQLite looks for an interrupt between instructions, and a call of a function is one. The node stopped waiting for such a statement, but could not stop it.

**Open, as N55.** One attempt was built, and is not in the product: half a second after an interrupt, it took away the connection's memory with `mprotect`, so that the statement's next step faulted. The same runs then
served as many requests as before. But it turns faults of memory into a way of control on the path of every query, and no tester had tried it.

| option | why not |
| --- | --- |
| Functions of Sluice's own, as for [`LIKE`](interrupting-patterns.md) | No list of them is complete. |
| Count such statements, and refuse more | The first ones would still run for hours. |
