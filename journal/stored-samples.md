# Stored samples

## The problem

The comparison ran on samples in nodes' memory. When cells moved, one request for each route went with them, without its cell's state. Three things followed.

- **Rare routes passed unseen, and those are the ones that delete.** An inherited `DELETE` met its cell without the row, both releases answered 404, and the route counted as tried.
  A release that deleted every note went live after one harmless deploy. Of five bad releases on routes last called some deploys ago, a tester (a model) saw 1, 1 and 2 stopped in three runs. On fresh traffic it was 22 of 24.
- **A lost node took its samples along.** Its routes passed (GATE30), and so did those whose samples were on a bad release's nodes (GATE31).
- **A restart held sound releases** (GATE14), and they stayed held when requests came.

Each earlier mend had added a rule about memory: bequests, doubts, suspects, owed routes. The cause was that the evidence did not last.

## The end state

1. A sample is one immutable object: the event, its time, its caller, its cell's bytes, other cells' answers, and how it ended.
2. A comparison is a saved list of samples, each the same, different or not run. A new leader goes on with the list. What has not run holds the release, and is tried when it can be.
3. Supervisors run the list, each on its own sealed processes. Nodes only supply samples: stored ones, and at a comparison's start their fresh ones, with those of migrations and timers.
   So a fix to the gate needs no app to be rebuilt, and no set is shared. Turns, accounts of time, bequests and doubts are deleted.
4. A sample runs at its own time and seed where the runtime allows, and counts only if the old release ends as the real event did.

## What is built

All of 1, half of 2, and the rule of 4. Holders still run the samples.

| part | where |
| --- | --- |
| What nodes and the leader say | `protocol/samples` |
| Which samples are kept, and when they go | `controller/samplebook`, which is pure. `controller/samples.go` does its I/O |
| Offers, uploads and the object | `node/comparison/offers.go` and `stored.go` |
| Other cells' answers | `kernel.View.NoteHeard`, up to 32 and 256 KiB. Samples in memory have them too, which ends a part of GATE33 |
| Sharing the list among holders, and what is left of it | `controller/plan/comparison/stored.go`. `control.Comparison.Stored` has each sample's result |
| Comparing again when requests have come | `controller/plan/comparison/again.go` |
| `rollout diff` | `node/comparison/examples.go`, `compare.Accounts`, `controller/admin/examples.go` and `cli/diff.go` |
| Fresh processes | [twins](bug-renamed-cell-hides-a-difference.md) |

**Storing.** A node offers a sample in its report. The leader answers with an object's name and a random key, or declines. The node uploads, says so, and only then does the leader put the key in
the fleet's index, which the vault seals. A shape keeps three samples of three cells, and replaces one every six hours. A route keeps 16 shapes for each ending, and a fleet 1,024 samples or 256 MiB of cells.
A sample that has differed for certain is kept besides, until a compared release goes out.

**Erasing.** The index has the hash of each cell in a sample: its own, those that it asked, and the sender of a letter or question. A purge drops those samples when the leader first sees it,
takes no more, and ends only after a listing has been swept. An upload that lands later has a key that was never saved, so it is noise, and a later sweep deletes it.
The objects are under the fleet's prefix, so they go with the fleet. Backups read cells, and a preview has a prefix of its own and stores none.

**Comparing.** Each try shares the index among the holders, by shape. A shape needs one sample that counts, or none left to run. Otherwise its route is unfinished, whichever node or leader was lost.
Slow routes get further tries for as long as each runs more of the list.
A write counts only if the old release ends as the real event did, and still writes. A route with writes of which none counts is untested, and holds.
When a release goes out with that accepted, or with a route's status changed, the route's samples are *excused*: they still run, but nothing waits for them. So are those of a release that was judged bad or rolled back.

**A program of 0.5.0** stores nothing and gets no list. Its nodes compare the next release on their own samples, as before, and hand those on without state.
Their writes then count only by the rule above, so the release after that is held as untested where 0.5.0 let it through.

## Options

