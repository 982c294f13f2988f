# The fine print of releases and requests

The README and the 18 pages for app developers and release engineers had 31,000 words, of a manual that may have 50,000. Each fix had added its rule to a page, so a reader
met thresholds that no setting changes between the sentences that they needed.

| option | outcome |
| --- | --- |
| Shorten each sentence | Not tried. The review of 0.5.0 had found the sentences too cryptic already. |
| Move the thresholds to a page of their own | Not tried. The manual would be as long. |
| **Keep what a user can set, must do or will see, and move the rest here** | Chosen. The pages have about 23,000 words. |

"Trial" had five meanings in those pages. The command prints it for a rollback's try of its target, so it now means only that. The minute after a rollout is "probation". The rehearsal and the comparison "try" things.
Notes on programs of 0.5.0, and on older fleets' times, went to the changelog's upgrade steps.

Below are the passages that lost a detail, as they stood in 0.6.0 before the cut, with their old words. Nobody keeps them up to date.

## The pace, and verdicts

- **`canary`** begins with a few busy cells, and grows to 2% of the cells. It stops sooner at 2% of the requests, provided that those come to over twice `minRequests` a second.
- **`watch`** is how long the release stays at the canary. With `watch: 0s`, the canary is one node's cells, or the first stage if that is less.
- **`stages`** are further stops, where the release is watched again. A stage is a group of named cells, or a share of the key space. It is rounded up to a whole range, but never to the whole fleet, so it may take part of a node.
  If you change the stages during a rollout, the release has passed only the stages up to the share that it had passed before. One that had passed 10% still stops at a new stage of 20%.
- **`step`** is `auto` by default. Steps begin at 0.5% of the nodes, and double while the release does well and requests hardly wait for them. Otherwise they narrow again. The widest moves a tenth of the nodes, one of each host.
  So a fault that takes longer than the watch to show can reach every cell: add a stage for that. `step: 1` or `step: 5%` fixes the width, and `--replace-hosts` keeps it at 0.5%.
- **`surge`** bounds the nodes that run ahead of their step, and so a step's width. Without it, that is a quarter of the fleet. The rest start during the last watch, on hosts that have room.

The controller compares a release with the last one that reached every cell. It does so separately for
each route, and for messages, timers, mail and tasks. It is blamed only if the old one does better at the same time, or did at the same age. So if the old release's nodes failed while they warmed up, for up to 30 s, new ones get twice that time for each route to begin to work, and the rollout waits meanwhile.
Cells that have always failed do not count, and nor does a service that fails under both releases.

| verdict | means |
| --- | --- |
| `errors`, `hangs` | Failures, or calls of over 2 s, rose by `errorRate`, or a rehearsal found some. |
| `rejections` | The share of 4xx answers, and of redirects by `App.Admit`, rose by `errorRate` plus 20 points, on a route whose new status nobody has accepted. |
| `cells` | Some cells have failed ever since they moved. |
| `latency` | Over a fifth of a route's calls exceed the old 95th percentile by `latencyRatio` and `latencySlack`. |
| `refusals` | The share of calls that Sluice refuses for a limit that the release has lowered (`storage`, `body` or `sockets`) rose by `errorRate`. |
| `refusals` | The release overloads its nodes. |
| `memory` | A node is over `limits.memory`, or will be within ten minutes. The rollout waits while a node grows that fast, unless the node has three times the requests of the release's median node and uses under a quarter of the limit. |
| `crashes` | More than `crashes` nodes exited by their own fault. A crash that a host causes looks the same. An exit counts only if the supervisor or `sluice-parent` lives to see it. |
| `never ready` | No node reported within `readyTimeout`, or three ended while starting, on a host where the old release then started. Other hosts are tried first. While the old release does not start either, the rollout only waits. |
| `settings` | The fleet has `strictReads` or `routes`, and the program is of 0.5.0. A host of 0.5.0 gets no node with `strictReads`. |
| `migrations`, `invariants`, `runs`, `checks` | A migration, `App.Check`, a run's replay or one of `checks` failed. |

A letter counts for the release that posted it, while its cell stays on that node. If cells on release 7 send letters that cells on release 6 fail on, the verdict is on 7, at its canary.
So to change a letter's form, first release a program that reads both forms.

You need `--force` to release a bad program again, or to repeat a bad change of settings. The verdict stands until such a forced release
has reached every cell, or until the bad release is no longer among the last 25.

## The gate

| condition | is met when |
| --- | --- |
| `last_step_over` | The step before has ended. |
| `all_ranges_held` | Every cell has a live node that can reach it in the store. |
| `fresh_evidence` | Every node has reported within 2 s, and has answered since the last step, directly or through its host. A node that has stalled must also have saved since, which proves that it was not replaced. |
| `logs_keeping_up` | No node has waited a second to save, or 3 s for the leases of cells that it was handed. Beside a program of 0.5.0, no lease lags a will. |
| `no_cells_restoring` | The working sets of all moved cells have been fetched. |
| `gateways_reach` | No gateway has failed to connect to the next node, or to a node for which requests wait. And some gateway has been heard within 5 s. After 10 s, nodes leave a host that is out of reach, and the rollout goes on without it. |
| `no_new_damage` | No damage has been found since the release was made, or last resumed. A rollback without a watch does not wait. |
| `release_healthy` | There is no verdict. While the evidence is unclear, the canary waits for up to 60 s, or 135 s if its memory is growing. While a verdict is near, no cell moves and the rollout does not end. |
| `checks_pass` | Each of the `checks` passes. |
| `watch_over` | The canary or stage has been watched. A lost canary starts the watch again. The watch stands still while gateways are silent or cannot reach the release, and while a check has no data. |
| `promoted`, `not_paused` | Nothing waits for `sluice rollout promote` or `sluice rollout resume`. |
| `evidence_in` | An unproven or much costlier release has waited long enough. |
| `target_ready` | The next node has a host with room, is running, and has copied its files. If its release is rolling out, every gateway has connected to the node within 2 s. |
| `requests_rehearsed`, `cells_rehearsed` | The sampled requests have run, and the step's cells have passed their migrations and `App.Check`. |
| `releases_compared`, `differences_accepted` | The comparison has ended, and no difference waits for a person. |
| `no_repair_draws`, `share_allowed` | The release may have more cells, and no repair needs them first. |

