# Bugs, by area

Each of these files records one bug: who found it, how it showed, its cause, its fix and its test. [Known issues](../README.md#known-issues) lists those that are still open,
and [the journal's index](README.md) has the design decisions.

- [Saving and moving cells](#saving-and-moving-cells)
- [The store](#the-store)
- [Rollouts and rollbacks](#rollouts-and-rollbacks)
- [Judging a release](#judging-a-release)
- [Failures and clocks](#failures-and-clocks)
- [Scaling and overload](#scaling-and-overload)
- [Requests and sockets](#requests-and-sockets)
- [Apps, SQL and migrations](#apps-sql-and-migrations)
- [Timers, mail, tasks and work across cells](#timers-mail-tasks-and-work-across-cells)
- [History, restores and backups](#history-restores-and-backups)
- [Erasure](#erasure)
- [Previews and security](#previews-and-security)
- [Operating](#operating)
- [Tests and independent checks](#tests-and-independent-checks)
- [The source and the manual](#the-source-and-the-manual)

## Saving and moving cells

- [SERVE10: Cold reads left a debt that stopped handoffs long afterwards](bug-cold-reads-leave-a-debt.md)
- [SERVE10: A disk that had once been too small was never filled](bug-larger-disk-is-never-filled.md)
- [H13: After a failover, a node's copies reached 14 times its disk limit](bug-copies-pass-the-disk-limit.md)
- [D7: A range of over 5 GiB stopped all compaction on its node](bug-huge-range-stops-compaction.md)
- [J19: A sealed lane was read whole into memory](bug-lane-read-without-bound.md)
- [D2: One large commit stalled its node](bug-large-commit-stalls-node.md)
- [H2: One thing that held up a checkpoint stopped all of a node's writes](bug-one-thing-stops-all-writes.md)
- [H9: Four paused uploads held up every deploy](bug-paused-uploads.md)
- [N33: A hot cell made its neighbours' long requests fail](bug-split-throws-handlers-away.md)
- [B18: A sound log looked damaged, a swap had no condition, and a relay took two contents](bug-three-faults-of-the-log.md)
- [DATA1: Damage to a scratch file was saved as the cell](bug-damaged-scratch-file-is-saved.md)
- [DATA22: A cell was served without its last writes, after the store had lost them](bug-last-slots-are-lost-unnoticed.md)
- [A range's timers slept on after its pack was put back](bug-range-sleeps-after-its-pack-is-back.md)
- [DATA23: A damaged cell stayed damaged after it was replaced](bug-replaced-cell-stays-damaged.md)
- [PAST1: Packs that were missing for seconds lost a deleted cell's past](bug-missing-pack-loses-a-replaced-past.md)
- [A move that was called off said that the cell had moved](bug-cancelled-move-says-moved.md)
- [A consumer skipped new entries after a loss, a fork or a move](bug-feed-positions-pass-into-another-history.md)
- [KEEP2: The leader took a sound tail of over 1 MiB for damage](bug-large-tail-taken-for-damage.md)
- [KEEP5: A lost record of an earlier node was blamed on a sound lease](bug-lost-givers-record-blamed-on-lease.md)
- [A cell stayed frozen while the new cluster hung, and sound cells could not move](bug-move-leaves-cell-frozen.md)
- [A moved cell's waiting entries stayed in the old place's history](bug-move-leaves-entries-in-history.md)
- [Finishing a move purged the only copy](bug-move-purges-the-only-copy.md)
- [A client that followed a moved cell could reach another one](bug-move-to-other-routes.md)
- [After a move, sound letters were called missing, and a key lost its answer](bug-moved-cells-records-are-misread.md)
- [DATA25: After a move, the repeat of a saved write ended on the sign-in page](bug-rejected-repeat-led-away-after-a-move.md)
- [PATH3 and KN5: Routes moved paths that nobody had accepted, and repeats ran twice](bug-routes-move-unaccepted.md)
- [PATH7 and VIEW1: Paths were refused with no reason, and a move was called a deletion](bug-spellings-of-paths-refused.md)

## The store

- [B15: A copied cluster killed the original's nodes](bug-copy-kills-original-nodes.md)
- [H4: A damaged list of drains, or leader's record, stopped every controller](bug-damaged-cluster-records.md)
- [H11: One flipped bit in the store's index could not be mended](bug-damaged-store-index.md)
- [X4: On an empty store, clients were told that their fleet did not exist](bug-empty-store-says-no-such-fleet.md)
- [L19: A damaged catalog lost a range's history for good](bug-lost-catalog.md)
- [L18: A fleet whose record was lost could be made again, empty](bug-lost-fleet-record.md)
- [B10: A dead node's log was served without its lost end](bug-lost-log-end-is-served.md)
- [L3: Moving the store lost writes, and fired timers twice](bug-moved-store.md)
- [A move that had stood still copied old data over the running cluster](bug-overtaken-move.md)
- [The status blamed throttling while the store waited for a person](bug-waiting-store-looks-throttled.md)
- [X11, X12, X13: Other stores, ordinary proxies and invalid frames](bug-other-stores-and-proxies.md)
- [H5: After one start without its disk, the store refused everybody on the right data](bug-right-store-refused.md)
- [S8: A second cluster on the same bucket took the first one down](bug-second-cluster-on-a-bucket.md)
- [M8: Long sessions failed under a role, and `SlowDown` in a 200 was missed](bug-two-slips-on-s3.md)
- [DATA10: A store that had lost data acknowledged writes](bug-restarted-store-acknowledges-writes.md)
- [DATA8: One flipped bit in the store's log or manifest lost writes](bug-stores-log-has-one-copy.md)
- [H11: An index that could not be mended filled its disk](bug-stuck-index-fills-the-disk.md)
- [One missing or cut table kept `sluice store` from starting](bug-cut-table-stops-the-store.md)
- [The store's credentials were fetched twice](bug-keys-are-fetched-twice.md)
- [A late call of an overtaken move changed the live store](bug-late-call-of-an-overtaken-move.md)
- [A purge missed Google's soft delete behind an empty page (SIDE3)](bug-purge-misses-soft-delete-on-a-later-page.md)
- [KEEP1: Reading the bucket vouched for an older store](bug-reader-vouches-for-older-store.md)
- [An upgraded store never heard a restarted controller of 0.6.0](bug-store-waits-for-older-controller.md)
- [Tigris under another name was not asked for consistency (KN7)](bug-tigris-under-another-name.md)

## Rollouts and rollbacks

- [B17: A step followed an abandoned order, and a deposed leader's orders had effects](bug-abandoned-order-runs-late.md)
- [B4: A rollback that was judged bad advised a rollback](bug-bad-rollback-advises-rollback.md)
- [A setting rode on a held release, and a deployer lifted an admin's pause](bug-setting-rides-on-a-held-release.md)
- [R3: A second deploy lifted a pause](bug-deploy-lifts-pause.md)
- [N44: A drain waited out a watch if the old release could not start](bug-drain-of-a-release-that-cannot-start.md)
- [R18: A drain waited out a canary's or a stage's watch](bug-drain-waits-out-watch.md)
- [R11: A release that flooded the store held up its rollback](bug-flood-holds-up-rollback.md)
- [R15: A generous `nodes.max` made rollouts give up healthy nodes](bug-large-max-breaks-rollouts.md)
- [A paused leader's sweep could delete a program that the next had deployed](bug-late-sweep-deletes-program.md)
- [R14: An old pause kept a fleet down after an upgrade](bug-old-pause-holds-stranded-cells.md)
- [R13: Cells stayed on their host if the fleet grew during `--replace-hosts`](bug-replace-hosts-with-growth.md)
- [N41: A rollback to a sound program was carried on to the one before](bug-rollback-goes-one-further.md)
- [B1: A rollback to a program that writes a dropped column passed](bug-rollback-past-dropped-column.md)
- [B3: A rollback silently brought back a rotated key](bug-rollback-revives-key.md)
- [`rollback --to` printed a restore that undid a good release](bug-rollback-undoes-good-release.md)
- [B2: A rollback waited at a manual stage](bug-rollback-waits-at-stage.md)
- [N5: A forced migration with the same schema refused a rollback](bug-same-schema-refuses-rollback.md)
- [A repeated rollback brought the bad release back](bug-second-rollback-returns-to-bad-release.md)
- [R1, R2: A manual stage was passed without a promotion](bug-stage-edit.md)
- [A new leader took a step on the report of a node that had been replaced](bug-step-on-a-fenced-nodes-report.md)
- [P142: Steps began before every node had reported](bug-steps-on-older-reports.md)
- [R5: Steps outran the gateways' complaint](bug-steps-outrun-gateways.md)
- [A fenced node that could not be killed kept every rollout open](bug-unkillable-node-keeps-rollout-open.md)
- [A halted deploy cancelled the last one's rollback](bug-halted-deploy-cancels-rollback.md)
- [One bad host opened the gate](bug-one-bad-host-opens-the-gate.md)
- [A release whose baseline was lost passed its minute unjudged](bug-trial-without-baseline-passes.md)
- [A rehearsal excused a cell that it could not read](bug-unread-cell-is-excused.md)
- [A large cell's backfill ran twice at once](bug-backfill-runs-twice-at-once.md)
- [A release whose few letters all failed passes its canary](bug-failed-mail-passes-the-canary.md)
- [A setting that cures a fault is blamed for it](bug-curing-setting-is-blamed.md)
- [A release with every cell did not count as having them](bug-release-behind-a-task.md)
- [A rollback passed a trial that never ran](bug-rollback-passes-untried.md)
- [A second rollback skipped its trial](bug-second-rollback-is-not-tried.md)
- [A restore beside a damaged recipient listed no extra letter](bug-damaged-recipient-hides-extra-letter.md)
- [Damage to a deleted cell's history brought it a letter twice](bug-damaged-past-doubles-a-letter.md)
- [A restore that found nothing printed the fleet's ID as its own](bug-idle-restore-prints-fleets-id.md)
- [A damaged cell moved with no trial of its migration, and the status forgets damage (DATA40)](bug-damaged-cell-moves-untried.md)
- [A damaged cell that was deleted or replaced went on holding deploys](bug-mended-cell-holds-deploys.md)
- [An interrupted repair left its range closed, and said that all was well](bug-interrupted-repair-hides-its-range.md)
- [A repair undid a purge or a deletion, and gave up more than it listed](bug-repair-undoes-a-purge.md)
- [A large file that came during a handoff moved untried](bug-large-import-moves-untried.md)
- [A rollback that keeps its nodes leaves a cell suspended (DATA41)](bug-renumbered-node-keeps-suspension.md)
- [A change of settings inherited `--urgent` and `--accept`](bug-setting-inherits-haste.md)
- [A stage was overdrawn after an urgent release](bug-stage-after-an-urgent-release.md)
- [HELD3: The end of a hold switched the automatic rollback off, and slowed a later one](bug-catch-up-drops-rollback.md)
- [HELD9: A check that had seen nothing passed a release](bug-check-sees-nothing.md)
- [HELD10: A jump of the clock ended holds and freezes, and lengthened a dashboard's link](bug-clock-jump-ends-hold.md)
- [HELD4: A group kept a fix from other cells](bug-group-keeps-fix-from-others.md)
- [HELD8: Two groups' watches were skipped](bug-groups-without-watch.md)
- [HELD2: A rescue, or a step that was already claimed, upgraded a held cell](bug-held-cell-is-rescued.md)
- [A hold took paths back to their old cells, and its end ran repeats twice](bug-hold-takes-paths-back.md)
- [HELD10 and VIEW3: Commands about holds said too little, or too soon](bug-holds-say-too-little.md)
- [CORE5: A lower `limits.handler` reached every cell at once](bug-lower-handler-limit-reaches-every-cell.md)
- [HELD6: `--on live` exited 0 and left a leaked key in use](bug-on-live-leaves-leaked-key.md)
- [HELD5: `--on live` shipped a waiting setting, or passed a manual stage](bug-on-live-ships-waiting-setting.md)
- [HELD2 and KN31: A purge or a move took a cell out of its held group](bug-purge-empties-group.md)
- [HELD7: Rollbacks passed pauses and the second person](bug-rollbacks-pass-guards.md)
- [HELD1: Undoing a rollback upgraded a held group](bug-undone-rollback-ends-hold.md)

## Judging a release

- [A fix was blamed for a bad release's letters](bug-fix-blamed-for-old-letters.md)
- [A comparison that did not finish let the release go on](bug-unfinished-comparison-passes.md)
- [On busy hosts, the comparison passed releases that it holds on quiet ones](bug-starved-comparison-tries-one-sample.md)
- [GATE15: One large, busy cell holds every release](bug-large-cell-holds-every-release.md)
- [GATE11: A dry run took a live node to twice its limit](bug-dry-run-swells-live-node.md)
- [The sums of a large write hid a wiped document](bug-sums-hide-a-wiped-document.md)
- [Values that varied hid the rest of their column](bug-noise-hides-its-column.md)
- [A difference was confirmed under another cell's name](bug-renamed-cell-hides-a-difference.md)
- [A client's retries used up the comparison's time](bug-retries-use-up-the-comparison.md)
- [A bad release took a route's samples out of its fix's comparison](bug-bad-release-takes-the-samples.md)
- [A migration passed with no word that the largest cell was left out](bug-largest-cell-is-not-migrated.md)
- [A sample that asked a deleted cell held every release](bug-deleted-cell-holds-every-release.md)
- [A release that got cells during a comparison was left out of it](bug-late-holder-is-not-compared.md)
- [K2.18: A rollback's trial passes a target that fails only on values](bug-rollback-fails-on-values.md)
- [A sound release waited for a person after a passing fault](bug-sound-release-waits-after-a-passing-fault.md)
- [A node that got busy cells was taken for a leak](bug-busy-node-taken-for-a-leak.md)
- [A goroutine of Sluice's own could pass for the app's leak](bug-own-goroutine-taken-for-a-leak.md)
- [R10: A release whose `Admit` redirected everybody passed](bug-admit-redirects-all.md)
- [R7: Another program's deploy ended the judging of a bad one](bug-another-program-ends-judging.md)
- [B5: A check passed on a redirect to a sign-in page](bug-check-passes-on-redirect.md)
- [U2, J30: `App.Check` stopped looking at cells long before they moved](bug-check-stops-before-the-move.md)
- [N4: A setting that mended a bad one was judged bad, among cells that had always failed](bug-chronic-cells-stop-a-mending-setting.md)
- [R6: A panic gave no verdict after a leader or a supervisor had restarted](bug-crash-without-verdict.md)
- [A canary that no longer started got no verdict](bug-canary-that-cannot-restart.md)
- [R7: A program that shared a bad one's fault passed](bug-heir-of-a-bad-program-passes.md)
- [A sound release was judged to crash, and a holder could miss a second crash](bug-killed-successors-blamed.md)
- [Short-lived leaders put a verdict off without end](bug-leaders-put-a-verdict-off.md)
- [K4: A stream over its share got 200, and a message over `limits.body` blamed the app](bug-limits-blame-the-wrong-party.md)
- [B6: A change of leader ended a release's last minute of judging](bug-next-leader-stops-judging.md)
- [R10: A release that needed more processor than the fleet had passed](bug-overloading-release-passes.md)
- [A rehearsal missed the death of its successor, or blamed a trial that it never sent](bug-rehearsal-misses-a-death.md)
- [R9: A rehearsal passed with nothing tried while the gateway was paused](bug-rehearsal-without-requests.md)
- [R8: A repair gave cells to a release untried, although a peer could take them](bug-repair-skips-rehearsal.md)
- [N46: A rollback that starts no node is not judged for errors](bug-rollback-to-staying-nodes-is-not-judged.md)
- [R7: A change of settings dropped the rollback, or ended the judging](bug-setting-ends-judging.md)
- [R7: Two changes of settings hid a bad program, and a rollback could undo only the setting](bug-two-settings-hide-a-program.md)
- [`rollout accept` accepted differences that nothing showed](bug-accept-takes-hidden-differences.md)
- [The comparison missed signs, vowels and most of CORS](bug-comparison-misses-signs-and-headers.md)
- [The comparison missed swapped values, reversed letters and a dropped column](bug-comparison-misses-swaps-and-order.md)
- [A difference that had been found was forgotten](bug-found-difference-is-forgotten.md)
- [A purge dropped other cells' samples at a handoff](bug-purge-drops-other-cells-samples.md)
- [A refused request finished a route's comparison](bug-refusal-finishes-a-route.md)
- [A release got its canary with no request tried](bug-release-passes-with-nothing-tried.md)
- [A route past the 128th passed unseen](bug-route-past-the-cap-passes.md)
- [The sandbox refused the C library's ways to look up a name and to make a folder](bug-seal-refuses-the-c-library.md)
- [Sealed processes kept the network while another was starting](bug-sealed-processes-keep-the-network.md)
- [A small fleet's migration was compared on empty cells only](bug-small-fleets-migration-goes-uncompared.md)
- [A trial's question ran as a real one, up to 256 times](bug-trials-question-runs-live.md)
- [A dated question's answer went to another release's question](bug-dated-question-hides-a-wrong-one.md)
- [A drain made a sound release wait](bug-drain-leaves-large-samples-behind.md)
- [A trial's question left a stub in a live cell's memos](bug-rehearsed-question-leaves-a-memo.md)
- [A wait for samples blamed a node that was not lost](bug-wait-for-samples-blames-a-lost-node.md)
- [Ordinary logins held sound releases](bug-ordinary-logins-hold-releases.md)
- [A wait for every route forgot the routes that mattered](bug-wait-for-every-route-forgets-routes.md)
- [A comparison could bring a purged cell's sample back](bug-round-fetches-a-purged-sample.md)

## Failures and clocks

- [One supervisor of 0.5.0 kept a strict fleet from healing](bug-old-supervisor-stops-strict-repairs.md)
- [J20: A cell that killed its node was not blamed on another host](bug-cell-kills-nodes-on-other-hosts.md)
- [A cell that crashed a preview was never suspended](bug-preview-never-suspends.md)
- [N22: A clock that was ahead for a moment delays mail and `ErrTaskLost` by as much](bug-clock-ahead-delays-rechecks.md)
- [A host that got only small packets from the gateways was `Healthy`](bug-large-packets-lost-is-healthy.md)
- [J37: Nothing noticed a change to the link's messages](bug-link-changes-unnoticed.md)
- [A node whose app had leaked all its files refused its cells for good, and held up its own fix](bug-node-without-files.md)
- [H3: One unreadable lease kept all of a lost machine's cells down](bug-one-lease-blocks-recovery.md)
- [J5: A pause that stopped all of a node's clocks allowed stale reads](bug-pause-that-stops-a-nodes-clocks.md)
- [N37: Lost nodes' cells do not come back on a store that queues only writes](bug-recovery-on-queued-writes.md)
- [Nodes refused every request, and the fleet was `Healthy`](bug-refusals-are-healthy.md)
- [H10: A replacement was started on the host whose disk hung](bug-replacement-on-a-hung-disk.md)
- [After five minutes without a gateway, a fleet was `Healthy` and its rollout went on](bug-silent-gateways-become-healthy.md)
- [L17, B11: A wrongly reported exit and a firewall allowed stale reads](bug-stale-read-after-inferred-exit.md)
- [R5: A host that gateways could not reach was `Healthy`, and got every cell](bug-unreachable-host-is-healthy.md)
- [N40: A drain, or a rollout, waited for ever for a node that cannot be killed](bug-waiting-for-unkillable-node.md)
- [N73: A write just after a pause was dated before it](bug-write-after-a-pause-is-dated-early.md)
- [K1.4: A jump of two clocks deleted history and previews](bug-clock-jump-deletes-history.md)
- [K2.3: Under a guessed clock, a host that was ahead fired timers early](bug-guessed-clock-fires-timers-early.md)
- [DATA50: One slow clock set the cluster's back, after a time without a leader](bug-restart-keeps-a-slow-clock.md)
- [N32: A clock that was ahead deleted history](bug-wrong-clock-deletes-history.md)
- [A busy TypeScript node exited while its supervisor was stopped](bug-busy-node-exits-without-supervisor.md)
- [Cells were moved to, and left on, a host that gateways cannot reach](bug-cells-out-of-the-gateways-reach.md)
- [Sluice's own copying made sound hosts slow](bug-copying-makes-hosts-slow.md)
- [A recovery was ordered for ever to a node that could not finish it](bug-recovery-sticks-to-one-host.md)
- [A silent host was said to have been well](bug-silent-host-is-taken-back.md)
- [One failed call kept a cut-off node in place](bug-stray-error-excuses-a-node.md)
- [KEEP3: A task's question got a stale answer after one machine's pause](bug-question-on-a-paused-machine.md)

## Scaling and overload

- [R16: An idle fleet grew to its maximum, and a shrink lost tasks](bug-autoscaler-misreads-idle-fleet.md)
- [D3, D4: A burst of timers or mail had requests refused](bug-bursts-refuse-requests.md)
- [At the storage quota, deleting a row was refused, and so were keyed reads](bug-quota-refuses-deletions.md)
- [D6: Uploads took a small node far past its memory](bug-uploads-pass-memory-limit.md)
- [A nearly full host kept cells moving](bug-full-host-keeps-cells-moving.md)
- [Shrinks piled up behind a rollout](bug-shrinks-pile-up.md)
- [SERVE4: One cell or range took all of a node's places](bug-one-cell-takes-every-place.md)
- [SERVE5: Slow large uploads stopped a node's log](bug-uploads-stop-the-log.md)
- [SERVE5: A hung disk stopped every request of its nodes](bug-hung-disk-stops-handlers.md)
- [Starved TypeScript fleets stayed down, and what else was tried after the storms](bug-starved-guests-never-load.md)
- [SERVE43: A small node takes more sockets than its memory holds](bug-sockets-outgrow-a-small-node.md)

## Requests and sockets

- [Moves could hold a repeat until its key had ended](bug-moves-hold-a-repeat-past-its-key.md)
- [Behind a proxy, `send` misjudged empty answers](bug-proxy-hides-an-empty-answer.md)
- [REST1: OnClose was two minutes late although the gateway lived](bug-gateway-keeps-a-close-to-itself.md)
- [SERVE11: A long broadcast stalled its audience](bug-long-broadcast-stalls.md)
- [SERVE11: Slow sockets tripled a gateway's memory](bug-slow-sockets-triple-memory.md)
- [SERVE11: A crowd that sent at once got no delivery](bug-pass-waits-behind-a-crowd.md)
- [SERVE11: `OnDrain` never ran in a busy cell](bug-ondrain-never-runs-in-a-busy-cell.md)
- [REST4: A stream was cut though its client kept the pace](bug-steady-stream-is-cut.md)
- [K5.5: A release without `OnClose` made a cell forget that one was due](bug-release-without-onclose-forgets-it.md)
- [Each socket's close read its cell's whole outbox](bug-closes-scan-the-outbox.md)
- [REST2: In a crowd, the same idle clients never got their signals](bug-crowd-shares-its-room-for-signals.md)
- [REST3: Clients that connected together passed limits.sockets](bug-sockets-are-counted-late.md)
- [SERVE7: Sixteen sockets got other fleets' uploads refused](bug-long-messages-take-all-room-for-uploads.md)
- [L22: A broken stream looked whole over HTTP/1.0](bug-broken-stream-looks-whole.md)
- [B8: A socket closed cleanly although its messages were not saved](bug-clean-close-for-unsaved-messages.md)
- [L9: `CloseSocket` cut a slow client off before its last messages](bug-close-cuts-off-queued-messages.md)
- [A delivered message still filled its cell](bug-delivered-message-fills-cell.md)
- [Steady downloads gave other cells' answers 504](bug-downloads-hold-up-answers.md)
- [J5: A gateway whose clocks all stood still could repeat a write too late](bug-frozen-gateway-repeats-write.md)
- [K2.1: Stale reads after a pause of two machines](bug-stale-reads-after-a-shared-pause.md)
- [L27: A header just within its limit got 504, for a write that was saved](bug-header-within-limit-gets-504.md)
- [A steady HTTP/2 client had its answers reset](bug-http2-answers-share-their-pace.md)
- [N62: HTTP/2 refused a header of many fields that was within the limits](bug-http2-header-limit.md)
- [L5: A key was forgotten when its cell was deleted, replaced or restored](bug-key-forgotten-after-overwrite.md)
- [B7: Two callers who used one key got each other's answer](bug-key-shared-between-callers.md)
- [L8: Messages that had reached the gateway were dropped when their client left](bug-messages-lost-after-client-leaves.md)
- [L24: `OnClose` never ran in an idle cell that moved after its gateway died](bug-onclose-never-runs-after-move.md)
- [N74: `OnClose` is late in a cell that keeps moving](bug-onclose-waits-for-moves-to-end.md)
- [`OnDrain` ran again before its own messages were sent](bug-ondrain-comes-early.md)
- [An operator's key ran again after its cell was overwritten while damaged](bug-operators-key-after-damage.md)
- [Messages to other clients closed a healthy one](bug-others-messages-close-a-socket.md)
- [L5: A key whose answer had gone said the wrong thing of its request](bug-overwritten-key-misreports.md)
- [U3: A gateway that woke from a pause reset a connection](bug-paused-gateway-resets-connection.md)
- [B14: Recorded answers filled a cell](bug-recorded-answers-lock-cell.md)
- [L11: A second run of `OnMessage` saw the bytes that the first had changed](bug-rerun-sees-changed-message.md)
- [`OnDrain` never ran for a socket that kept getting signals](bug-signals-starve-drain.md)
- [K1: Signals kept saved messages from a slow client](bug-signals-starve-saved-messages.md)
- [K2: A stream was dropped if its first part took over two minutes](bug-slow-first-part-drops-stream.md)
- [A stalled HTTP/2 client was never cut off](bug-stalled-http2-clients-keep-memory.md)
- [K3: Clients that kept reading were cut off](bug-steady-readers-cut-off.md)
- [A stopping gateway said that the fleet was gone](bug-stopping-gateway-says-fleet-is-gone.md)
- [A URL in a request's query picked its cell](bug-url-in-query-picks-cell.md)
- [An answer from `fetch` was passed on as still compressed](bug-fetched-answer-is-mislabelled.md)
- [DATA14: A first client got 200 with Sluice's own text](bug-first-client-gets-shortened-answer.md)
- [`follow` took a cut stream for a whole one](bug-follow-takes-cut-stream-for-whole.md)
- [DATA5: A domain that had moved was served by the fleet that dropped it](bug-moved-domain-writes-to-old-fleet.md)
- [`OnClose` listed its own socket as open](bug-onclose-lists-its-own-socket.md)
- [A redirect that was made from `request.url` led to another cell](bug-redirect-leads-to-another-cell.md)
- [`send` waited for ever on a silent connection](bug-send-outlasts-its-patience.md)
- [`send` reported saved writes as failed, and saved one twice](bug-send-reports-saved-write-as-failed.md)
- [`send` took a header that lacked its last bytes for an empty answer](bug-send-takes-cut-header-for-whole.md)
- [TypeScript's test kit refused a socket from its own pages](bug-test-kit-refuses-own-socket.md)
- [A request for a fleet's own domain did not wait for the store](bug-domain-request-is-not-held.md)
- [A saved write ended in 422 after a redirect](bug-redirected-write-is-told-422.md)
- [A keyed write that was redirected to another host never ran](bug-redirect-to-another-host-loops.md)
- [A module ran before what a barrel file exported](bug-barrel-is-not-awaited.md)
- [`Sluice-Tried` said `false` of a saved write](bug-tried-ignores-other-headers.md)
- [REST13: A preview that sleeps soon never reports a lost task](bug-preview-never-reports-lost-task.md)
- [A memo outlived the one that it was built from](bug-index-outlives-its-source.md)
- [Edits to a memo that was too large to keep were never saved](bug-large-memo-has-many-copies.md)
- [A preview's TLS socket never closed](bug-previews-tls-socket-stays-open.md)
- [`send` saved a slow upload twice](bug-slow-repeat-outlasts-its-key.md)
- [REST15 and REST16: Two wrong answers from an overwritten cell](bug-retry-gets-a-stubs-status.md)
- [One failed write ended a node's forwarded log](bug-forwarding-ends-at-one-failure.md)
- [A key with a space made an error be forwarded as information](bug-quoted-key-hides-an-error.md)
- [A redirect that is cut short leads to another cell](bug-cut-redirect-leads-to-another-cell.md)
- [`send` returned an answer whose body was gone](bug-send-loses-its-body.md)
- [PATH4: `send` and `follow` took a cut answer for a whole one](bug-cut-detached-answer-looks-whole.md)
- [PATH5: A detached request's status claimed what nobody knew](bug-detached-status-claims-too-much.md)
- [An app got another path than its client sent](bug-escaped-slash-decoded-beside-a-bar.md)
- [A fork's rotation overwrote the original's context file](bug-forks-rotation-overwrites-originals-context.md)
- [`sluicetest` ignored a fleet file's routes](bug-kit-ignores-routes.md)
- [A dead node's lost record kept its cells down for good](bug-lost-node-record-strands-cells.md)
- [A monitor's error named a cell in a notification](bug-monitors-error-names-a-cell.md)
- [Three faults of a cluster on Azure or Google](bug-moves-to-other-clouds.md)
- [Each new gateway took an old change of routes for a fresh one](bug-new-gateway-waits-for-an-old-move.md)
- [PATH2: A gateway of 0.5.0 put all of a routed fleet's users in one cell](bug-old-gateway-ignores-routes.md)
- [CORE1: An old node answered 413 for a cell that it had given away](bug-old-node-refuses-a-long-body.md)
- [PATH1: A path's cell depended on a hint](bug-paths-cell-depends-on-a-hint.md)
- [PATH6: One paused download and a deploy made every GET of a fleet fail](bug-paused-download-fails-every-get.md)
- [A purge waited for as long as the cell's earlier fleet was older](bug-purge-waits-for-earlier-fleets-age.md)
- [`fleet query` counted a moving cell in both fleets](bug-query-counts-moving-cell-twice.md)
- [A redirect lost the cookie of a cell that is named by an e-mail address](bug-redirect-spells-cell-unlike-its-cookie.md)
- [CORE2: A keyed write that the app had refused was later said to have taken effect](bug-refusal-said-to-have-run.md)
- [`send` failed on an answer in `deflate` that `fetch` reads](bug-send-fails-on-raw-deflate.md)
- [Slots that are put back oldest first lose a log's last 2 s](bug-slots-put-back-oldest-first.md)
- [Sockets and detached streams stayed with a path's old cell](bug-socket-writes-to-its-paths-old-cell.md)
- [A bit that flipped in both copies of the index cost a span of keys](bug-two-flipped-bits-drop-a-span.md)
- [A wait still raced a timer, or a call that came a moment late](bug-race-of-one-wait.md)
- [The gate stopped a sound app's first release with the new library](bug-steps-judged-against-nothing.md)
- [A program reached the group on which it had been judged bad](bug-groups-verdict-forgotten.md)
- [A held group's ranges were split too late](bug-held-ranges-split-too-late.md)
- [`--on live` took a waiting secret past a manual stage](bug-on-live-ships-waiting-secret.md)
- [A spent counter passed for no change](bug-spent-counter-passes-for-no-change.md)

## Apps, SQL and migrations

- [K4.10: A migration that ends its node is not reported as failed](bug-fatal-migration-is-not-reported.md)
- [An abandoned statement kept its core, while the fleet was `Healthy`](bug-abandoned-statement-keeps-a-core.md)
- [D1: A backfill of large cells had tiny cells' requests refused](bug-backfill-refuses-other-cells.md)
- [One request of a GORM app had every cell of its node answer 500](bug-closed-db-fails-other-cells.md)
- [M5: An app with another driver named `sqlite3` died at its start](bug-driver-name.md)
- [L26: A migration that had been forced out came back unnoticed](bug-forced-migration-comes-back.md)
- [L26: An export that was ahead of the fleet was imported, and skipped a later migration](bug-import-ahead-of-fleet.md)
- [B13: An import took files on which requests then failed](bug-import-takes-unusable-file.md)
- [H6: A shrink or an export swelled an imported cell](bug-imported-cell-swells.md)
- [A full-text index without content grew past `limits.cell`](bug-index-passes-cell-limit.md)
- [L21: A call to the library as its handler returned was lost](bug-late-call.md)
- [At the storage quota, a migration had every read refused](bug-migration-at-the-quota.md)
- [`changes()` in a migration counted an index's own rows](bug-migration-counts-an-indexs-rows.md)
- [H1: A nil pointer as an error killed node after node, and Goexit blocked timers](bug-nil-error-kills-node.md)
- [M2: A working cell's export could not be imported](bug-own-export-refused.md)
- [L1: A savepoint did not undo a deletion, a purge or a stream](bug-savepoint-keeps-delete.md)
- [A panic in a Scanner or Valuer, or forgotten rows, suspended a cell for good](bug-scanner-suspends-cell.md)
- [L2: Runs of one prepared statement had each other's arguments](bug-shared-statement.md)
- [`sluicetest` changed requests, and deployed an edited migration](bug-sluicetest-differs.md)
- [M1: Four corners of SQL](bug-sql-corners.md)
- [N53: Times that are given as arguments sort wrongly](bug-times-sort-as-text.md)
- [L4: Cells that aa98192 imported used each other's full-text index](bug-unmarked-virtual-tables.md)
- [An error that quoted 300 kB of line ends hung its guest](bug-error-with-blank-lines-hangs-guest.md)
- [A folder of migrations ran otherwise than under its own tool](bug-folder-of-migrations-runs-otherwise.md)
- [A long `RETURNING` row failed Drizzle's transaction](bug-long-returning-row-blocks-savepoint.md)
- [A memo kept what a savepoint's rollback undid](bug-memo-outlives-savepoint.md)
- [Three more faults of TypeScript's memos (DATA62, DATA63, SERVE44)](bug-memos-built-from-others.md)
- [A neighbour's brief stall failed other cells' requests](bug-neighbours-stall-fails-other-cells.md)
- [Overlapping transactions in TypeScript lost half a write](bug-overlapping-savepoints-tear.md)
- [A task's result is lost with its node, or with its guest](bug-unsaved-result-dies-with-node.md)
- [`sql.all` of two statements gave no rows](bug-script-gives-no-rows.md)
- [A Down part ran unless its comment was known](bug-unmarked-down-part-runs.md)
- [The guests' watchdog blamed code for time that was not its own](bug-watchdog-blames-the-wrong-code.md)
- [An `atlas.sum` reordered another tool's migrations](bug-atlas-sums-reorder-migrations.md)
- [A memo that a join had loaded kept undone rows](bug-memo-keeps-undone-rows.md)
- [Tags split a page's numbers](bug-tags-split-numbers.md)
- [A migration's `TEMP` view lost its table](bug-temp-view-loses-its-table.md)
- [The rules for memos and savepoints had three gaps](bug-rules-for-memos-had-gaps.md)
- [A conversion of times put drafts into a search (TSQL1)](bug-conversion-indexes-hidden-rows.md)
- [A 409 became a 500 after a statement that changed nothing (SQL9)](bug-idle-statement-turns-refusal-into-500.md)
- [An import into a new fleet ran an unmarked Down part (DATA7)](bug-import-runs-unmarked-down-part.md)
- [A late Transact was lost without a log (SQL9)](bug-late-transact-is-not-logged.md)
- [A memo kept the change of a statement that failed (SQL8)](bug-memo-keeps-failed-statement.md)
- [A memo kept the change of a statement with a bad argument (TSQL4)](bug-memo-outlasts-bad-argument.md)
- [An import under an older program still ran an unmarked Down part (TSQL2)](bug-older-program-lets-down-part-run.md)
- [Transactions side by side sold one item three times (SQL7)](bug-overlapping-transactions-overwrite.md)
- [A handler's own objects outlast an undone savepoint (DATA4, DATA6)](bug-own-objects-outlast-a-savepoint.md)
- [The conversion of times that Sluice demands overwrote rows (SQL1)](bug-printed-conversion-fires-triggers.md)
- [A write and a rebuild in one transaction corrupted a vector table (SQL4)](bug-rebuild-after-write-loses-vectors.md)
- [An indexed search missed what its own transaction had written (SQL5)](bug-search-misses-own-vectors.md)
- [A transaction that is filled from a stream is refused (TSQL3)](bug-stream-in-transaction-is-refused.md)
- [Once a vector index was trained, an insert returned another row's id (SQL3)](bug-vector-index-changes-last-rowid.md)
- [No migration could drop or rename a vector table, and REPLACE failed (SQL6)](bug-vector-table-cannot-be-dropped.md)

## Timers, mail, tasks and work across cells

- [B9: A rollout lost the tasks of busy cells](bug-busy-cell-loses-task.md)
- [A cell could not delete itself on a letter from itself](bug-delete-in-own-mail.md)
- [B16: A deleted cell's task ran on](bug-deleted-cells-task-runs-on.md)
- [An extra letter was not listed, since its sender had once been deleted](bug-extra-letter-unlisted.md)
- [H12: The status never mentioned a letter that could not be delivered](bug-failing-mail-goes-unnamed.md)
- [L25: A timer for a far-off time fired at once](bug-far-timer.md)
- [H7: A cell's first mail, timer or task broke a savepoint under an open query](bug-first-mail-breaks-savepoints.md)
- [Requests with heavy migrations starved mail](bug-heavy-migrations-starve-mail.md)
- [A new node's heartbeats lost more tasks under a holder of fa2ef7c](bug-late-heartbeat-under-old-holder.md)
- [N21: A recipient forgot a letter whose arrival was still in the history](bug-late-letter-of-old-run-is-forgotten.md)
- [U5: A letter could reach a purged name's next user](bug-letter-reaches-next-user.md)
- [L23: Tasks whose cells had moved were taken for lost, within their grace](bug-long-result-loses-task.md)
- [U6: A missing letter could go unlisted](bug-missing-letter-unlisted.md)
- [J18: A deleted or replaced cell forgot senders, and could get a letter twice](bug-overwritten-cell-forgets-senders.md)
- [A partition between two nodes lost the tasks of moved cells](bug-partition-loses-tasks.md)
- [K4.13, K2.16: A cut-off gateway held every deploy, and two kinds of failing gateway were not named](bug-cut-off-gateway-holds-deploys.md)
- [A new leader stepped a rollout past a gateway that was cut off](bug-new-leader-steps-past-cut-off-gateway.md)
- [K5.18: A hot node was not relieved in a rollout that stood still](bug-no-relief-in-a-paused-rollout.md)
- [SERVE13: Tasks were killed within their grace](bug-tasks-killed-in-their-grace.md)
- [A burst of tasks' progress had the cell's requests refused](bug-progress-burst-refuses-requests.md)
- [N45: The status did not name timers that the quota held back](bug-quota-holds-timers-unseen.md)
- [K5: A split ended tasks from `Go`, although no cell moved](bug-split-ends-go-task.md)
- [The status said nothing of mail that could not reach its recipient](bug-stuck-mail-goes-unnamed.md)
- [A task's transaction was refused in a burst](bug-transact-refused-in-a-burst.md)
- [L23: A very busy cell lost the results of its moved tasks](bug-very-busy-cell-loses-results.md)
- [SERVE17: The feed kept a dead HTTP/2 connection](bug-feed-keeps-dead-connection.md)
- [DATA18: A `gap` that had been sent hid later refusals](bug-gap-hides-later-refusals.md)
- [SERVE16: One long entry that was refused stopped other cells' feed](bug-long-refused-entry-stops-feed.md)
- [SERVE9: One entry, or one cell, held up other cells' feed](bug-one-cell-holds-up-the-feed.md)
- [SERVE9: A preview refused entries that it only drops](bug-preview-refuses-entries.md)
- [SERVE8: A timer that was refused blocked all of its cell's background work](bug-refused-timer-blocks-its-cell.md)
- [SERVE8: A handler that asked with a deadline was undone](bug-ask-with-deadline-is-undone.md)
- [K5.12: Sluice's own timers were late on a host whose clock was behind](bug-own-timers-are-late-on-a-slow-clock.md)
- [FLOW9: In Go, an empty result was nil only in a replay](bug-empty-result-is-nil-in-a-replay.md)
- [FLOW8: The gate could not see runs fail](bug-gate-cannot-see-runs-fail.md)
- [FLOW6: A wait took a signal that came after its deadline](bug-late-wait-takes-late-signal.md)
- [FLOW10: A detached request whose cell had moved outlived the cell's purge](bug-moved-detached-request-outlives-purge.md)
- [FLOW2: Node.js's own TypeErrors ended runs for good](bug-nodes-type-errors-end-runs.md)
- [FLOW9: A run's output could be too large to follow](bug-output-too-large-to-follow.md)
- [FLOW5: `Promise.race` of a run's calls had the wrong winner](bug-race-of-waits.md)
- [FLOW3: A run that started its successor dropped signals](bug-successor-drops-signals.md)
- [FLOW9: A suspended cell's run went on killing nodes](bug-suspended-cells-run-kills-nodes.md)
- [KN9: A replay dropped or repeated output that was written beside a step](bug-write-beside-a-step.md)
- [A step's TypeError under `Promise.all` ended its run for good](bug-first-parallel-step-ends-run.md)
- [A new job got the signals that were left for a successor](bug-new-job-gets-left-signals.md)
- [A repeat can still run in a path's new cell, in two cases](bug-repeat-misses-a-former-cell-that-has-left.md)

## History, restores and backups

- [A repair kept an older state, though the backup had the lost write](bug-repair-prefers-older-state.md)
- [K4.16: After an interrupted `backup restore`, timers and mail wait for an operator](bug-interrupted-restore-holds-mail.md)
- [A16: A backup could not be verified or restored over a slow link](bug-backup-fails-on-slow-link.md)
- [J35: A backup was refused by a fleet that it fitted, and taken by one that it did not](bug-backup-fits-the-wrong-fleets.md)
- [A10: A backup left out mail that was on its way](bug-backup-leaves-out-mail.md)
- [A backup lost letters whose recipient was deleted meanwhile](bug-backup-lost-letter-to-deleted-cell.md)
- [D5: `backup restore` overloaded its node](bug-backup-restore-overloads-node.md)
- [A backup to a prefix with an empty segment exited 0, and could not be found](bug-backup-that-no-listing-shows.md)
- [L10: One place took the backups of two fleets](bug-backups-mixed-fleets.md)
- [A backup through a slow proxy was given up](bug-buffered-upload-looks-stalled.md)
- [A backup's restore went on after `backup cancel`, over later writes](bug-cancelled-backup-restore-goes-on.md)
- [A5: `cell restore --before-release` took back a cell that the release never wrote to](bug-cell-restore-of-untouched-cell.md)
- [L15: A damaged cell was restored twice](bug-damaged-cell-restored-twice.md)
- [U7: After a rollback to fa2ef7c, a repeat or an undo could miss an earlier restore](bug-forgotten-restore-is-repeated.md)
- [O4, O5: Restores took forgotten records of mail for letters that were not had](bug-forgotten-spans-mislead-restores.md)
- [A cancelled restore ran again under its key](bug-key-of-undone-restore-expires.md)
- [A lost or damaged record of restores went unnoticed](bug-lost-record-of-restores.md)
- [An app of 0.4.0 was asked for what it ignores](bug-old-app-ignores-orders.md)
- [An import took a date for hours](bug-import-takes-date-for-hours.md)
- [Replacing a damaged cell lost letters and feed entries without a word (K1.10)](bug-damage-hides-mail-and-entries.md)
- [A repeated `fleet import` brings a deleted cell back (K2.17)](bug-repeated-import-revives-a-cell.md)
- [Letters were lost, and not listed, if an app of fa2ef7c served during a restore](bug-old-app-hides-restore-from-settling.md)
- [N6: The repeat of a restore took a cell that had been given back](bug-repeat-takes-given-back-cell.md)
- [A4: A repeated restore lost what had been written since](bug-repeated-restore-loses-writes.md)
- [A repeated restore overwrote an import that its first run had left alone](bug-repeated-restore-overwrites-import.md)
- [The rerun of an interrupted `backup restore` overwrote the cells that were in place](bug-rerun-of-backups-restore-overwrites.md)
- [After a backup had been restored, a restore from history lost letters and listed none](bug-restore-across-backup-loses-mail.md)
- [A fleet restore that 500 later ones had pushed out of the record ran again](bug-restore-beyond-the-record-runs-again.md)
- [A restore judged a release by earlier releases' migrations](bug-restore-blames-earlier-migration.md)
- [L13: `cell restore` did not do what it printed](bug-restore-does-not-do-what-it-prints.md)
- [A15: Cells could go back after `--cancel` or `--wait` had returned](bug-restore-goes-on-after-cancel.md)
- [A7: A restore lost letters that were on their way](bug-restore-loses-mail.md)
- [A restore misread the deletions of an app that was built with fa2ef7c](bug-restore-misreads-old-deletions.md)
- [N3: A restore missed cells that the repair of a migration had harmed](bug-restore-misses-bad-repair.md)
- [A6: The restore that a rollback printed took fewer cells than it had counted](bug-restore-misses-rolled-back-releases.md)
- [A11: A restore could not say which cells it takes](bug-restore-names-no-cells.md)
- [A8: A restore raced the timers of the cells that it had restored](bug-restore-races-its-timers.md)
- [A restore gave a deleted cell all its old mail again](bug-restore-redelivered-old-mail.md)
- [A9: A restore brought back a cell that its user had deleted since](bug-restore-revives-deleted-account.md)
- [A fleet restore of larger cells made no progress under repeated kills](bug-restore-stalls-under-kills.md)
- [A restore took cells whose rows a migration had left as they were](bug-restore-takes-cells-a-migration-spared.md)
- [A1: A restore took cells that the bad release had only read or kept up](bug-restore-takes-cells-only-read.md)
- [After a restore had been undone, a first restore to a time left its cells alone](bug-restore-takes-undo-for-itself.md)
- [A2, L14: A restore undid an operator's work](bug-restore-undoes-operators-work.md)
- [N1: A restore to a time that was cancelled and run again left letters arrived and unsent](bug-resumed-restore-doubles-mail.md)
- [L15: A gateway's retry revived a damaged cell that had been deleted](bug-retry-revives-damaged-cell.md)
- [After a restore to too early a time, a deleted cell could not be restored to the right one](bug-too-early-restore-hides-deletion.md)
- [U3: In the long audit, an undo beside backups took minutes](bug-undo-amid-backups-is-slow.md)
- [L7: A restore's undo missed the writes that were made while it ran](bug-undo-misses-writes.md)
- [A3: A restore's undo took cells that the restore had not](bug-undo-takes-other-cells.md)
- [After the first of its two runs was undone, a restore did nothing](bug-undone-first-run-stays-finished.md)
- [A wrong wall clock misled restores after it had been set right](bug-wrong-clock-misleads-restores.md)
- [DATA24: A restored backup lost the feed's waiting entries](bug-backup-drops-waiting-entries.md)
- [An import cycle with an `await` never loaded, and a worker thread ended its guest](bug-bundle-hangs-on-import-cycle.md)
- [A restore took cells that a release had only emitted from](bug-emit-counts-as-harm.md)
- [A failing `--where` matched every cell under a leader of 0.4.0](bug-failing-where-matches-under-old-leader.md)
- [`fleet import --replace` overwrote cells that had had its files](bug-fleet-import-forgets-files.md)
- [A cell that was imported with `--force` could not be exported](bug-forced-cell-cannot-be-exported.md)
- [History expired under a restore, and a letter was lost](bug-history-expires-under-restore.md)
- [An import took times in any form that it could not parse](bug-import-takes-unknown-times.md)
- [An import waited in silence at the storage quota](bug-import-waits-at-quota.md)
- [DATA17: A long backup kept the copy of a cell that had been deleted and made again](bug-long-backup-loses-letter.md)
- [DATA12: `fleet query --at` answered with the present](bug-query-of-the-past-reads-the-present.md)
- [A restore missed a bad migration that somebody else had run](bug-restore-misses-late-migration.md)
- [A restore ran while its migration was still being withdrawn](bug-restore-outruns-withdrawal.md)
- [A program of 0.4.0 took imports and backups that it harmed](bug-old-program-returns-in-mid-command.md)
- [Restores that overlapped went wrong on an app of 0.3.0](bug-restores-overlap-on-old-app.md)
- [A resumed restore ran `--where` afresh, and doubled a letter](bug-resumed-restore-selects-afresh.md)
- [DATA2: A backup left out a cell whose deletion was never saved](bug-unsaved-deletion-hides-cell.md)
- [`--cells-from` took a cell's name for a comment (DATA29)](bug-cells-from-skips-a-name.md)
- [`fleet import --replace` kept another file, and exited 0](bug-fleet-import-keeps-other-file.md)
- [A repeated import, or a resumed restore of a backup, overwrote a damaged cell](bug-repeat-overwrites-damaged-cell.md)
- [`--before-release` forgot which releases had been rolled back together](bug-old-rollback-is-forgotten.md)
- [An import that was ahead of the cell's release went unchecked](bug-import-ahead-of-release-is-unchecked.md)
- [An import refused a time of day](bug-import-refuses-time-of-day.md)
- [A fork's backup became the original's newest](bug-fork-passes-for-its-original.md)
- [An interrupted repair only named the letters of a damaged sender (K1.10)](bug-interrupted-repair-drops-letters.md)
- [FLOW7: A command of 0.5.0 restored a newer backup's runs unheld](bug-older-command-restores-runs-unheld.md)
- [Rare errors of a store stopped a whole backup or purge](bug-rare-errors-stop-bulk-calls.md)
- [FLOW4: A reader got two outputs spliced into one](bug-reader-splices-two-runs.md)
- [A repair dropped a moved cell, froze it, or let two places write](bug-repair-changes-where-a-cell-lives.md)
- [A repair deleted a cell that was made just after a purge](bug-repair-deletes-life-after-purge.md)
- [A repair brings back a cell whose deletion was lost](bug-repair-forgets-a-lost-deletion.md)
- [A keyed write ran twice after a repair from a backup](bug-repair-forgets-keys.md)
- [A repair guessed whether a backup of 0.5.0 was the newer](bug-repair-guesses-at-old-backup.md)
- [A repair ended with ranges still closed](bug-repair-leaves-ranges-closed.md)
- [After a repair, the past lacked writes, and a restore dropped them](bug-repair-leaves-unmarked-gap.md)
- [A repair purged a cell that 0.6.0 had moved](bug-repair-purges-copy-of-older-move.md)
- [A restore deleted an arrived cell, and calling a move off purged a namesake](bug-restore-deletes-arrived-cell.md)
- [A restore silently left cells whose timers the release had cancelled (UNDO2, DATA3)](bug-restore-leaves-cancelled-timers.md)
- [FLOW1: No restore brought back a run that had ended](bug-restore-leaves-ended-runs.md)
- [A restore missed what a release wrote after a hold had ended](bug-restore-misses-catch-up.md)
- [A restore took idle cells for an earlier release's backfill (DATA3)](bug-restore-takes-cold-cell-for-backfill.md)
- [A restore took cells whose rows were only numbered afresh (UNDO1)](bug-restore-takes-renumbered-cells.md)
- [A restore left a bad release's writes in every repaired cell](bug-restore-takes-repair-for-import.md)
- [FLOW4: A resumed run wrote the bad release's values again](bug-restored-run-keeps-bad-results.md)

## Erasure

- [The cleaning of R*Trees destroyed Geopoly tables](bug-cleaning-wipes-geopoly.md)
- [J28: A long value kept the bytes of rows that its transaction had deleted](bug-deleted-bytes-after-long-value.md)
- [B12: Words of deleted rows were in exports and backups](bug-deleted-words-in-exports.md)
- [The export of a nearly full cell with a full-text index could not be imported](bug-export-keeps-freed-pages.md)
- [L5: A key ran again once a purge had erased its cell's name](bug-key-runs-again-after-purge.md)
- [A13: A compaction's late upload kept a purged cell in history](bug-late-part-outlasts-purge.md)
- [A purge that waited for a minute brought its cell back](bug-late-purge-revives-cell.md)
- [S7: An upload that landed late outlived its purge by up to an hour](bug-late-upload-outlives-purge.md)
- [SERVE27: A pack that is lost for good holds every rollback](bug-lost-pack-holds-rollbacks.md)
- [SERVE46: A range stalled for at least 49 s, with no fault](bug-inherited-range-stalls.md)
- [A purge left a cell in the pack of a range that had split](bug-purge-skips-split-range.md)
- [Beside a lost catalog, a purge erased the history of its name's next cell](bug-purge-erases-hidden-next-life.md)
- [L20: A purge erased the history of its name's next cell](bug-purge-erases-next-life.md)
- [A12, S6: No purge ended once many relays or nodes had come and gone](bug-purge-fails-in-old-fleet.md)
- [A14: One stuck purge held up others, and named no cause](bug-purges-share-their-fate.md)
- [J29: A relay could move a purged cell's batch past the purge's wait](bug-relay-moves-purged-batch.md)
- [S4: Multipart uploads stayed on the host, past a purge](bug-uploads-stay-on-host.md)
- [A host that was away kept a purged cell, once its fleet was deleted](bug-away-host-keeps-deleted-fleet.md)
- [A comparison showed the names that users had given to tables and columns](bug-comparison-shows-users-tables.md)
- [A purge missed lines of the log](bug-purge-misses-log-lines.md)
- [A second purge left a name in a verdict](bug-second-purge-misses-verdict.md)
- [K3.9: A cell's name outlasted its entries in the audit trail](bug-name-outlasts-its-entries.md)
- [K4.15: One garbled object of a log holds up every purge](bug-garbled-log-holds-purges.md)

## Previews and security

- [J38: A new leader forgave a preview token's uploads](bug-new-leader-forgives-uploads.md)
- [A preview's lost node was recovered without end](bug-preview-recovered-without-end.md)
- [A preview with large settings could not start](bug-preview-settings-too-long.md)
- [L25: A preview slept through a timer that it had acknowledged](bug-preview-sleeps-through-timer.md)
- [S2: A secret with spaces reached viewers](bug-secret-in-verdict.md)
- [S1: The try of a preview's session could leave its object behind](bug-session-try-leaves-object.md)
- [S3: Streams and calls outlived their token](bug-tokens-outlived-their-end.md)
- [S1: A preview read its parent where sessions ignore their policy](bug-unconfined-session.md)
- [An upload within `limits.body` killed a preview's node](bug-upload-kills-preview.md)
- [J26: One wrong clock ended a preview's keys, or the preview](bug-wrong-clock-ends-preview.md)
- [One request's `AsyncLocalStorage` reached other cells' requests](bug-async-storage-reaches-other-cells.md)
- [A burst of commands was missing from the audit trail](bug-audit-drops-a-burst.md)
- [The audit trail could not say who had purged a cell](bug-audit-lacks-purged-cell.md)
- [A TypeScript app's bytes were served as HTML](bug-bytes-become-a-page.md)
- [A callback's error failed another cell's task, and was saved there](bug-callbacks-error-fails-another-cell.md)
- [`PRAGMA main.data_version` counted other cells' requests](bug-data-version-counts-other-cells.md)
- [A search of the logs decoded a secret](bug-logs-decode-a-secret.md)
- [The old secret still reached cells after a rotation](bug-old-secret-keeps-connections.md)
- [Previews could keep the secret from being changed](bug-previews-block-rotation.md)
- [One caller's refusals kept another's out of the audit trail](bug-refusals-hide-others.md)
- [No refusal was recorded during an outage of the store](bug-refusals-in-doubt.md)
- [A task's typed array showed other cells' data](bug-task-input-shows-other-cells-data.md)
- [K3.5: A preview reached its parent through a balancer](bug-preview-reaches-parents-balancer.md)
- [K3.6: A preview got its parent's cookies](bug-preview-gets-parents-cookies.md)
- [`audit --since` missed refusals](bug-audit-since-misses-refusals.md)
- [A parent's broken domain cut its previews off](bug-broken-domain-cuts-previews-off.md)
- [A read-only TMPDIR held up purges](bug-read-only-tmpdir-holds-purges.md)
- [K3.15: An encoded secret showed in logs](bug-encoded-secret-shows.md)
- [K5.33: A late repeat brought a deleted preview back](bug-repeat-revives-deleted-preview.md)
- [K4.17: A role that started with the file from before a rotation waited without end](bug-role-with-old-file-waits.md)
- [A cell's audit missed `rollout diff` (SIDE8)](bug-audit-misses-rollout-diff.md)
- [A comment or a marker kept a migration or a seed's script from running (SQL2, SIDE1)](bug-comment-swallows-sql.md)
- [`sluice dev` asked production's monitors after `sluice apply`](bug-dev-asks-productions-checks.md)
- [`sluice dev` ignored saves outside the app's folder (SIDE9)](bug-dev-ignores-saves-outside-the-folder.md)
- [`sluice dev` sent its feed to production's consumer](bug-dev-reaches-productions-consumer.md)
- [A dotenv value was read as another, and a key's end became a name (HELD11, SIDE7)](bug-dotenv-value-is-misread.md)
- [A dry run's new secret showed in events and forwarded logs (SIDE7)](bug-dry-run-shows-its-secrets.md)
- [A notification named a cell by a check's label (SIDE8)](bug-notice-names-a-cell-by-a-label.md)
- [A preview refused its parent's migration, and the advice broke the parent (TSQL5)](bug-preview-refuses-its-parents-migration.md)
- [A preview can run its parent's program, and set other previews' cookies (KN11)](bug-preview-runs-its-parents-program.md)
- [A release that never started was started again by each later deploy (SIDE9)](bug-release-without-cells-is-started-again.md)
- [A seed kept the rows of a migration that `--force` had replaced](bug-seed-keeps-a-replaced-migrations-table.md)
- [A seed of a held cell kept real rows (SIDE6)](bug-seed-of-a-held-cell-is-not-scrubbed.md)
- [A seeded preview skipped its own migration, or was told to try again for ever (SIDE2, SIDE9)](bug-seeded-preview-skips-its-migration.md)
- [KEEP4: A preview ran a keyed write twice after one slow clock was set right](bug-slow-clock-ends-previews-key.md)

## Operating

- [R17: A preview's edited migration was forced in, and a bad secret came back](bug-advice-that-does-not-work.md)
- [X2, X3, X13: a fleet file that does something else than it says](bug-bare-numbers.md)
- [H8: Commands about a cell hung when its host froze](bug-cell-commands-hang.md)
- [L6: One `cell delete` deleted twice](bug-cell-delete-runs-twice.md)
- [X6, X7: presses that did too much, or nothing](bug-dashboard-presses.md)
- [GATE13: A stray tap promoted a release, and a pause was lost](bug-stray-tap-promotes.md)
- [REST9: The dashboard hid errors, and showed names and notices that misled](bug-dashboard-misleads.md)
- [SERVE12: The chart stopped every zone at once, and had supervisors evicted](bug-chart-stops-supervisors-together.md)
- [REST5: A cell that was suspended for its handlers was not named](bug-spinning-cell-is-not-named.md)
- [M6: Four untruths of the dashboard](bug-dashboard-untruths.md)
- [M7: A dead host could not be forgotten while another had its address](bug-dead-host-cannot-be-forgotten.md)
- [L16, S5: A deleted fleet's node went on answering, and left objects](bug-deleted-fleet-answers.md)
- [R12: `drain --wait` returned while the host served cells](bug-drain-returns-early.md)
- [M4: An export said "saved" before it was](bug-export-not-flushed.md)
- [N42, N43: What piles up in fleets' records](bug-fleet-records-pile-up.md)
- [B19, R4: An order did something else, or twice, or vanished](bug-orders-do-something-else.md)
- [H13: A `LIKE` outlasted its time, and a fleet file took gigabytes](bug-query-and-fleet-file-pass-limits.md)
- [A retried CI job put its old commit over a newer one](bug-retried-deploy-brings-old-commit-back.md)
- [R12: A repeated `env set --wait` exited 0 for a change that no cell had](bug-retried-wait-exits-0.md)
- [X16: A supervisor exited with its nodes alive, although it was told to end them](bug-sigterm-undoes-stop-host.md)
- [M3: A query's text, an alias as a key, and an edited session length](bug-three-small-untruths.md)
- [An upgrade from fa2ef7c was judged bad in an app that sends mail](bug-upgrade-judged-bad-for-mail.md)
- [L12: An unchanged repeat got 422 after the upgrade from aa98192](bug-upgrade-refuses-repeated-key.md)
- [A wait for a restore or a purge had no ending if its fleet was deleted](bug-wait-has-no-ending-after-deletion.md)
- [A command of another version was accepted, and did half of its work (MIX1, MIX5)](bug-command-of-another-version.md)
- [`sluice dev` left the gate off for `sluice up`](bug-dev-leaves-the-gate-off.md)
- [On a slow store, a new gateway's requests were malformed to an app of 0.4.0 (MIX7)](bug-extension-breaks-released-apps.md)
- [One bad certificate kept a gateway from starting](bug-keyless-certificate-stops-gateway.md)
- [An old controller led again, and stripped the fleets' records (MIX3)](bug-old-controller-strips-records.md)
- [A rollback to a refused old program left cells without repairs (MIX4)](bug-rollback-to-refused-old-program.md)
- [`sluice up` waited without a word on a full disk (SERVE15)](bug-up-waits-on-a-full-disk.md)
- [MIX8: Through a standby of 0.4.0, no command worked](bug-old-standby-refuses-commands.md)
- [KN20: Nothing checked that apps were ready for an upgrade](bug-upgrade-cuts-off-older-apps.md)

## Tests and independent checks

- [CI starved its own clusters, and a test raced with its client](bug-ci-starved-its-clusters.md)
- [U1: The probe once called a stalled MinIO unsound](bug-minio-probe-failed-once.md)
- [Six safeguards had lost their tests](bug-mutants-survived.md)

## The source and the manual

- [M9: The documents disagreed with each other, or with the product](bug-documents-disagree.md)
