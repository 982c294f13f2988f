# A shorter manual

## The problem

The manual had grown to about 73,000 words, and the operators' and reference pages were 44,000 of them. Each fix had added its sentence, so a person on call read a rule's every threshold before learning what to do.

## The choice

| option | outcome |
| --- | --- |
| Pack the same facts into fewer words. | Not tried. The review of 0.5.0 had found the sentences too dense already. |
| Delete whole topics. | Not tried. It would lose limits that still hold. |
| **Keep what a user sees, decides or can lose, and move the rest.** | Chosen. Those pages now have about 27,600 words. |

What was moved:

- Earlier versions' figures went to [the journal](figures-of-0.4.0.md), and their upgrade steps to the changelog.
- The stored keys and the details of saving went to [the engine's README](../internal/engine/README.md).
- The promises' tests went to [the tests' README](../test/README.md).
- The finer rules are below, as the manual of a build of 0.6.0 gave them. No user sets them, and the code is their authority.

The guests' protocol and the list of JSON fields were not shortened, since programs are written against them.

## On call

The leader times every host several times a second, and gateways time every request. A host that is far worse than its peers in four of five seconds, or ten of thirty, is `Slow`.
Three of thirty are enough if other work takes its processors and its users wait. Answers that are sometimes late, but take under 150 ms, do not by themselves make a host `Slow`.
Nor do delays of its network or disk, while Sluice copies cells' files to or from it at 1 MiB a second or more.

A slow host's nodes hand their cells to new nodes elsewhere, in one step and on the same release.
The slow nodes' lag does not hold that step back, and a rollout goes on afterwards without the host. The host gets no new node and is no relay, unless no other host will do.

A node usually refuses requests once it is a second behind. On a host that is starved, or whose disk stalls, it may fall 5 s behind, so that its requests outlast the emptying.
That holds from the first second of trouble, but only if the host could be emptied.

Once the host is well, it stays `Slow` for 30 s more, and is then filled again. That wait doubles with each relapse, up to an hour. After an emptying it is 10 minutes, and four times longer each time, up to 12 hours.
It stands still while the host is silent. A new leader forgets all verdicts, and judges afresh.

If most hosts answer the leader late, the leader itself may be slow. So it gives up no node that still saves. If the hosts answer a standby promptly, the leader steps down, at most once in ten minutes. It stays if its own work takes its cores, or if both machines are busy.

Only some keys may be slow, as when one process of the store is starved. So before it blames a node that cannot save, the leader reads the keys that the node waits for. If that fails too, the node stays.
The same goes for a node that saves but cannot read a pack. If the leader can, the node's cells go to another host after about 40 s.
While most hosts have nodes that cannot save, only an eighth of the fleet, or three nodes, get a replacement at a time. Deploys and drains start no nodes while any holder cannot save.

When many nodes fail at once, the controller is more careful:

- While most nodes are in trouble, it gives up no node that still saves.
- It recovers half the fleet, or 24 nodes, at a time. If the nodes may still be serving, it recovers only an eighth, or 3.
- It restarts nodes that keep dying up to 10 s apart.

Letters that only a lost state had had come again from their senders' histories, once and in order. A cell that has nothing left may get those from before an earlier deletion too, but none from before a purge.

`fleet repair` and `fleet letters` read every cell of an app that has mail, and also list letters that a cell has forgotten through an earlier deletion or restore.

**A fleet's record of restores is lost or damaged.** The leader puts it back from its copy. If both are damaged, no restore begins or goes on. If a restore was under way, timers and mail go on waiting for it.
The fleet is `Degraded`, and the status names the object. `backup create` saves its backup, but exits 1. Put the object back.

## History

In `cell restore`, a busy cell's requests wait for up to a second longer, so that going back to the `undo` time in the command's JSON returns every write that the restore took.

With `--where`, only a cell that the restore would leave anyway, such as one that has already gone back, may lack its tables or columns.
So the query can use a column that release 2 added: a rollback leaves it in every cell that release 2 wrote to, unless the cell was deleted. With `--at`, other cells may lack the column.

