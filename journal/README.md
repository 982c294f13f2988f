# The journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. An entry tells how things stood
when it was written. [The manual](../README.md#documentation) describes the product as it is. Bugs have [an index of their own](bugs.md).

## Ten entries to read first

1. [One data type for logs, checkpoints and local files](patches-and-packs.md): how a cell's pages are saved.
2. [A handoff is one mark in the log](marks.md): how a cell moves without ever having two writers.
3. [Lanes](lanes.md): how nodes share their writes to the store, which cut its bill.
4. [The gate table is the gate](gate-table.md): what a step of a rollout waits for.
5. [A judge that compares like with like](judge.md): how a bad release is told from a bad day.
6. [Ten releases written without sight of the gate](later-releases.md): why the gate was not enough.
7. [Comparing a new release with the old one](comparison.md): how a release that gives no error is caught.
8. [History is what it takes to undo](history.md): how bad writes are undone.
9. [Simulating the real code](simulation.md): how the promises are tested.
10. [Three million cells on real machines](full-size.md): what the system did at full size.

## Every entry, by area

- [Saving and moving cells](#saving-and-moving-cells)
- [The store](#the-store)
- [Rollouts and rollbacks](#rollouts-and-rollbacks)
- [Judging a release](#judging-a-release)
- [Failures and clocks](#failures-and-clocks)
- [Scaling and overload](#scaling-and-overload)
- [Requests and sockets](#requests-and-sockets)
- [Apps, SQL and migrations](#apps-sql-and-migrations)
- [Timers, mail, tasks and work across cells](#timers-mail-tasks-and-work-across-cells)
- [TypeScript](#typescript)
- [History, restores and backups](#history-restores-and-backups)
- [Erasure](#erasure)
- [Previews and security](#previews-and-security)
- [Operating](#operating)
- [Measurements](#measurements)
- [Tests and independent checks](#tests-and-independent-checks)
- [The source and the manual](#the-source-and-the-manual)

### Saving and moving cells

| entry | in part replaced by |
| --- | --- |
| [One data type for logs, checkpoints and local files](patches-and-packs.md) |  |
| [A handoff is one mark in the log](marks.md) | [wills](wills.md) |
| [A node that hands over all its ranges makes a will](wills.md) | [what carried tails cost](carried-tails.md), [borrowed tail objects](borrowed-tails.md) |
| [A lease never points into another node's log](leases-name-only-packs.md) |  |
| [A checkpoint saves one object, and packs wait](tail-objects.md) |  |
| [Lanes](lanes.md) | [lanes-follow-bytes](lanes-follow-bytes.md) |
| [Lanes follow bytes](lanes-follow-bytes.md) |  |
| [Hedged appends, and no pipeline](hedged-appends.md) |  |
| [The size of a block](block-size.md) |  |
| [A flood of writes](bulk-writes.md) |  |
| [A large commit skips the log](large-commits.md) |  |
| [Moving a large cell out and in](large-cells.md) |  |
| [Cells of 16 GiB](cells-of-16-gib.md) |  |
| [A spool on a full disk](spools.md) |  |
| [The disk caches what is used](disk-cache.md) |  |
| [Garbage is found by looking, not by remembering](garbage.md) |  |
| [A merge that the store refuses](refused-merges.md) |  |
| [A range's age through a crash](ages.md) |  |
| [A note at each failover, and a boundary for each erasure](positions-for-late-facts.md) |  |
| [Damage is one record, holds only its range, and ends by one command](damage-and-repair.md) |  |
| [Where a cell lives is kept in its sign, and not only in its bytes](a-moves-sign.md) |  |

### The store

| entry | in part replaced by |
| --- | --- |
| [The store and its client](store.md) |  |
| [The S3-like store, and the bill](s3-like-store.md) | [harsh-benchmarks](harsh-benchmarks.md) |
| [Credentials from the cloud](cloud-credentials.md) |  |
| [Slow, throttled and unsound stores](difficult-stores.md) |  |
| [Azure Blob and Google Cloud Storage](azure-and-google.md) |  |
| [A gauge of the store](a-gauge-of-the-store.md) | [holding-requests](holding-requests.md) |
| [Benchmarks as harsh as the world](harsh-benchmarks.md) |  |
| [A store in trouble gets no more calls](extra-calls.md) |  |
| [Users' writes go before upkeep](upkeep-yields.md) |  |
| [Recovery on a store that takes 25 requests a second](recovery-on-a-store-that-queues.md) |  |
| [Noticing that a log has lost its end](lost-log-ends.md) |  |
| [Writes were acknowledged just after a bucket was put back](store-put-back-under-a-running-cluster.md) |  |
| [Keeping a copy of the store away from the original's processes](copies.md) |  |
| [One public address that leads to two stores](one-address-and-two-stores.md) |  |
| [The store keeps each entry twice](two-copies-of-the-index.md) |  |
| [An index that cannot be mended stops the store](an-index-that-cannot-be-mended.md) |  |
| [Every controller, or a person, vouches for a restarted store](who-vouches-for-a-store.md) |  |
| [A copy does not run until someone says what it is](a-copy-does-not-run.md) |  |

### Rollouts and rollbacks

| entry | in part replaced by |
| --- | --- |
| [The controller](controller.md) |  |
| [The controller's redesign](controller-redesign.md) | [gate-table](gate-table.md) |
| [The gate table is the gate](gate-table.md) |  |
| [Checks that can watch for a day](checks-that-watch.md) |  |
| [Notifications that outlive their leader](notifications.md) |  |
| [A small canary, wide steps and a dry run](canary.md) |  |
| [Exposure is a budget](exposure.md) |  |
| [Where a step's time goes](step.md) | [rolling-evidence](rolling-evidence.md) |
| [A step does not wait for the whole fleet](rolling-evidence.md) |  |
| [A roll call by host](roll-call.md) | [a-leader-of-1000-nodes](a-leader-of-1000-nodes.md) |
| [Halving the rollout, on real machines](halving-the-rollout.md) | [wide-steps](wide-steps.md), [full-size-on-https](full-size-on-https.md) |
| [What bounds a wide step](wide-steps.md) |  |
| [Paced steps](paced-steps.md) |  |
| [Freezes and a second person](second-person.md) | [dotenv-files](dotenv-files.md), [seeds-and-promotion](seeds-and-promotion.md) |
| [Groups go first or stay behind, on a node of their own](groups.md) |  |
| [A rollout traces itself](rollout-trace.md) |  |
| [A rollout on a busy machine](busy-machine.md) |  |
| [Fleets take turns to start nodes](turns-to-start.md) |  |
| [One allowance for a host's starts](one-allowance-for-starts.md) | [storms-on-starved-hosts](storms-on-starved-hosts.md) |
| [What a starved host still threw away](storms-on-starved-hosts.md) |  |
| [One starved process of the store](a-starved-store-process.md) | [extra-calls](extra-calls.md) |
| [A default step that widens](a-default-step-that-widens.md) |  |
| [Copies that wait while the byte budget changes](a-change-of-budget.md) |  |
| [What a stop protects](stops-and-stranded-cells.md) |  |
| [An order that nobody waits for](withdrawn-orders.md) |  |
| [The rules of a rollback](rollback-rules.md) |  |
| [A rollback renumbers the nodes that it need not replace](renumbering.md) |  |
| [Rolling back from a release that floods the store](leaving-a-flood.md) |  |
| [One rule for holds](one-rule-for-holds.md) |  |
| [An order decides before it edits the record](orders-decide-first.md) |  |

### Judging a release

| entry | in part replaced by |
| --- | --- |
| [A judge that compares like with like](judge.md) |  |
| [What counts against a release](misplaced-blame.md) | [blame-by-comparison](blame-by-comparison.md) |
| [Blame only by comparison](blame-by-comparison.md) |  |
| [Accepting one path, and replaying a sample](accept-less-and-replay.md) |  |
| [Reports that a deploy accepts](reports.md) |  |
| [Refusals are evidence](refusals.md) | [a-flood-after-a-rollout](a-flood-after-a-rollout.md) |
| [A flood that follows a rollout](a-flood-after-a-rollout.md) |  |
| [Harm that a release does without failing a call](harm-that-shows-elsewhere.md) |  |
| [Outages that the old release never met](outages-without-a-witness.md) |  |
| [What a new leader must not forget](judging-across-leaders.md) | [one-state-for-a-release](one-state-for-a-release.md) |
| [One state for a release, and evidence that follows its cells](one-state-for-a-release.md) |  |
| [A release's judging outlasts its leader](bug-leaders-put-a-verdict-off.md) |  |
| [Rehearsing a release on copies of cells](rehearsal.md) | [rehearsal-budget](rehearsal-budget.md), [one-trial-for-each-schema](one-trial-for-each-schema.md) |
| [A rehearsal has the fleet's budget](rehearsal-budget.md) |  |
| [Rehearsing the past](rehearsing-the-past.md) | [spare-time](spare-time.md) |
| [A rehearsal fills every host evenly](spare-time.md) |  |
| [What a request waits for in a handoff](a-held-request.md) |  |
| [One trial for each schema](one-trial-for-each-schema.md) |  |
| [Comparing a new release with the old one](comparison.md) |  |
| [Stored samples](stored-samples.md) | [rules-for-the-comparison](rules-for-the-comparison.md), [fewer-trials](fewer-trials.md), [beside-another-cell](beside-another-cell.md), [the-gates-last-rows](the-gates-last-rows.md), [a-new-held-out-set](a-new-held-out-set.md) |
| [Telling a difference from noise](comparison-noise.md) | [words-of-a-program](words-of-a-program.md) |
| [Naming routes and keys without users' values](words-of-a-program.md) |  |
| [A difference waits for a person](differences.md) |  |
| [What can hold a sound release on a slow machine](differences-by-chance.md) |  |
| [Comparing the memory that an event keeps](memory-left-behind.md) |  |
| [Sealing the processes that run trials](seal.md) |  |
| [A corpus of releases](corpus.md) |  |
| [Ten releases written without sight of the gate](later-releases.md) |  |
| [The gate stops no more good releases than before its fixes](the-gate-after-its-fixes.md) |  |

### Failures and clocks

| entry | in part replaced by |
| --- | --- |
| [Reporting exits only when certain](supervisor.md) |  |
| [A supervisor's word is not enough](wrong-exits.md) |  |
| [A timeline of a failover](a-timeline-of-a-failover.md) |  |
| [One swap after the read lease](one-swap-after-the-lease.md) |  |
| [Warm copies](warm-copies.md) |  |
| [Losing a zone at peak traffic](losing-a-zone.md) |  |
| [After a power cut, a node waits for its own host](homecoming.md) |  |
| [Naming and emptying a slow host](slow-hosts.md) |  |
| [A move must promise a gain](a-move-must-promise-a-gain.md) |  |
| [Lost packets](lost-packets.md) |  |
| [A gateway is ready if it can serve](cut-off-gateways.md) |  |
| [A leader that has lost the store](a-leader-in-doubt.md) |  |
| [Which task killed the node](blaming-tasks.md) |  |
| [Two readings of one clock](suspension.md) |  |
| [A gateway on its node's machine asks another machine for the time](a-gateway-beside-its-node.md) |  |
| [Strict reads, and why the lease stays](strict-reads.md) |  |
| [One clock for the cluster](one-clock.md) |  |
| [Time is carried or agreed, never guessed](carried-time.md) |  |
| [Strict reads become the default](strict-by-default.md) |  |

### Scaling and overload

| entry | in part replaced by |
| --- | --- |
| [Sizing and balancing a fleet](autoscale.md) |  |
| [Growth needs idle cores, and real load](growth-needs-cores-and-load.md) |  |
| [What more nodes cannot share, and what fewer would lose](what-more-nodes-cannot-share.md) |  |
| [Hot ranges when a fleet grows or shrinks](hot-ranges.md) |  |
| [Quick relief for hot nodes and spikes](quick-relief.md) |  |
| [Where an overloaded node keeps its queue](node-admission.md) | [requests-first](requests-first.md) |
| [Requests come before a node's other work](requests-first.md) |  |
| [Sharing a gateway under overload](gateway-overload.md) |  |
| [What uploads may hold of a node's memory](upload-memory.md) |  |
| [Large reads and a node's memory](large-reads.md) |  |
| [Only the threads that the load needs](threads.md) |  |
| [The pool of goroutines stays](goroutine-pool.md) |  |

### Requests and sockets

| entry | in part replaced by |
| --- | --- |
| [Between gateway and node](link.md) |  |
| [Holding requests behind Sluice's own work](holding-requests.md) |  |
| [Which answers a cell keeps, for whom, and for how long](recorded-answers.md) | [answers-give-way](answers-give-way.md) |
| [Sluice's own rows give way to the app's](answers-give-way.md) |  |
| [Which headers an idempotency key is bound to](what-binds-a-key.md) |  |
| [A deleted cell still remembers its requests](overwriting-cells.md) |  |
| [Who pays for an answer that is not read](stalled-clients.md) |  |
| [A client that half-closes gets 504](half-closed-clients.md) |  |
| [Pipelined messages, signals and streams](realtime.md) |  |
| [One outbox for a cell, numbered by size](cell-sockets.md) |  |
| [A gateway's sockets on one cell share a poll](crowds.md) |  |
| [Crowds of connections](crowds-of-connections.md) |  |
| [A gateway that is offered more than it can serve](gateway-spikes.md) |  |
| [A node that is offered more than it can serve](node-overload.md) |  |
| [A clean close means that the messages are saved](clean-close.md) |  |
| [One try of `send` is one exchange](one-exchange.md) |  |
| [A request ends by its range's age](request-terms.md) |  |
| [A slow upload's key is watched](watching-a-key.md) |  |
| [A fleet has one table of routes at a time](one-table-of-routes.md) |  |

### Apps, SQL and migrations

| entry | in part replaced by |
| --- | --- |
| [A few SQLite connections for all cells](sqlite-pool.md) |  |
| [FTS5 and R*Tree on pooled connections](virtual-tables.md) |  |
| [Packages and files beside the bundle](packages-beside-the-bundle.md) |  |
| [Time, crashes and deploys in the test kits](time-in-tests.md) |  |
| [Vector search with vec1](vector-search.md) |  |
| [Interrupting LIKE](interrupting-patterns.md) |  |
| [Equal schemas cost the same](equal-schemas.md) |  |
| [Reads run side by side](reads-on-snapshots.md) |  |
| [Questions between cells](questions.md) |  |
| [The feed](the-feed.md) |  |
| [Values in memory](memos.md) | [memos and savepoints](memos-and-savepoints.md) |
| [Rules for memos and savepoints, in place of guesses](memos-and-savepoints.md) |  |
| [Work that is lost after its handler has returned](work-lost-after-a-handler.md) |  |
| [Migrations that can be trusted](migrations.md) |  |
| [A read does not wait for its migration](reads-and-migrations.md) |  |
| [What a backfill costs](cost-of-a-backfill.md) |  |
| [Migrating idle cells](fleet-migrate.md) |  |
| [Other tools' migration files](other-tools-migrations.md) |  |
| [Importing other programs' files](other-programs-files.md) |  |
| [What `sluice init` copies](init.md) |  |
| [vec1 writes later than its statement](pending-vectors.md) |  |

### Timers, mail, tasks and work across cells

| entry | in part replaced by |
| --- | --- |
| [Mail between cells, and tasks that outlast a move](mail-and-tasks.md) |  |
| [Whose silence loses a task](task-heartbeats.md) |  |
| [A run is a journal in its cell](durable-runs.md) |  |
| [One sweep, and commands for every cell](one-sweep.md) |  |
| [Pacing an import](pacing-an-import.md) |  |

### TypeScript

| entry | in part replaced by |
| --- | --- |
| [One seam between the node and the app](runtime-seam.md) |  |
| [Apps in TypeScript run in guests](guests.md) |  |
| [One handler must not stall a guest's other cells](guests-that-stall.md) |  |
| [An answer that never ends](answers-that-never-end.md) | [detached requests](detached-requests.md) |
| [Detached requests](detached-requests.md) |  |
| [Routes and assets belong to a release](front-door.md) |  |
| [What a request costs in TypeScript](cost-of-typescript.md) |  |
| [A client for browsers, and an editor on Yjs](client-and-pad.md) |  |

### History, restores and backups

| entry | in part replaced by |
| --- | --- |
| [History is what it takes to undo](history.md) |  |
| [Restores](restores.md) | [restore-plans](restore-plans.md), [origins](origins.md), [mail-after-a-restore](mail-after-a-restore.md) |
| [A restore is a saved plan](restore-plans.md) |  |
| [A restore that the app can live with](named-restores.md) |  |
| [A commit says who made it](origins.md) | [the-cut](the-cut.md), [format-3](format-3.md) |
| [Mail after a restore](mail-after-a-restore.md) |  |
| [Testing what a restore should do](testing-the-way-back.md) |  |
| [Backups](backups.md) | [backup-cut](backup-cut.md) |
| [A backup that is a cut of its mail](backup-cut.md) |  |
| [A cell moves to another cluster behind a fence in its own bytes](moving-a-cell.md) |  |
| [A restore takes a cell, leaves it, or says that it cannot tell](what-a-restore-can-tell.md) |  |

### Erasure

| entry | in part replaced by |
| --- | --- |
| [Erasure](erasure.md) | [purge-job](purge-job.md) |
| [The purge as a job](purge-job.md) |  |
| [What happens to deleted bytes](deleted-bytes.md) |  |
| [What indexes keep of deleted rows](deleted-words.md) |  |

### Previews and security

| entry | in part replaced by |
| --- | --- |
| [Confining previews](confinement.md) |  |
| [Where isolation ends, and why](limits-of-isolation.md) |  |
| [What a preview may call](previews-calling-out.md) |  |
| [Previews have a domain of their own](preview-domain.md) |  |
| [A preview whose migration was edited](resetting-previews.md) |  |
| [Tokens with roles, and who did what](tokens.md) |  |
| [An audit trail that nothing pushes out](audit-trail.md) |  |
| [Changing the cluster's secret](changing-the-secret.md) |  |
| [Which schema a seed is scrubbed on](seeds-and-migrations.md) |  |

### Operating

| entry | in part replaced by |
| --- | --- |
| [The admin API, the command line and the dashboard](admin.md) |  |
| [Protocols 6 and 7, and format 4](versions-of-0.6.0.md) |  |
| [The dashboard](dashboard.md) | [did-the-deploy-make-it-worse](did-the-deploy-make-it-worse.md) |
| [Did that deploy make things worse?](did-the-deploy-make-it-worse.md) |  |
| [Orders, rollbacks and verdicts](orders.md) | [orders-once](orders-once.md) |
| [Orders that take effect once](orders-once.md) |  |
| [How a wait ended, and checks that name releases](endings.md) |  |
| [Alerts](alerts.md) |  |
| [Readiness, builds and dead hosts](readiness.md) |  |
| [Being stopped politely](stopping.md) |  |
| [Following one request](follow-one-request.md) |  |
| [A limit for each kind of log line](dropped-lines.md) |  |
| [A fleet's own domains, and a gateway's stop](own-domains.md) |  |
| [Kubernetes without a registry or a cluster](kubernetes.md) |  |
| [Keeping other versions out](upgrades.md) |  |
| [Format 3, and one upgrade under traffic](format-3.md) |  |
| [No more programs of protocol 3](the-cut.md) |  |
| [Protocols 7 and 8, and no new format](versions-of-0.7.0.md) |  |

### Measurements

| entry | in part replaced by |
| --- | --- |
| [Where a full-size rollout's time goes](where-the-time-goes.md) | [with wills and paced steps](where-the-time-goes-with-wills.md), [with loans](where-the-time-goes-with-loans.md), [with 1,000 nodes](a-thousand-nodes.md), [in turn with 0.5.0](full-size-of-0.6.0.md) |
| [What the rules of 0.6.0 cost](cost-of-the-rules-of-0.6.0.md) |  |
| [Measuring and checking from outside](benchmarks.md) |  |
| [The baseline](baseline.md) |  |
| [A workload for heavy, uneven fleets](agents-workload.md) |  |
| [Where the time went](speed.md) |  |
| [What a request costs](request-cost.md) | [threads](threads.md) |
| [What a request costs a node](cost-of-a-node.md) |  |
| [Cheap starts, and cheap idle nodes](cheap-starts.md) |  |
| [Reading ahead of a scan](reading-ahead.md) |  |
| [One busy cell slowed, and nobody saw it](one-busy-cell-slowed.md) |  |
| [Figures of 0.4.0](figures-of-0.4.0.md) | [earlier builds](figures-of-earlier-builds.md) |
| [A shorter manual](a-shorter-manual.md) |  |
| [The runs behind the first release's figures](first-release-figures.md) |  |
| [Three million cells on real machines](full-size.md) |  |
| [Full size on HTTPS, with warm copies](full-size-on-https.md) | [full-size-with-a-roll-call](full-size-with-a-roll-call.md) |
| [Full size with the roll call and the comparison](full-size-with-a-roll-call.md) | [full-size-of-0.4.0](full-size-of-0.4.0.md) |
| [Thirty million cells on 1,000 nodes](thirty-million-cells.md) | [full-size-of-0.4.0](full-size-of-0.4.0.md) |
| [Version 0.4.0 at full size, and at ten times that](full-size-of-0.4.0.md) |  |
| [What the fixes cost a rollout](cost-of-the-fixes.md) |  |
| [What 0.4.0 has cost the rollout](cost-of-0.4.0.md) |  |

### Tests and independent checks

| entry | in part replaced by |
| --- | --- |
| [What the fixes of 0.5.0 cost](cost-of-the-fixes-of-0.5.0.md) |  |
| [Simulating the real code](simulation.md) |  |
| [One simulated cluster, and transcripts on it](transcripts.md) |  |
| [Mutants that outlast a rename](mutant-anchors.md) |  |
| [The fault suite, and what it found](faults.md) |  |
| [Runs of the fault suite](fault-runs.md) |  |
| [A wider app for the fault suite](mixed-work.md) |  |
| [One rig for real processes](one-rig.md) |  |
| [Running the suite in time](suite.md) | [one-queue](one-queue.md) |
| [A quick tier, and one queue for the whole suite](one-queue.md) |  |
| [Tests that failed by chance](tests-that-failed-by-chance.md) |  |
| [What the audit of callers and releases found](audit-of-releases.md) |  |
| [What the audit of warm copies and large writes found](audit-of-copies.md) |  |
| [The last audit](the-last-audit.md) |  |
| [Faults in a cluster of mixed versions](chaos-of-mixed-versions.md) | [the-cut](the-cut.md) |
| [What became of the suspected faults](suspected-faults.md) |  |
| [A check of 0.4.0's upgrade, clock and verdicts](check-of-0.4.0.md) |  |
| [A check of questions, the feed and the commands for all cells](check-across-cells.md) |  |
| [A check of sick and heavy fleets](check-of-sick-and-heavy-fleets.md) |  |
| [A check of operating a cluster](check-of-operating.md) |  |
| [Checking that a fleet comes to rest](coming-to-rest.md) |  |
| [The audit of 0.4.0](audit-of-0.4.0.md) | each promise, its check, and what was found |
| [The audit's third pass](audit-of-0.4.0-again.md) | why the second failed, late retries on a slow store, and the last runs |
| [The audit of 0.6.0](audit-of-0.6.0.md) | wills, runs, groups and moves under faults, and what was not checked |
| [The last checks of 0.5.0](last-checks-of-0.5.0.md) | what ran, what it showed, and which tests fail on a starved machine |
| [A first use of TypeScript and the comparison](first-use-of-typescript-and-the-comparison.md) |  |
| [The old bugs' cases on 0.4.0](old-bugs-on-0.4.0.md) |  |
| [The fault tests that changed since 0.3.0](changed-fault-tests.md) |  |
| [Are the tests that 0.4.0 changed as strict as before?](changed-tests-of-0.4.0.md) |  |
| [Are the tests that changed for sick and heavy fleets as strict as before?](changed-tests-of-sick-and-heavy-fleets.md) |  |
| [Are the tests that changed for work across cells and for operating as strict as before?](changed-tests-of-across-cells-and-operating.md) |  |
| [Are the tests that 0.5.0 changed as strict as before?](changed-tests-of-0.5.0.md) |  |

### The source and the manual

| entry | in part replaced by |
| --- | --- |
| [The engine's parts](engine-parts.md) |  |
| [The node's parts](node-parts.md) |  |
| [A package for each feature's tables](session-split.md) |  |
| [Who owns what during a transaction](state-of-a-call.md) |  |
| [A shorter manual](manual.md) | [a-manual-for-newcomers](a-manual-for-newcomers.md) |
| [A manual for newcomers](a-manual-for-newcomers.md) |  |
| [What became of the manual's caveats](the-caveats.md) |  |
| [The fine print of releases and requests](fine-print-of-releases-and-requests.md) |  |
| [Twenty-five contradictions in the documents of 0.4.0](contradictions-of-0.4.0.md) |  |