A bad release cannot hold up its own replacement. So the gate does not wait for the nodes of an older release that was judged bad. If an older release
keeps crashing or no longer starts, the gate does not wait for its dead nodes, or for a node under 15 s old whose last four predecessors died young.
It waits for that release's other nodes as usual, and they are still compared with the new release.

The gate's first five conditions, and `target_ready`, also hold back drains and scaling, with two exceptions.
A fleet may grow while one node is still fetching cells, and relief never waits for `no_cells_restoring`.

A drain waits for no watch, because its cells keep their release. It does wait if their release no longer starts, and has no other node to take them.

While no gateway is heard, `gateways_reach` holds a rollout, but not a rollback that skips the canary and the stages.
The condition is met again once no gateway has been heard for five minutes, and each has stopped or been forgotten.

Fleets that deploy at the same time take turns to start nodes. A start waits while other fleets have nodes starting on half of its
host's cores. Repairs, rollbacks and waking previews go first.

## Probation

| rule | example |
| --- | --- |
| While a release rolls out, it is compared with the last one that reached every cell. | You set a wrong key, as release 7. Its canary does worse than 6, so 7 is bad and 6 is not. |
| The last release to reach every cell is compared with the last that finished its trial. | 6 fails while 7 is at its canary, so 6 is bad. 7 goes on, since it may be the cure. Once it has every cell, 7 too is compared with 5. |
| The trial ends when one release has had every cell for a minute with no verdict. | 7 does well for its minute, which also ends the trial of 6. |
| With `--rollback-on-failure`, a verdict in that minute is on the whole program. | 7 only changes a setting, and fails once it has every cell. 6 and 7 are both bad, and the fleet goes back to 5. A setting that cures the fault at its canary is spared. |
| A later deploy holds off `--rollback-on-failure` only while it goes on by itself. | 6 is judged bad, and 7 has a verdict, is paused or waits for you. The fleet goes back to 5. |
| A rollback to a release that is on trial goes on with that trial. | 7 is rolled back, as release 8. That has the program of 6, and is compared with 5. |
| No rollback follows another by itself. | 8 is judged bad, and stays. The cause may be 6, or what 7 wrote, so you choose. |
| Your answer to a verdict ends the trial. | 6 has damaged cells, and is judged bad. The fix that you then deploy is compared only with 6, so those cells do not count against it. `resume --force` ends the trial too. A rollback within a day, to a program whose trial was ended so, takes it up again. |

Three things lengthen a trial. If a doubt has come up, the trial waits for up to a minute more. A restore during a rollback starts the minute again.
And a new leader goes on where the last one stopped, but for at least 5 s.

If nothing is known of the earlier release, only crashes and failed checks bring a verdict. Errors keep the release on trial until they end, or you deploy again.

## Overloads, and cells that cannot be served

A busy host is no verdict. During a flood of over a quarter more requests, a costly release stays on trial until the flood or the overload ends. A release that lowers `limits.memory` or `limits.cores` is blamed for any overload that the old release did not have.

If a release's calls take at least three times the processor time of the old one's, the rollout gives an overload time to show. It waits for 2 s
each time that the release's share of cells has doubled, and again after the last step.

If all of a route's calls on a canary are such excused failures, the release is unproven. It goes on slowly until other cells have tried the route.

Such cells go straight to the next release, with no rehearsal, watch or stage. A release cannot serve its cells if:

- its nodes no longer start, and none of its running nodes can take the cells; or
- four nodes in a row have died young while they held the cells. Unless the release has a verdict, every host that has room is tried first.

A host's fault does not count as a release's. After three failed starts, a repair tries other hosts, first those that have cells of the fleet. The release no longer starts
once no host is left to try. It is also enough that it has failed on three hosts, if those include three, or all, of the available hosts that have cells of the fleet.
But all hosts may share a fault. So before any cell moves, a node of the next release must start, and the old release must then fail once more on that node's host.

## The rehearsal

The whole fleet has a budget of about 1,200 trials a second, and one node makes at most 400. Routes take turns, and cells that have not been tried go first.
Each node also tries its first request for each route and status. So a rare route is tried if anyone calls it in those 5 s.

In a fleet of over eight nodes on over four hosts, up to three quarters of that time, and at most 4 s, are from before the rehearsal. Each node keeps those reads in memory, within a 32nd of `limits.memory` and 32 MiB.
The same trials then take less time, and fill a host that was under 60% busy up to 80%. They are no quicker on a busy host, with `rehearseWrites`, or while a new node's memory grows fast. A fault that takes seconds to appear may then first show at the canary.

| a node's host | the node |
| --- | --- |
| is over half idle, and so is its successor's host | goes beyond the budget. It tries every request that is new in its cell, URI or state, if the cell has at most 512 KiB. That finds a fault in one cell of a thousand, on one route of many. |
| is under 15% idle, or has a node whose requests are queuing | goes more slowly, and stops once a quarter of its share has gone to new cells. A node with few cells makes up that quarter with other URIs and newer states of those cells. |