- **`--cells-from`** takes only the cells that the file names, one on each line. It reads what `--list` prints, as text or
  JSON, in UTF-8 or in UTF-16 with a byte-order mark. It ignores blank lines, comments that begin with `#` and a space, and whatever follows a tab. Put a name in double
  quotes if it begins with `#` or `"`, or has spaces at either end, as `fleet query` does. If the file names a cell that does not exist, the command says so, changes nothing and exits 2.

If a release has repaired an earlier migration in place, that migration counts as the release's own, in the cells that ran the repair.

An idle cell may run a release's migration under a later release. The restore takes that cell too, and marks cells `keeps-migration`, once a rollback or a repair has
withdrawn the migration. So withdraw it first: a migration that the newest release still has would only run again. If you have restored before that, run the command again.
If a later release has carried the migration, a fleet restore waits until the one that withdraws it, or may, has reached every cell.

To finish a restore that was cancelled or has failed, run its command with `--resume ID`. It keeps the cells that its `--where` found at first. With `--at`, the very same command may go on without that, since it
takes no cell for a write that came after its first run began.

No history expires while a restore takes cells back and settles their mail. If a restored cell's past cannot be read all the same, the restore fails, and says that its mail is not settled.

The restore reads at half of `rollout.bytesPerSecond`, after a first burst on each node. While a node or its host is busy, the restore works there only half of the time.

An `UPDATE` to the same values can still move bytes, as it does in a full-text index. So before the plan takes a cell, it reads it as it was before and after the release's writes.
If the schema, rows, indexed words, timers and letters are the same, the cell is left.

A timer that is gone within 3 s of its time, or later, counts as having run. If an app of 0.5.0 wrote in the commit that migrated a cell, or the write made the cell, the rows that the migration added count as that write's.

After a partial restore, a later restore takes each cell that has had a letter whose sending is undone, by this part or by an earlier one.
The same goes for the cells of an undo that is run again. `--cells-from` and `--where` still limit both.

A saved plan holds only digests of names, so a purged cell drops out of a restore's lists.

If `bob` is purged and a new cell takes his name, a restore gives the new cell none of the old one's letters, whether they had arrived or were waiting. It lists them as `missing`.

If the state that a restore replaces is damaged, every cell that has had mail since is read, and the lost letters are delivered again. The list has one `unknown` entry with that cell at both ends, for the letters that it had sent and those of damaged or deleted senders.

Once later restores have pushed a `fleet restore` out of the 500 that are remembered, Sluice cannot recognise its repeat. So it refuses any command that may be a repeat, unless the command has `--again`.
A command may be a repeat if it goes back as far or further, or if it gives a distance, such as `10m`, that is no longer than the forgotten one's.

An app of 0.2.0 also kept no record of the letters that it sent. They are delivered again only if they wait in the restored sender, which is enough for
`--at`. Those that become extra are not listed.

## Scaling

The fleet grows once it has been too small for 4 s. It gets enough nodes for 1.1 times its load, and keeps room to lose a node or a zone. It shrinks, by at
most half, once fewer nodes have been enough for `shrinkAfter`. Refused requests count as load for that. It does not shrink during a rollout, except at a stage that lasts over an hour, and its size stands while a
node's report is missing.

A spike is met sooner. If the average node uses 85% of its cores, the fleet grows after 2 s. It grows for the load that it is heading for, to at most
four times its size. The new nodes get their cells in one step, as relief.

It grows for processor time or queues only as far as hosts have idle cores, and a host that is 85% busy has none. Nor does it grow for warm-up: a node that is busy from its start
counts only for what its requests usually cost, for up to 30 s.

Hot ranges are placed by their cost. A new node takes some from the nodes that have several, and a node that is removed gives each to the peer with the least such load.

A shrink waits for the tasks that are running when it falls due. If a task has outlasted `limits.grace` while the
fleet was too large, the shrink waits until no task runs. Lowering `nodes.max` does not wait, and nor do rollouts, drains and balancing, so set
`limits.grace` above your longest task.

Relief needs room. It fills no node beyond `autoscale.cpu`, or beyond the fleet's average if that is higher, and never beyond 75%. A single cell cannot be split, so it may fill a node to 75%.
Two cells that each need more than that are parted only when the fleet grows. Relief gives nothing to a host that is drained or slow, and
waits for 10 s after a failover. While a rollout goes on by itself, or replaces hosts, only growth relieves nodes. One that waits for you, as in a pause, allows relief among the nodes of each release. Either way cells stay on their release, and the rollout waits until they are restored.

