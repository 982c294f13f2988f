# D1: A backfill of large cells had tiny cells' requests refused

**Found by** an independent tester (a model).

**How it showed.** 400 cells of 2.5 MB got their first request after a rollout within seconds, on four nodes of one core. 2,471 requests got 503,
half of them for tiny cells, and the release was judged to overload its nodes.

**Cause.** A migration is part of its cell's first request, so all of them stood in the requests' line for the processor. A node refuses everybody once that is a second old.

**Fix.** A node notes when a migration of rows has taken 20 ms in a cell of 256 KiB or more. From then on, a request for such a cell that lacks
it waits in [the backlog](requests-first.md), and the cell's other requests wait for that one. In one run of the same case, on a crowded machine, no request failed.
Tiny cells waited for 0.7 s at most, and large ones for 8 s.

**What failed.** A second tester (a model) found two faults in the first fix. Such a request waited behind any burst of mail, and was refused. It now goes
to the head of the backlog, and skips it if no other heavy migration is under way. And the limit on its wait also covered its handler, whose
timeout was then neither answered with 500 nor recorded under its key.

| other option | why not |
| --- | --- |
| Have every migration wait there | An added column would wait behind a burst of timers, on every rollout. |
| Commit the migration by itself first | A request that fails would leave it applied, and one that runs out of time would do so twice. |
| Let the cell's other requests follow through the backlog | Each would wait for all other cells' migrations, and a cell's queue refuses after 10 s. |

**Cost and limits.** Those requests get 503 after 20 s. A node learns only from its own first heavy migration. A migration that a socket's message
sets off, or one in a cell that has not been written since format 1, still waits among the requests.

**Tests.** Those of `internal/node/kernel/heavy_test.go`, such as `TestASecondHeavyMigrationWaitsAtTheHeadOfOtherWork`.