Sampling ends on time, but a node that has tried too few cells gets half a second more. The rollout also waits for trials that have
begun, and for a failure to be confirmed. If no gateway was heard from and so no request was tried, sampling begins again once a gateway is heard.

A cell whose schema differs, or which is nearly full, has a trial of its own. `deploy --dry-run` says how many cells needed no trial.
Any other statement, such as an `UPDATE`, is tried in every cell. That takes about twenty times as long.

`App.Check` runs after the migrations, in every cell that is whole on its node's disk. If a fleet has more data than disk, each node checks a random sample of its
other cells: eight, and more while they fit in a 400th of `limits.disk`. `sluice status` and `deploy --dry-run` say how many cells were left out. If a migration touches rows, no cell is left out.

A cell may be written after its trial. It is then tried again: every 2 s while it waits, and for up to 200 ms just before it moves. Requests are not
held for those trials. If a cell moves with a last write that was not tried, its new node tries the migrations and `App.Check` on that state at once.

## The comparison

A report accepts the routes, paths and kinds in its table, and for a status or a type only the same new one. It accepts nothing that is `unfinished`. It works for any program of its fleet, such as the branch once it is merged.
The fleet keeps the last 200 reports of dry runs, up to 1 MiB, and as many of previews.

Each sample runs under the old release, the new one, and the old one again. What differs between the two old runs is noise, and is ignored. If the old release answers with the ids `a7` and then `c2`, the new one's `f9` is no difference.
Only single values are ignored: one that both old runs have and the new one always lacks is a difference, whatever varies beside it.
A sample that looks different is repeated until chance is ruled out. It is then confirmed in fresh processes, since an app may remember something stale, or fix a value as it starts, such as a hash's seed.
A value that nearly all processes fix alike can still show as a difference, rarely.

A change of wording in text or HTML is listed under `Not compared`, and holds nothing. The old words must have left the program, and those in their place must be new to it. Numbers, users' words and a blank page still count.

| path | compares | is no difference |
| --- | --- | --- |
| `status` | how the event ended, with each new status. The rest is still compared, unless the event now fails, or is refused and does nothing. `lets in` means that a request was refused, and now succeeds. `App.Admit` has routes of its own. | the words of a 4xx |
| `body` | JSON and CSV by structure: a missing key, or another type, value, length or order. Other text and HTML by their visible words, numbers and signs. | added keys, columns, words and punctuation; spelling of JSON; markup |
| `header` | that each is still there, and the values of `Content-Type`, `Location`, `Cache-Control`, `Content-Disposition`, CORS and cookies' attributes | added headers |
| `rows` | the rows that an event or a migration wrote and removed, and tables and columns that are gone | new tables and columns; the order of rows |
| `timers`, `mail`, `feed`, `sockets`, `tasks`, `runs`, `cell` | what an event set, sent, started or deleted, and how its tasks ended | a new kind of timer; the order of letters to different cells; what a savepoint undid |
| `call`, `tasks.call` | the JSON or form that both releases tried to send to the same address, through Go's `http.DefaultTransport`, a clone of it, or TypeScript's `fetch` | added keys; GETs |
| `cell` | whether other routes take a path away from its cell. This needs no sample. | routes for new paths |
| `network` | whether only the new release called out. The rest is compared if it ends as before. | |
| `detached` | whether only the new release detaches the request. Once that is accepted, the route is no longer compared. | |
| `sqlite` | SQLite's steps and statements, if they grew over fourfold, and a write of over 48 MiB that only the new release makes | |
| `goroutines` | those that still run 2 s after their event, if a dozen events left some | |
| `memory` | in Go, 64 KiB or more that one event keeps, each of a dozen times that it is run | a cache, which keeps it once |
| any of those, as a `race` | what differs only while another cell's event runs in the same process, as when a handler keeps its user in a global variable | |
| `then …`, `after the migrations` | the way back: the old release must read what the new one wrote, and take its timers and mail. `stale` means that a read answers after a write as it did before, as from a cache. | |

A write of megabytes, or of thousands of rows, is compared by sums of the types, lengths and values at each path. If noise hides a part of it, as in a list whose length varies or among over 130,000 values, its route is listed under `Not compared`.
The way back is not tried after a migration that writes over 48 MiB in one cell.

Each node keeps a few recent events of each route, status and rough shape in memory, within a 32nd of `limits.memory` and 32 MiB. An app with over 1,024 routes in use waits for `(other routes)`.
Migrations are also tried on up to 40 cells of each node, of all sizes, and on one for each doubling above 4 MiB. Waiting timers are fired early on the copies, so a nightly job is tried too.

The fleet also **stores** three samples of each shape, so a route that was last called ten deploys ago is still compared, even after a restart. It keeps up to 1,024, with 256 MiB of cells, and replaces one of each shape every six hours.
A stored sample has the request with its credentials, the cell as it was, and other cells' answers. It is encrypted, and is in no backup or preview. A purge of any cell in it removes it.

A sample outlasts the rows in it by that long, even if `history` is shorter. With `0s`, one request of each route follows its cell when that moves, and runs on the cell as it is by then.

The comparison takes the rehearsal's time, which is 5 s by default. Routes share that time equally. A fleet with over four idle hosts does the same work on up to sixteen, and so ends sooner. If several old releases have cells, as at a canary, each node's samples are compared with its own release.

Samples run in sealed processes: three on each of a few hosts, at low priority for a first try. A host gives later tries at most half of its cores, or one. They have their release's settings and secrets. They may use the network as they
start, and while `App.Admit` sees a few reads, so that it can fetch keys. After that they can reach no network, process or real file. So a write charges no card twice.
If the old release's nodes failed while they warmed up, sealed processes get twice that time to begin to work.