If the packs come to fit, as after you raise `limits.disk`, the node fetches the rest while no rollout is open and no cells are to move.

The copies of a host that has been silent for a minute are made again elsewhere. Previews have none. Set `noWarmCopies: true` in the
fleet file to have a fleet's copies deleted.

## Time

The leader keeps one clock for the cluster. That clock stamps commits, and dates events, restores and the ends of previews. The leader reads three clocks: the cluster's, the store's and its own machine's. It goes by the one in the
middle. So one wrong clock changes nothing, and the cluster's clock jumps forward only when the other two agree. It never goes back. While one of those two is off, the cluster's clock
keeps to the other. If both have gone on alike and the leader's monotonic clock has not, the leader was paused, and the cluster's clock makes up that time.

The leader sends the time to the nodes, the supervisors and the standby, and each carries it on by its monotonic clock. A controller that has heard no leader takes it from a supervisor, or from its own clock and the store's
if they agree. Otherwise it does not lead. The rules
are pure functions. If a node's wall clock steps forward, or a gateway sees it lose time, its machine may have been paused, so it asks the store's clock before its next transaction. If that has moved on too, the node
waits up to 4 s for the leader's word. Leases and fences use only monotonic clocks. Timers go by their host's clock, which the app reads too, unless that is far ahead.

A jump of the cluster's clock may be a fault of both clocks. So the leader remembers the latest 16 jumps of over a minute, and they count towards no expiry of history, previews or the audit trail.
A time without a leader is such a jump.

## Pauses

- A node answers reads only for 1.5 s after sending its newest saved batch, or up to 3 s on a slow store. If the store's calls take over a second, that is
  a second more than two of them take, and 8 s at most. An idle node saves a batch every second. Its successor waits at least that long, unless its supervisor watched the process end and its port is closed.
- Each request says what its node's clock must read by now. A node that finds it has lost time answers nothing until it has saved a new batch.
- A gateway on the node's own machine would have lost the same time. So it first reads another machine's clock, with one ping for all the requests that wait.
  If that clock has gained 25 ms, or no machine answers within that time, the node saves a new batch before it runs the request.

## Security

- A refusal is saved before its caller hears of it. If the store takes over 0.5 s, it waits in the controller's directory, and is lost only with that. During an outage only refusals for a token or its role are kept. After 20 of one token's in quick succession, its next are added to one batch a minute, which counts them all and describes 16 kinds.
  Repeats are counted apart, so they hide no refusal of a new kind. Callers whose token is unknown share one such allowance.
- A command that is let through stores its cell's name, even if there is no such cell. Users' requests store none.
  The name expires with its last entry. A purge, or deleting the fleet, takes it out sooner. Its hash stays, so `--cell` still finds the entries, and who purged the cell. A later command on that name stores it again.

A mask cannot hide what an app encodes in another way, a shorter piece, or a secret that looks like ordinary text: one of under four bytes, or of under six that has only letters.
Any other of under six is masked only as a word of its own, and not when it is encoded. A route or a cell whose name shares a piece with a secret is masked too.

A preview's node that does not take the new keys within 5 s is replaced, so no preview holds the command up.

- Whoever owns a listed name can lead a preview to a public address of a gateway or of `--metrics-listen` that its host does not know of: that of a
  load balancer or of address translation to which none of its parent's names leads, or a machine's own until 5 s after it has joined. If those ports are not open to everybody, close them to the hosts too.
  If a host cannot look up one of the parent's own `domains` in 2 s, it goes by the last answer since the preview started or woke. With none, that domain closes no address.

## Operations

A supervisor obeys `SIGUSR1` or `SIGUSR2` even if it gets `SIGTERM` afterwards, or up to 200 ms before.

So that a dropped domain gets no new request, a gateway reads the fleet's record each second while a domain has traffic, through the leader if need be.
If it can reach neither the store nor the leader, those requests wait for up to 2 minutes, or 20 s with an `Idempotency-Key`. After 10 s of that, new ones get 503 within a second.

A role exits if a running role has its name. If the other role does not answer, the new one takes the name over. For a host, `sluice events` says so.
