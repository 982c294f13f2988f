# A burst of tasks' progress had the cell's requests refused

**Found by** an independent tester of the clients (a model).

**How it showed.** A cell had 150 tasks that each sent four parts, and `OnProgress` took 30 ms. About half of one client's reads got 503.

**Cause.** A task's news must not be refused or starved, so each parcel joined the requests' own queue. All 150 then stood before a request,
counted towards its expected wait, and each could keep the turn for a second.

**Fix.** A cell's parcels wait in a line of their own, which is one job among the requests and does not count in their pace. It is the line that
keeps a turn for as long as it has waited. One parcel for each turn would have lost results: 60 of them behind 3 s handlers outlast their grace.
The backlog was not used, since [that has lost tasks before](requests-first.md).

**What failed.** At first the line was for all tasks. A second tester (a model) showed that a busy cell then lost 41 of 80 results in a rollout:
their node was stopped before a second in each round had taken them in. So parcels from another node each keep a place of their own, as before
(`TestMuchNewsOfMovedTasksGetsIntoABusyCellInTime`). A refusal is the lesser harm.

**Not mended.** A burst from tasks whose cell has moved can still have its requests refused. News for many cells at once waits for the processor as requests do.

**Cost.** A cell that requests keep full gives its tasks' news at most a second in each round.

**Tests.** `TestABurstOfProgressHasNoRequestRefused` in `internal/node/tasks`. `TestManyResultsGetIntoABusyCellTogether` guards the other side, and passed before too.