What the comparison did not see never passes. It is finished once all of these hold:

- A sample of each route has been tried, and not only a refusal. A trial does not count if its cell could not be read, if the old release ran out of time, or if both releases fail where the real event did not.
- Each shape of request that a node has, or that is stored, has had a trial that counts. A shape is a route, a status, the names of its parameters and rough sizes.
- Each route that wrote has a sample on which the old release still does so. Otherwise it is **untested**, as when a `DELETE` now gets 404. Accepting that lasts until the route is next called.
  Such a sample is first run again with SQLite's clock and TypeScript's `Date` set back, and then with a later request's credentials, so an expired token seldom matters. Check tokens in `App.Admit`, and it never does.
- Each release that got cells meanwhile has been compared too.
- Each route that has differed, under an earlier leader or in a release that was held, has been tried again, on the samples that differed. A refusal does not stand for a request that was served. A migration meets its cell as that is by then.
- Each sample that looked different has had its repeats.
- Nodes with over 90% of each old release's cells have had their full time, and the other nodes have named their routes.
- If the fleet has ever served a request, some sample of one is left.

Otherwise Sluice keeps what it has found, and waits up to two minutes for the fleet to be well. It then tries again, with up to 25 s more.
By default, two tries take at most 95 s, plus any warm-up. If the second ends early, there are up to two more. Tries that faults disturb go on for at least a minute, and those that each run more of what is left for up to ten. A new leader goes on from the last try, unless something has looked different.

A purge restarts the sealed processes, and the comparison goes on from where it was. A host runs at most 12 of them, each with at most one fresh one beside it, and only one fleet's while it is short of cores, so fleets that deploy together take turns. Each waits up to ten minutes for its turn.

## Rollbacks

Nodes that already run the target keep their cells. The other cells move a tenth of the fleet at a time, or as many as users do not notice. From a release that is judged bad, they begin at a quarter.

After an earlier rollback, no running node may have those migrations. Sluice then starts a node of the release that brought them, unless the target has served on them since.
If that node cannot start, the trial is unfinished, unless some cells are on a release that is bad or cannot run.

A part is unfinished if it has no result after 5 s, plus `readyTimeout` for each node that it starts.
If the trial of `--rollback-on-failure` fails or does not finish, the bad release stays, and its verdict says why.

- It cannot know statements that the target never ran. So the command names the tables and columns that the target had and that are gone.
- It misses writes that fail only for their values, such as on a new `UNIQUE` index. The verdict on the rollback shows such failures, and so does the fleet's health after that.
- Sluice keeps up to 500 statements of each release, without their values. It assumes that the target uses every column in three cases: it could not keep all the statements,
  it saw the target write nothing at all, or it saw the target use a table but never insert into it.
- A part that cannot be tried, because the newer release's nodes are down or silent, does not hold the rollback. The command says so, or `sluice events` for an automatic rollback.
- Previews are not tried.

## A node under load

- A cell's reads can always compute on two cores. Beyond that, they get half of the node's until one has ended, and then three quarters while other cells have requests.
- A read waits for the cell's other requests in three cases: the cell must first be made or migrated, the request has an `Idempotency-Key`, or its first attempt was lost with a node.

| work | how much runs at once |
| --- | --- |
| handlers | one for each 2 MiB of `memory` |
| reading bodies of over 64 KiB | what fits in about an eighth of `memory`. Other uploads wait at their gateway, and get 503 after 10 s. |
| handlers whose bodies have from 1 to 24 MiB | what fits in a thirty-second of `memory` |
| transactions that move over 24 MiB, or read a value of 12 MiB | two, by default |
| transactions in which SQLite holds 4 MiB | 16, by default |
| transactions in which SQLite holds 2 MiB | 64, by default |

While a cell's reads hold several of the places in the last three rows, other cells get up to a quarter more.
A single request that is too large for these shares is still served, and takes several times its size in memory.

A cell's size includes the answers that it may have to repeat. An answer is kept for eleven minutes if its request had an `Idempotency-Key`, and
otherwise for 45 s after a write, or 135 s while the store is slow. A large upload's key lasts longer. Long answers give way to your data.

## Keys and gateways

| header | has |
| --- | --- |
| `Sluice-Request` | the request's id, by which its log lines are found. Every answer has one, unless the request is not valid HTTP or its header is too long. |
| `Sluice-Release`, `Sluice-Node` | the release and the node that ran the request |
| `Sluice-Tried` | if `App.Admit` has rejected a request with a key: `true` if an earlier try was admitted, and may have taken effect. A redirect then has no `Location`, if that try had the same method and URL. `false; within=N` says only that none was in the last N milliseconds. Unless the key is random, only tries with the same headers count, so that nobody learns of a key by guessing it. |
| `Sluice-Error` | the reason for an answer that comes from Sluice itself |

A client that follows a redirect may keep the key. A redirect that wrote nothing does not use it up, and a GET or HEAD ignores a random key.
With any other key, a GET or HEAD that follows a write's redirect may read. It may write too, unless a GET or HEAD with that key has written already: then it gets 409.

A request that wrote nothing may run again instead. That holds for a read, a 401, a 403, and a 4xx from a cell that does not exist.
It also holds for a success of over 16 KiB that would take the cell past an eighth of `limits.cell`.