| question | chosen | rejected, and why |
| --- | --- | --- |
| Who decides what is stored | The leader, through reports that are made anyway. A thousand nodes that offer one shape upload three samples. | Each node lists the store: 1,000 nodes with 200 shapes make 200,000 listings at each deploy, or as many uploads when a fleet is new. A token that goes round: at a second a node, a rare sample waits 17 minutes. |
| How a purge finds a sample | Hashes in the index. | The hash in the object's name, as a first design proposed. A sample can have 33 cells, and an upload that lands after the purge would be a valid sample to the next leader. |
| The key | One for each sample, kept in an index that is sealed as secrets are. Rotation then needs nothing new, and a node learns only the keys of what it runs. | One key of the fleet in each node: a late upload stays readable. |
| What must run | One sample of each shape. | All three: three times the work, on routes that fresh samples mostly cover. One for each route: most faults show in one shape. |
| After an acceptance | Excuse the samples. | Delete them: a route that was only short of time would lose its memory. |
| A new migration fails on a stored state | The sample says nothing, since the rehearsal migrates the cell as it is now. | A difference: a row that was mended for a unique index would hold the release for a week. |
| A release that is held for lack of samples | Compare again when requests have come: after 5 s, and then twice as long each time, up to 5 minutes. The saved result is replaced if nothing holds any more. Otherwise it only gains rows, so that a stale page accepts none unseen. | Replace it each time: an acceptance checks only the number of rows. |
| Where `rollout diff` gets both results | From the memory of the holder that saw them. That also serves migrations, timers and `keepSamples: 0s`. | Store them with the sample: it is immutable, and each release has other results. The price is that a node which ends takes its examples along, and the command says so. |
| Supervisors drive now | No. | Nodes of 0.5.0 give up their samples only by running a comparison, so the controller needs its orders for holders until protocol 6 goes. Two drivers side by side would have doubled what was to shrink. |

A prototype patched five files of Go's runtime, to fix time, both random packages, `maphash` and the order of maps. In 100 runs in 50 processes each gave one result, SQLite's `randomblob` two, and the order of goroutines 31.
One more map shifted every later random value, and a downloaded toolchain or a prebuilt program cannot be patched. So Go's runtime is left alone. In Node.js, replacing `Date`, `Math.random` and the common calls of `crypto` gave one result in five processes of five.

## Wrong guesses

- That a move could simply stop handing samples on. Those of the last second, those of cells too large to store, and all under `keepSamples: 0s` would have been lost at each deploy.
- That the same ending is enough. A `DELETE` that answers 204 whether or not the row is there ends as it did, and shows nothing. Hence "and still writes".
- That a full index costs nothing. Each offer was ranked against all 1,024 samples, under the runner's lock: 3,000 offers took a test 8 s. A full index now declines by the route's own samples.

## Cost

By count, and not measured on a bill. A request pays nothing new, but for keeping the answers to its questions. A replacement is two writes, a listing and a deletion.
A fleet of 100 busy shapes makes 400 a day, so 1,200 paid requests, or 0.6 cents at S3's $0.005 a thousand. A fleet at rest lists its samples once an hour.

A comparison has about twice as many shapes that it must try, so a starved host needs its second try more often. A route whose handler checked a token's age or a session in memory was untested, and held where 0.5.0 only named it. [Most of that is mended](bug-ordinary-logins-hold-releases.md).

One run of the set `develop` (2 nodes, 200 cells, on a machine under a load of about 100) stopped or held 24 of its 25 bad releases, and none of the 11 harmless ones. `body-unclosed` passed, as before.

## What no fix can reach

A sample is stored about a second after its event. To store it sooner, the request would have to wait for it. So a node that is lost within that second takes the sample along, as does any node under `keepSamples: 0s`.
If no other node has one of that route, nothing is left that could be compared. The manual lists this under what still gets through.

## What is next, in order

1. **Save each sample's result.** [That is built](rules-for-the-comparison.md), for each try that ends.
2. **Run a sample at its own time.** That is built for TypeScript's `Date` and for SQLite.
3. **Move `trio` to the supervisor.** It needs `sealed.Trial` and `Result` in `protocol`, the program's words from the old sealed process, a way to put questions, and a call by which a node supplies fresh samples.
   Then delete `round`, `shapes`, `doubts`, `bequest` and `sealed/turns`, and with protocol 6 also the controller's `evidence` and `try`.
4. **`dev --replay`** can read what `rollout diff --save` writes: `sample.json` is a `samples.Example`. It has a client's request in full, but not yet a letter, a socket's message or other cells' answers.
5. **Cells of over 32 MiB** have no sample. One could name a state in the cell's history.

## Tests

`TestARareRouteIsComparedAfterDeploysAndARestart`, `TestStoredSamplesAreUnreadableAndGoWithAPurgeOrWhenTheyExpire`, `TestWithSamplesInMemoryOnlyAnUntestedRouteHoldsAReleaseUntilItIsCalled` and
`TestTheSamplesOfAProgramOfTheLastReleaseAreComparedAndPassNothingUnseen` run real processes, as does `TestADamagedIndexCostsOnlyItsSamplesAndADeletedFleetLeavesNone`. The three packages above each have the rules' own tests.
