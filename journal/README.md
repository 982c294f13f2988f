# The journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. An entry tells how things stood
when it was written. [The manual](../README.md#documentation) describes the product as it is.

| entry | in part replaced by |
| --- | --- |
| [Copies that wait while the byte budget changes](a-change-of-budget.md) |  |
| [A leader that has lost the store](a-leader-in-doubt.md) |  |
| [The admin API, the command line and the dashboard](admin.md) |  |
| [A range's age through a crash](ages.md) |  |
| [Alerts](alerts.md) |  |
| [Sluice's own rows give way to the app's](answers-give-way.md) |  |
| [What the audit of callers and releases found](audit-of-releases.md) |  |
| [What the audit of warm copies and large writes found](audit-of-copies.md) |  |
| [Sizing and balancing a fleet](autoscale.md) |  |
| [Quick relief for hot nodes and spikes](quick-relief.md) |  |
| [A workload for heavy, uneven fleets](agents-workload.md) |  |
| [A backup that is a cut of its mail](backup-cut.md) |  |
| [Backups](backups.md) | [backup-cut](backup-cut.md) |
| [The baseline](baseline.md) |  |
| [Measuring and checking from outside](benchmarks.md) |  |
| [Which task killed the node](blaming-tasks.md) |  |
| [The size of a block](block-size.md) |  |
| [A flood of writes](bulk-writes.md) |  |
| [A small canary, wide steps and a dry run](canary.md) |  |
| [One outbox for a cell, numbered by size](cell-sockets.md) |  |
| [Cells of 16 GiB](cells-of-16-gib.md) |  |
| [A gateway's sockets on one cell share a poll](crowds.md) |  |
| [Are the tests that 0.4.0 changed as strict as before?](changed-tests-of-0.4.0.md) |  |
| [Are the tests that changed for sick and heavy fleets as strict as before?](changed-tests-of-sick-and-heavy-fleets.md) |  |
| [Faults in a cluster of mixed versions](chaos-of-mixed-versions.md) | [the-cut](the-cut.md) |
| [A clean close means that the messages are saved](clean-close.md) |  |
| [Credentials from the cloud](cloud-credentials.md) |  |
| [Confining previews](confinement.md) |  |
| [The controller's redesign](controller-redesign.md) | [gate-table](gate-table.md) |
| [The controller](controller.md) |  |
| [Keeping a copy of the store away from the original's processes](copies.md) |  |
| [A corpus of releases](corpus.md) |  |
| [The dashboard](dashboard.md) |  |
| [What happens to deleted bytes](deleted-bytes.md) |  |
| [What indexes keep of deleted rows](deleted-words.md) |  |
| [Slow, throttled and unsound stores](difficult-stores.md) |  |
| [A gauge of the store](a-gauge-of-the-store.md) | [holding-requests](holding-requests.md) |
| [Holding requests behind Sluice's own work](holding-requests.md) |  |
| [The disk caches what is used](disk-cache.md) |  |
| [A limit for each kind of log line](dropped-lines.md) |  |
| [How a wait ended, and checks that name releases](endings.md) |  |
| [The engine's parts](engine-parts.md) |  |
| [Equal schemas cost the same](equal-schemas.md) |  |
| [Erasure](erasure.md) | [purge-job](purge-job.md) |
| [Exposure is a budget](exposure.md) |  |
| [Runs of the fault suite](fault-runs.md) |  |
| [The fault suite, and what it found](faults.md) |  |
| [The runs behind the first release's figures](first-release-figures.md) |  |
| [Migrating idle cells](fleet-migrate.md) |  |
| [Format 3, and one upgrade under traffic](format-3.md) |  |
| [Full size on HTTPS, with warm copies](full-size-on-https.md) |  |
| [Three million cells on real machines](full-size.md) |  |
| [Garbage is found by looking, not by remembering](garbage.md) |  |
| [The gate table is the gate](gate-table.md) |  |
| [Sharing a gateway under overload](gateway-overload.md) |  |
| [The pool of goroutines stays](goroutine-pool.md) |  |
| [Halving the rollout, on real machines](halving-the-rollout.md) | [wide-steps](wide-steps.md), [full-size-on-https](full-size-on-https.md) |
| [Harm that a release does without failing a call](harm-that-shows-elsewhere.md) |  |
| [Hedged appends, and no pipeline](hedged-appends.md) |  |
| [History is what it takes to undo](history.md) |  |
| [What `sluice init` copies](init.md) |  |
| [Interrupting LIKE](interrupting-patterns.md) |  |
| [A judge that compares like with like](judge.md) |  |
| [What a new leader must not forget](judging-across-leaders.md) | [one-state-for-a-release](one-state-for-a-release.md) |
| [One clock for the cluster](one-clock.md) |  |
| [A note at each failover, and a boundary for each erasure](positions-for-late-facts.md) |  |
| [One seam between the node and the app](runtime-seam.md) |  |
| [Apps in TypeScript run in guests](guests.md) |  |
| [One handler must not stall a guest's other cells](guests-that-stall.md) |  |
| [A client for browsers, and an editor on Yjs](client-and-pad.md) |  |
| [What a request costs in TypeScript](cost-of-typescript.md) |  |
| [A package for each feature's tables](session-split.md) |  |
| [The last audit](the-last-audit.md) |  |
| [No more programs of protocol 3](the-cut.md) |  |
| [Lanes](lanes.md) | [lanes-follow-bytes](lanes-follow-bytes.md) |
| [Lanes follow bytes](lanes-follow-bytes.md) |  |
| [Moving a large cell out and in](large-cells.md) |  |
| [A large commit skips the log](large-commits.md) |  |
| [Ten releases written without sight of the gate](later-releases.md) |  |
| [A lease never points into another node's log](leases-name-only-packs.md) |  |
| [Rolling back from a release that floods the store](leaving-a-flood.md) |  |
| [Between gateway and node](link.md) |  |
| [Losing a zone at peak traffic](losing-a-zone.md) |  |
| [Noticing that a log has lost its end](lost-log-ends.md) |  |
| [Mail after a restore](mail-after-a-restore.md) |  |
| [Mail between cells, and tasks that outlast a move](mail-and-tasks.md) |  |
| [A shorter manual](manual.md) |  |
| [A handoff is one mark in the log](marks.md) |  |
| [Migrations that can be trusted](migrations.md) |  |
| [What counts against a release](misplaced-blame.md) |  |
| [A wider app for the fault suite](mixed-work.md) |  |
| [Mutants that outlast a rename](mutant-anchors.md) |  |
| [Where an overloaded node keeps its queue](node-admission.md) | [requests-first](requests-first.md) |
| [The node's parts](node-parts.md) |  |
| [One rig for real processes](one-rig.md) |  |
| [One swap after the read lease](one-swap-after-the-lease.md) |  |
| [A timeline of a failover](a-timeline-of-a-failover.md) |  |
| [One trial for each schema](one-trial-for-each-schema.md) |  |
| [Orders that take effect once](orders-once.md) |  |
| [One state for a release, and evidence that follows its cells](one-state-for-a-release.md) |  |
| [Orders, rollbacks and verdicts](orders.md) | [orders-once](orders-once.md) |
| [A commit says who made it](origins.md) | [the-cut](the-cut.md), [format-3](format-3.md) |
| [A deleted cell still remembers its requests](overwriting-cells.md) |  |
| [Importing other programs' files](other-programs-files.md) |  |
| [Other tools' migration files](other-tools-migrations.md) |  |
| [One data type for logs, checkpoints and local files](patches-and-packs.md) |  |
| [What a preview may call](previews-calling-out.md) |  |
| [The purge as a job](purge-job.md) |  |
| [Readiness, builds and dead hosts](readiness.md) |  |
| [A gateway is ready if it can serve](cut-off-gateways.md) |  |
| [Naming and emptying a slow host](slow-hosts.md) |  |
| [Lost packets](lost-packets.md) |  |
| [After a power cut, a node waits for its own host](homecoming.md) |  |
| [A read does not wait for its migration](reads-and-migrations.md) |  |
| [Pipelined messages, signals and streams](realtime.md) |  |
| [Which answers a cell keeps, for whom, and for how long](recorded-answers.md) | [answers-give-way](answers-give-way.md) |
| [Refusals are evidence](refusals.md) | [a-flood-after-a-rollout](a-flood-after-a-rollout.md) |
| [A flood that follows a rollout](a-flood-after-a-rollout.md) |  |
| [Outages that the old release never met](outages-without-a-witness.md) |  |
| [A merge that the store refuses](refused-merges.md) |  |
| [A rollout on a busy machine](busy-machine.md) |  |
| [A rehearsal has the fleet's budget](rehearsal-budget.md) |  |
| [Comparing a new release with the old one](comparison.md) |  |
| [Telling a difference from noise](comparison-noise.md) | [words-of-a-program](words-of-a-program.md) |
| [Naming routes and keys without users' values](words-of-a-program.md) |  |
| [What can hold a sound release on a slow machine](differences-by-chance.md) |  |
| [Comparing the memory that an event keeps](memory-left-behind.md) |  |
| [Rehearsing a release on copies of cells](rehearsal.md) | [rehearsal-budget](rehearsal-budget.md), [one-trial-for-each-schema](one-trial-for-each-schema.md) |
| [A rollback renumbers the nodes that it need not replace](renumbering.md) |  |
| [What a request costs](request-cost.md) | [threads](threads.md) |
| [Requests come before a node's other work](requests-first.md) |  |
| [A preview whose migration was edited](resetting-previews.md) |  |
| [One sweep, and commands for every cell](one-sweep.md) |  |
| [A restore that the app can live with](named-restores.md) |  |
| [A restore is a saved plan](restore-plans.md) |  |
| [Restores](restores.md) | [restore-plans](restore-plans.md), [origins](origins.md), [mail-after-a-restore](mail-after-a-restore.md) |
| [A release's judging outlasts its leader](bug-leaders-put-a-verdict-off.md) |  |
| [The rules of a rollback](rollback-rules.md) |  |
| [A roll call by host](roll-call.md) |  |
| [A step does not wait for the whole fleet](rolling-evidence.md) |  |
| [A rollout traces itself](rollout-trace.md) |  |
| [The S3-like store, and the bill](s3-like-store.md) |  |
| [Simulating the real code](simulation.md) |  |
| [A spool on a full disk](spools.md) |  |
| [Where the time went](speed.md) |  |
| [A few SQLite connections for all cells](sqlite-pool.md) |  |
| [Who pays for an answer that is not read](stalled-clients.md) |  |
| [Where a step's time goes](step.md) | [rolling-evidence](rolling-evidence.md) |
| [Being stopped politely](stopping.md) |  |
| [What a stop protects](stops-and-stranded-cells.md) |  |
| [The store and its client](store.md) |  |
| [What became of the manual's caveats](the-caveats.md) |  |
| [A client that half-closes gets 504](half-closed-clients.md) |  |
| [Running the suite in time](suite.md) | [one-queue](one-queue.md) |
| [Tests that failed by chance](tests-that-failed-by-chance.md) |  |
| [Reporting exits only when certain](supervisor.md) |  |
| [Two readings of one clock](suspension.md) |  |
| [A checkpoint saves one object, and packs wait](tail-objects.md) |  |
| [Whose silence loses a task](task-heartbeats.md) |  |
| [Testing what a restore should do](testing-the-way-back.md) |  |
| [Thirty million cells on 1,000 nodes](thirty-million-cells.md) |  |
| [Only the threads that the load needs](threads.md) |  |
| [Tokens with roles, and who did what](tokens.md) |  |
| [One simulated cluster, and transcripts on it](transcripts.md) |  |
| [Fleets take turns to start nodes](turns-to-start.md) |  |
| [Keeping other versions out](upgrades.md) |  |
| [Reads run side by side](reads-on-snapshots.md) |  |
| [Values in memory](memos.md) |  |
| [Large reads and a node's memory](large-reads.md) |  |
| [What uploads may hold of a node's memory](upload-memory.md) |  |
| [FTS5 and R*Tree on pooled connections](virtual-tables.md) |  |
| [Warm copies](warm-copies.md) |  |
| [Which headers an idempotency key is bound to](what-binds-a-key.md) |  |
| [What more nodes cannot share, and what fewer would lose](what-more-nodes-cannot-share.md) |  |
| [What bounds a wide step](wide-steps.md) |  |
| [An order that nobody waits for](withdrawn-orders.md) |  |
| [A supervisor's word is not enough](wrong-exits.md) |  |
| [What the fixes cost a rollout](cost-of-the-fixes.md) |  |
| [J25: One public address that leads to two stores](one-address-and-two-stores.md) |  |
| [Who owns what during a transaction](state-of-a-call.md) |  |
| [J3: Writes were acknowledged just after a bucket was put back](store-put-back-under-a-running-cluster.md) |  |
| [J7, J22, J23, J24: Where isolation ends, and why](limits-of-isolation.md) |  |
| [H10: Recovery on a store that takes 25 requests a second](recovery-on-a-store-that-queues.md) |  |
| [The gate stops no more good releases than before its fixes](the-gate-after-its-fixes.md) |  |
| [What became of the suspected faults](suspected-faults.md) |  |
| [J5: A gateway on its node's machine asks another machine for the time](a-gateway-beside-its-node.md) |  |
| [H11: The store keeps each entry twice](two-copies-of-the-index.md) |  |
| [A difference waits for a person](differences.md) |  |
| [The fault tests that changed since 0.3.0](changed-fault-tests.md) |  |
| [A check of 0.4.0's upgrade, clock and verdicts](check-of-0.4.0.md) |  |
| [A check of sick and heavy fleets](check-of-sick-and-heavy-fleets.md) |  |
| [A first use of TypeScript and the comparison](first-use-of-typescript-and-the-comparison.md) |  |
| [The old bugs' cases on 0.4.0](old-bugs-on-0.4.0.md) |  |
| [Sealing the processes that run trials](seal.md) |  |
| [Kubernetes without a registry or a cluster](kubernetes.md) |  |
| [Following one request](follow-one-request.md) |  |
| [An audit trail that nothing pushes out](audit-trail.md) |  |
| [A fleet's own domains, and a gateway's stop](own-domains.md) |  |
| [Changing the cluster's secret](changing-the-secret.md) |  |
| [What 0.4.0 has cost the rollout](cost-of-0.4.0.md) |  |

The files named `bug-*.md` each record one bug: who found it, how it showed, its cause, its fix and its test.