| kind | examples |
| --- | --- |
| tracing | `Traceparent`, `Tracestate`, `Baggage`, `B3`, `X-B3-…`, `X-Datadog-…`, `Sentry-Trace`, `…-Trace-Id`, `…-Span-Id` |
| request ids | `…-Request-Id`, `…-Correlation-Id`, `Cf-Ray`, `X-Amz-Cf-Id`, `X-Azure-Ref` |
| forwarding | `Forwarded`, `Via`, `X-Forwarded-For`, `-Port` and `-Proto`, `X-Real-Ip`, `…-Client-Ip`, `Cf-Connecting-Ip` |
| times | `Date`, `X-Amz-Date`, `X-Request-Start`, and names with the word `Timestamp`, `Timeout` or `Deadline` |
| retries | `Amz-Sdk-Request`, `X-Goog-Api-Client`, and names with the word `Retry` or `Attempt` |
| the client | `User-Agent`, `Referer`, `Sec-Fetch-…`, `Sec-Ch-…`, `Accept-Encoding`, `Cache-Control`, `Content-Length`, `Priority` |

While its cell is moving or has no node, a request is retried for up to 20 s. Its last attempt must begin within 30 s.

A request that has had no effect yet is held for longer, up to 2 minutes, in two cases. Each attempt then gets a new 30 s.

- Its cell is being migrated or restored, or waits for the store, as when the cell saves a write of megabytes.
- The store is slow, and the cell has no node. The limit is then the time of 24 calls to the store: 48 s, if each takes 2 s.

A request that was lost with its node is retried for as long, if the store was already slow when it came.

A gateway keeps the answers that it is sending in a quarter of its `--memory-mib`: 512 MiB by default. An answer waits for room there, and gets 504 if none comes.
An answer is long if it has over 1/128 of that room, or 4 MiB by default. Once a fleet holds an eighth of the room, its long answers must leave the last eighth to the others.
So it takes several fleets' long answers to fill the room.

| a write that changes | waits | gets 503 |
| --- | --- | --- |
| 64 KiB to 2 MiB | before it commits, while its node is half a second and 4 MiB behind with saving, or has an eighth of `limits.memory` in commits that are not yet packed | if the wait outlasts `limits.handler`, or if waiting and unpacked writes together exceed a quarter of `limits.memory` |
| over 2 MiB | for an upload of its own, which `limits.handler` does not bound. Only its own cell's requests wait with it. | if such writes on its node, apart from the largest, exceed an eighth of `limits.memory` |

Once a keyed upload has taken 20 s, its gateway looks the key up, and keeps what it finds until the upload ends. If the cell cannot be asked, the upload gets 503.
If the key ends meanwhile, a first answer of over 32 KiB is replayed as its status with `Sluice-Error`. A redirect that is too old to follow safely gives 409 if its write is known to have run, and otherwise 504.

Such a cell keeps its newest 2 MiB of answers, or a sixteenth of `limits.cell` if that is less. A repeat whose answer is gone gets 409, or the first status if that was 400 or more.
A purge erases every answer, except that of the request which asked for the purge, so the other repeats are answered in that way.

Once a cell is full up to that reserve, and has a record for each 2 KiB of the reserve, a keyed request that
fails, or only redirects, gets 503 in place of its answer. So however many requests fail, the app's data can grow by the reserve in every eleven minutes.
A larger write that only those records keep out gets 503, and fits once they have expired.

## Migrations

A `TEMP` table, view or trigger lasts until the cell has run the migrations that it lacked. So a new cell has it for longer than one that ran each release's migrations as they came.
A migration is therefore refused if it can find such an object of an earlier release. The error gives the `DROP` statements to begin it with.
If Sluice 0.4.0 or `--force` has let it in, the next new program is refused, and you may add those statements although cells have run it. Cells that already differ stay so.

**The job gives way to requests.** Each node migrates one cell at a time, for at most a quarter of its time, or a twentieth if the node or its
host is busy. The job begins slowly, and speeds up while saving stays quick. It slows down for as long as most saves take twice their usual time. The fleet writes at most
a quarter of `rollout.bytesPerSecond`. A request for a cell that is being migrated waits for the migration.

| the folder has | what to do |
| --- | --- |
| A file that the tool's list lacks, or a listed file that is missing | Take the file out, or mend the list. |
| Versions whose order as text is not their order as numbers, such as `20260303` and `20260302091500` | Give them the same width. This is not asked of goose, golang-migrate, sql-migrate or Flyway, nor of plain files that count from `9` to `10`, unless they are dbmate's. |
| Migrations in two folders, unless they are Flyway's, or names of two styles, such as `1_a.up.sql` and `2_b.sql` | Move or rename the odd one. |
| SQL without a version, two files with one version, or a numbered program or template | Rename it, or take it out. |
| A link to a folder | Put the folder itself there. |
| Something that `go:embed` leaves out: a link, or without `all:` a name that begins with `_`, such as Drizzle's journal | Add `all:`, or put the file itself there. An executable that you built yourself has no trace of such a file, so there Sluice notices only a missing journal. |

| a migration has | what happens |
| --- | --- |
| `-- +goose Down`, `-- +migrate Down`, `-- migrate:down`, `-- !Downs`, `-- //@UNDO`, tern's dividing line or Atlas's `-- down.sql --` | The part after it is skipped. |
| A heading such as `-- Down` or `-- Rollback: drop it` with SQL after it, or a marker that follows SQL on its line | The release is refused. Write `-- migrate:down` there to skip that SQL, or delete the comment to run it. |
| A comment between statements that speaks of undoing, with a `DROP`, `DELETE`, `UPDATE` or `RENAME` after it | The same. |
| goose's `ENVSUB ON`, Atlas's checks or checkpoints, or Liquibase's conditions | The release is refused, since Sluice does not follow them. |
| A placeholder such as Flyway's `${name}` | It is not replaced. |
| Text that is neither UTF-8 nor UTF-16 with a byte order mark | The release is refused, and the error names the cause. |

