# What became of the suspected faults

An independent reviewer (a model) listed faults that this journal, the history and the manual's caveats suggested at fa2ef7c. Those that proved real have a file of their own, with the id in its title.
"By reading" means that nothing was run.

| id | suspicion | outcome |
| --- | --- | --- |
| J3 | Writes are acknowledged after an S3 bucket is put back. | Real, and [fixed](store-put-back-under-a-running-cluster.md). |
| J5 | A pause of all clocks gives stale reads, or a write twice. | [Fixed](bug-pause-that-stops-a-nodes-clocks.md), unless the gateway is paused with the node. No machine was really paused. |
| J7, J22, J23, J36 | A deployer's program is unconfined, a preview can fill the bucket or get its parent's cookies, and needs its supervisor. | [Limits](limits-of-isolation.md), by reading. |
| J9 | A retry across a restore and its undo runs twice. | Fixed, since keys outlast restores. A retry without a key is a new request. |
| J18 | A letter arrives twice after its recipient's deletion. | Real, and fixed: both the cap on senders and the retry after eleven minutes. |
| J19 | A relay's read of a lane has no bound. | Fixed. The 4.5 GB was not reproduced. |
| J20 | A cell kills node after node on other hosts. | [Fixed in part](bug-cell-kills-nodes-on-other-hosts.md). |
| J21 | Large values take a node past `limits.memory`. | Real for reads too, and open. |
| J24 | A preview reaches a machine that has just joined. | Fixed for slow lookups. [The rest](limits-of-isolation.md) is a stated limit. |
| J25 | Two stores at one address look like one. | [Fixed](one-address-and-two-stores.md). |
| J26 | A wrong clock ends a preview or its keys early. | Fixed. |
| J28 | A large value keeps deleted bytes. | Fixed. |
| J29 | A relay keeps a purged cell's bytes. | Real in a unit test, and fixed. |
| J30 | A last write moves untried. | Real, and [open](bug-check-stops-before-the-move.md). |
| J31 | An outage as the last cells move is taken for a bad release. | Inherent, since no old node is left to compare with. [The rate](the-gate-after-its-fixes.md) has not changed. |
| J33 | A change has no event. | Fixed before it was tried, by reading. |
| J34 | A migration's failure is lost with its node. | By reading, the next holder reports it. One that kills its process names no cell, and its repair takes `--force`. |
| J35 | A backup is refused for a migration that no cell has. | Fixed. |
| J37 | The link changes under one protocol number. | A test now pins the frames. It does not notice a change of meaning. |
| J38 | A new leader forgives a preview token's uploads. | Fixed. |
| J39 | A signal just after a socket opens is dropped. | A limit, by reading: it could otherwise show an opening that is not saved. |
| J40 to J46 | Tests that failed once. | Not tried as such. See [the tests that failed by chance](tests-that-failed-by-chance.md). |
| | An admin call answers 503 after its effect. | Held, by reading. The client repeats it, and the repeat changes nothing. |
| | A paused leader's sweep deletes a new program. | Real, and fixed. It saves a spare first. |
| | Nil errors, `runtime.Goexit`, a letter to oneself. | Fixed. A `Scanner` that panics still holds its cell. |
| | Signals starve `OnDrain`. Mail waits unseen across a partition, which also loses tasks. | Real, and fixed. |
| | A restore stands still under repeated kills. | Real, and fixed. |
| | Failing deletes take a lane past its cap. | Held, by reading. |
| | A preview's settings outgrow the sandbox. | Real, and [fixed](bug-preview-settings-too-long.md). |
| | Rows that are left open after a scan into `sql.RawBytes` hang a transaction. | They do not, but they leak memory. That is open, as N50. |
| | A drain waits for a node that cannot be killed. | Real, and [fixed](bug-waiting-for-unkillable-node.md). |
| | A sound release gets the verdict `memory` at 96 MiB. | Not reproduced in ten deploys. |
| | `OnDrain` comes early, and `OnClose` late. | Both real on virtual time, and fixed. |
| | `OnResult` runs about once a second in a saturated cell. | Real. Nothing is lost, and the manual says so. |
| | A merge holds a stuck range's turn. Two ranges are stuck at once. Gateways believe an older record of a fleet. | All real in tests, and fixed. |
| | Deleted fleets' records pile up. | Real, and left: deleting one is unsafe. With 20,000, a new leader answered after 7 s, and no request failed. |
| | The history of releases has no bound while none completes. | Real, and left. 300 changes of 30 KB in a paused rollout made a record of 9.2 MB. Nothing failed, and it shrank afterwards. |
| | Deploying 25 fleets at once stalls the cluster. | Not reproduced, but on a nearly idle machine. |
| | Slow reads of packs, with 400 readers, get a healthy node replaced. | Not reproduced in two runs. |
| | A request's target without a host picks another cell. | Real, and [fixed](bug-url-in-query-picks-cell.md). |
| | Apps of fa2ef7c lose tasks and run keys again under today's roles. | [Traced](chaos-of-mixed-versions.md) in new runs. Most were that release's own faults, and two were today's and are fixed. |
| | A split fails a long request. A merge waits for a disk that hangs. A long `backup restore` cannot be resumed. | All real, and fixed. |
| | A drain waits when the release cannot start. Timers that the quota holds back go unnamed. `sluicetest` starts with a broken migration. | All real, and fixed. |
| | A sleeping preview's purge never ends. | Held: it took 662 s. It stays awake meanwhile, so at `maxAwake` 1 another preview gets 503. |
| | An outage condemns a release that has been replaced. | By reading, only in its last minute, when it would do so anyway. |
| | A step of the leader's clock cuts a release's last minute short. Clocks run at different rates. A certificate expires. | Not tried on real processes. |