Slow migrations take turns. Once a migration of rows has taken 20 ms in a cell of 256 KiB or more, the node migrates its other such cells in the time that
requests leave. Requests for those cells wait for up to 2 minutes. Requests for other cells do not wait.

## Timers, mail and tasks

A timer also waits if its question has no answer, its cell is suspended, or the storage quota refuses its writes. Those waits grow to 30 s, and the cell's other timers go on meanwhile.

- In its cell, a request waits behind at most one timer, letter or task's transaction. If tasks' progress and results have had to wait for a second, the request can wait for up to a second of those.
- While requests wait for a node's processor, timers, mail and tasks get about an eighth of the node's time. That time includes their waits for other services, so slow callbacks make each other late.
- Once a task's cell has moved, the task's transactions queue as requests do, because its node is about to stop. A burst of those can have requests refused.

A busy cell gives results and timers one turn for each round of its queue of requests. That delays a result, but does not lose it.
The task's node goes on offering the result until the cell has taken nothing from that node for 30 s plus `limits.handler`.

If a task's node is alive, but cut off from the cell's node, the cell waits for as long as the store or the controller hears from the task's node.
If the controller gives up a node that still has cells, the node ends, and its tasks with it.

If a restore undoes a letter's arrival but not its sending, `OnMail` gets the letter again, before any newer one. The letter
comes from its sender's history. To be sure of reaching the history, delivered letters stay in the sender for a minute. Once they come to 64 KiB, they stay for up to two seconds.
With `history: 0s`, they do not stay.

A cell also keeps about 60 bytes for each cell that it has sent mail to or had mail from. It keeps as much again for each move or restore of the sender,
for `history` and a day or two more. Those records hold digests of names.

## Questions and the feed

| if the other cell | then |
| --- | --- |
| does not exist | `Ask` returns `sluice.ErrNoCell`, and makes no cell. |
| is the asker | it answers without the writes of the asking transaction. |
| lacks a migration | it is migrated first. In an app with `OnAsk`, a cell's migrations are always a commit of their own. |
| is on another release | that release answers. Without `OnAsk`, the error is `sluice.ErrNoOnAsk`. So **deploy an answer one release before its question.** |
| fails in `OnAsk` | `Ask` returns an error with that text, or with that of what TypeScript's `onAsk` threw. A panic's text is only in the log. It counts against the release, so put a "no" in the answer. |
| moves, or its node dies | `Ask` waits for its next node: for 20 s, or nine tenths of the handler's remaining time if that is less. |
| has no node by then, or is overloaded | the handler is undone, whatever it does next. Its client gets 503, and a timer or a letter comes again. A task gets an error. |

To go on without an answer, give `Ask` a context with an earlier deadline. A question that is refused is then put again until that deadline.
A cell that every request asks is a bottleneck, since one node runs all its answers.
If askers fill their node, the latest are undone to make room for other work, and get 503. That begins once the asked cell stops answering, or the node has had to refuse a request. In Go, those with a deadline of up to 2 s are not.

In a rehearsal or a comparison, the real cell answers once, on the release that serves it, and each run of the trial gets that answer.
A comparison also tries `OnAsk` itself, as a route of that name.

Nodes then sign each POST as Standard Webhooks does. `Webhook-Signature` is `v1,` and the base64 of an HMAC-SHA256 over
`Webhook-Id`, `Webhook-Timestamp` and the body, joined by dots. The key is what follows `whsec_`, decoded, or else the secret as it is. In Go, `sluicefeed.Read` checks
that and returns the entries. Without the secret, POSTs are not signed. The header `Sluice-Fleet` has the fleet's name.

Entries wait in their cells, and no request waits for the consumer. Each node tries again at least every 2 s. An entry that the consumer always refuses holds up
only its own cell. If the consumer hangs on an entry, the other cells of that POST wait for its 30 s, and are then sent apart, or in growing groups if the consumer is slow.
Once the repeats of three cells have hung, each repeat waits for the one before it, until the consumer takes a POST within 2 s.
If a cell moves meanwhile, its next node finds the entries in the background, and at the latest after 5 minutes.

## Sockets

A stream has no pings, and its client's buffers can hide megabytes. So the gateway waits until a reader of 1 kB/s would have had everything, for an hour at most, and then 80 s more.
It does not wait for that if the client's machine has stopped answering.

When the app closes, the client gets the queued messages and then the code. The client's later messages are dropped.
If the gateway has read any of those, it changes the code 1000 to 1013. The gateway cannot know of a message that is still on the network, so an app that closes
while its client may be sending should use a code of its own, from 4000.

A stream cannot be compressed. A stream of events gets a comment every 20 s, which keeps proxies from closing it. If the request's `Accept` names `text/event-stream`, a whole stream ends in the comment `:end`, and its answer has the header `Sluice-Marked-End`.
An HTTP/2 connection that takes nothing is closed after five minutes.

The request's body arrives whole, within `limits.body`. The answer has no limit on its size or time, no trailers, and no comments to keep proxies from closing it. A WebSocket's handshake is never detached.
A node's detached requests share an eighth of `limits.memory`, and each counts as its body and 64 KiB: 4,096 by default, and half of that for one cell. Further ones get 503. Each takes a second open file at its gateway, which must be of 0.6.0.

## Previews

A preview is deleted at the end of its TTL, or with its parent. Creating it again deploys the new program without a watch, keeps
the data, restarts the TTL, and picks up changes to the parent's fleet file. An idle preview sleeps, with no process, until its
next request or timer. Once a preview is gone, a `preview create` with a `--key` that it has had is refused.

It must have another registrable domain than every fleet: beside `cells.example.com`, use `previews.example.net` and not `previews.example.com`. Keep your other sites off it too.
`sluice apply` refuses a fleet's domain that breaks this rule. If a fleet has one already, no preview is made or served. A preview's scripts can still set cookies for other previews.

Each cell's node migrates a copy, and runs the script on that, with its triggers. The copy keeps no deleted row, timer or mail, and its FTS5 indexes are rebuilt, or emptied if they have no content.
`--seed` waits until a new preview has the cells, so repeat the command if it is interrupted. A later push keeps the preview's data.
A seed stays until you make it again or `--delete` it. Purging a cell takes it out of every seed, but not out of previews that have begun with it.

Cells cannot apply a migration twice, so a program whose migrations disagree with those that the preview has applied is
refused, and the preview goes on with its last program. Either append the change as a new migration, or add `--reset` to `preview create`.
With `--reset`, the command waits, and the controller empties the preview if the migrations disagree. That loses the preview's cells, logs and events, and keeps
its settings and secrets. The reset finishes even if the command is interrupted, and a late retry of an earlier job with `--key` changes nothing.
In a job whose previews hold nothing of value, always pass `--reset`.

| past | what happens |
| --- | --- |
| `max`, `maxTTL` | `preview create` is refused. |
| `maxAwake` | A preview waits for another to sleep, so its timers can be late. |
| `storage` | Writes that grow a cell get 503. Migrations still run, and the records of reads and deletions may take an eighth more. |
| a quarter of `storage` | History keeps only what fits. |
| `programs` | A preview token's upload is refused. |

## TypeScript

- `request` and the answer are the standard `Request` and `Response`. The URL's path is what follows the cell's name, which is `cell.name`.
- A redirect stays in the cell: Sluice puts the cell's name into a `Location` that is a path, or a full URL on one of the fleet's domains that lacks the name. It also does so for the request's own page on another port, or with or without `www`. To reach another cell,
  redirect to `/../OTHER/path` or `//HOST/OTHER/path`. A relative path that climbs above the app's root with `..` leaves the cell too. If the app's own path begins with the cell's name, a full URL of another page that begins with it too is ambiguous, and gives 500: redirect to a path.
  A link in a body is sent as it is, so give it `cell.name`.
- Bytes without a `Content-Type` get a guessed one, but never that of HTML or XML. An answer from `fetch` whose body has been decompressed has no `Content-Encoding` or `Content-Length`, so it can be passed on.
- The transaction lasts until the handler has returned and its answer's body has ended. No other writer enters the cell meanwhile, even during an `await`.
- If the handler throws, or answers 5xx, all that it did through `cell` is undone. Nothing leaves before it is saved.
- A handler can run more than once. Put a call that must not be repeated, such as a payment, in a task.
- `cell.rehearsing` is true in a rehearsal. `cell.abortSignal` aborts when the handler's time is up or its cell moves, so give it to `fetch`.
- Call methods on the `cell` itself: one that is taken out, as by `{ ask }`, throws. So does each use of `cell` once the handler has returned.

Savepoints, which Drizzle's `db.transaction` also makes, can be nested. `f` may be asynchronous, and must then be awaited. It also counts as that if it throws, and work that it began writes afterwards. **If an asynchronous one fails, the whole handler is undone.** A request may still answer 4xx, if it has
written, sent and set nothing outside `f`, and has not called `cell.go`. Otherwise the handler fails, whatever it catches. To catch a failure and go on, make `f` synchronous: with Drizzle, end each query with `.run()`, `.get()` or `.all()`.

`send` takes the arguments of `fetch`, and gives each write an `Idempotency-Key`. It tries again after a broken connection, and after a 408, 502, 503 or 504 of Sluice's or a 5xx of a proxy's.
It obeys `Retry-After`, and stops after a minute, or the option `patience` in milliseconds. A try still gets 5 s, the time for its upload, and as long as its answer keeps coming.
A write's repeat is given up if its answer has not begun eight minutes after the first try.

Over plain HTTP, Chromium takes a header that was cut short for a whole one. So there `send` takes an empty answer with no `Content-Length` for a broken connection. A gateway never sends it one.
Plain `fetch`, forms and links have no such guard, and can follow a cut redirect to another cell, so use HTTPS.

A node runs your code in **guests**, which are processes of Node.js. It keeps two for handlers, one for tasks and detached requests if the app has any, and more under load, up to its cores.
A new node begins with about as many as its fleet's other nodes on the host have.
Their processor time and memory count as the node's. `onShutdown` runs in each when the node retires.

| a handler | what becomes of it | other cells |
| --- | --- | --- |
| throws, also in a callback, leaves a promise rejected, or calls `process.exit` | It is undone, and its client gets 500. | go on |
| never settles | It gets 500 at `limits.handler`. | go on |
| loops, or blocks the thread | It gets 500 at `limits.handler`, and its guest is ended. If loops have taken every guest that the node may have, that happens after 2 s. | New requests go to another guest. Handlers that were in an `await` in the same guest are undone after about 100 ms, and run again in another. One that had run for longer first waits that long again. |
| kills its process, or fills its memory | It is tried once more, and then gets 500. | Their handlers run again in another guest. |
| leaks | Its guest is replaced once it holds three eighths of `limits.memory`, or all guests together pass the limit. A new release is judged bad if a node has to do that twice. | go on |
| has a statement wait for the store | If others are waiting for its guest, it is undone, and runs again once the data has come. | go on |

Tasks share a guest, and cannot run again. If one keeps the thread for half of `limits.handler` while others wait, its code is stopped, without its `finally` blocks, and `onResult`
gets an error. The tasks beside it then have `limits.grace` to finish. New tasks go to another guest meanwhile, and a `transact` that is kept waiting gives its cell back after half a second, and runs later. So let a long computation `await setImmediate()` now and then.

An error that nothing catches fails the event that made its timer, promise or connection. A handler first runs once more. Nobody can tell whose callback a timer has run, so a library that gathers several cells' callbacks must catch their errors,
or it fails a task of the wrong cell. For the same reason the error's text is logged with `anyCell=true`, so that every purge erases it, and the event is told only where it was thrown.
Once a second event has written to a socket or a worker thread, that one's callbacks belong to no event: they have no `AsyncLocalStorage`, and their log lines name no cell.
If one of them throws, only the handlers and tasks fail that can then never end.

## TypeScript, further

**`cell` works only until its handler returns.** A later use, as from a library's `setTimeout`, throws. Even if that is caught, the log says "work was lost" with the stack, and the status counts an error, at most once a second for each handler.
Await such work, or do it in a task or in `onTimer`. Any failure after a handler's end counts against a new release under the route `background`, and so does a guest that dies or is replaced.
A node's metrics include `guest_processes`, `guest_cpu_seconds_total`, `guest_exits_total`, `guest_reruns_total` and `guest_faults_total`.

- A task that loops delays the tasks beside it, by up to half of `limits.handler`. They are lost if it kills its process, fills its memory, or blocks in a system call.
- A request takes two and a half to three times the processor time that it does in Go. New guests run slowly at first, so in a rollout a busy node's requests can wait half a second.
- In a preview, `fetch`, `node:http`, `node:net` and `node:tls` reach what `previews.outbound` lists, with up to 256 connections for each guest, but not from a worker thread. `node:dns` does not work there. Its guests end, and are started anew, when their supervisor restarts.
- Outside previews and comparisons, a guest is not confined, just as a Go app is not. It is not given the store's keys, but runs as the same user as its node.
- A statement's arguments may have `limits.body` plus 64 MiB. A handler may have 256 cursors with unread pages.
- A request, and an answer with a text, are light stand-ins until you need more of them. They behave as Node.js's own, except that `Request.prototype.text.call(request)` and the like throw, and so does a `Proxy` of one.
- A request has no trailers, and a GET no body. `TRACE` gets 400. An app cannot add metrics to its node's.

A handler that changes the rows must change the value too, or call `cell.forget(key)`. The rules are those of Go. So after a failed `transactionSync` or a `ROLLBACK TO`, a handler that had got a memo may only answer,
until it calls `cell.forgetAll()`. A cell's values are also dropped when another process needs one for a write. Read-only requests share values of their own in each process, and must not change them.
`load` must be synchronous. Memos take up to an eighth of `limits.memory`. Each counts as four times the bytes that `load` has read, unless a third argument, `(value) => bytes`, weighs it.

## Groups, checks and notifications

- A release is completed without its held groups. It is still compared with their release, so a difference that you have accepted may have to be accepted again.
- A hold ends at `--until`, at `unhold`, or with a rollback from the group's release. The group then gets the newest release. If no rollout is under way,
  Sluice releases the newest program again, with a rehearsal, the group as its canary, and no stages. If that gets a verdict, deploy a fix, or hold the group again and `rollout resume --force`.
  A rollback then takes the whole fleet to its earlier program. It takes no cell forward, so the group catches up afterwards.
- `fleet restore` and `fleet migrate` wait for a group that is behind, and say so. A hold does not run out while a restore waits.
- If a held release no longer starts, its cells are down until you end the hold.

A group that has a stage or a hold gets one node of its own, besides `nodes.max`. That takes some seconds, once. A cell that is made later may
land beside a named one by chance, and goes with the group until the group is on the newest release again. `group list` counts such **followers**.
A purge takes a cell out of its group, so take it out of your file too. For a cell that leaves a held group, the hold ends.

A deploy with `--queue` waits for the rollout under way, and `sluice status` shows it. If several wait, only the newest goes. It takes its number, settings and secrets
when it starts, so its `--env-file` and `--secrets-file` may change nothing. A verdict, a rollback or a deploy without `--queue` drops it, and `--wait` then exits 1. A freeze holds it, and the end of a hold too.

- A URL passes with a 2xx, and fails with another status, such as 500. No redirect is followed. A query passes if every series is within `min` and `max`.
- A check is asked every `interval`, and again when the watch ends. That is 1 s by default, or 10 s for a query.
- One failure holds the rollout. `failures` of them, by default 3, are a verdict, such as `errors is 0.4, above its max of 0.1`. As many passes in a row clear the count.
- A monitor that does not answer in 10 s holds the rollout and stops the watch, but gives no verdict. So does a 408, 429, 502, 503 or 504, and a query that fails, or gives no series or only `NaN`.
  If no data means that all is well, end the query with `or vector(0)`.
- A new leader goes on with the counts and the watch. It repeats at most 10 s of the watch.

`{release}` is the release that is rolling out. `{previous}` is the last one that reached every cell, or 0. Answers carry that number in `Sluice-Release`, and nodes' metrics in the label `release`.
Any other lone word in braces is refused as a mistake. To send one in a URL, write `%7B` and `%7D`.

- A `hold` is a pause, a hold on a group, or a wait for a person to accept or promote. So are 10 s in which a check or unknown health holds the rollout, once at each stop.
- Each receiver gets its messages in order and at least once, also across leaders. A repeat has the same `id`. With the secret `FEED_SECRET`, messages are signed as the feed is.
- A message is sent again until it gets a 2xx, and nothing else waits for that. `sluice events` says when a receiver fails. Past 1,000 messages, its oldest are dropped.
- Messages name no cells. A viewer sees only a receiver's host. Previews and `sluice dev` send nothing.
