# The audit of 0.4.0

An independent tester (a model), who wrote none of the code, listed what the manual promises. It recorded what clients sent and got while processes failed under load and through rollouts, and checked each record.
Most runs gave each role a network namespace. The machine had 32 cores and a load of 40 to 320, so no time here is a figure.

**No run lost an acknowledged write, gave a cell two writers, or answered a stale read.** One run gave three sockets a wrong message. A fix got a wrong verdict, and busy hosts compared nothing.
That is the result on 2cfba044. [A second pass](#a-second-pass-which-failed) on a later commit failed. [A third](audit-of-0.4.0-again.md), by another tester, reproduced its kind of failure, and found a real breach among the false alarms.

## The promises and their checks

The runs build on the rigs of [four](check-of-0.4.0.md) [earlier](check-of-sick-and-heavy-fleets.md) [independent](check-across-cells.md) [checks](check-of-operating.md), which are not in this repository.
Those named `go-` are [the audit in `test/audit`](../test/audit/README.md), whose page lists its rules one by one, and the tests of many smaller promises.

| promise | check | runs |
| --- | --- | --- |
| No acknowledged write is lost, and a cell has one writer. | Each write extends its cell's hash chain. At the end every process is killed and the nodes' files are wiped. The chain that comes from the store must have every link that a client saw. | most |
| No read is stale or torn, also on a snapshot or from a memo. | A read shows one link, no older than any that was answered before it began. Its values match their checksums. | most; `lapse` aims at leases |
| A cell never goes back a release. A write takes effect once, and a 503 never. | By each answer's release, and the ids in the chain. | most; `h2` over HTTP/2, with crowds of connections |
| A preview has nothing of its parent's. Keys, mail, timers and tasks take effect once. | By both ends' logs. | `chaos`, `go-promises`, `go-typescript` |
| Sockets and streams outlive crashes, and get each message once and in order. | Against what the saved writes sent to each. | `crowds`, `tight`, `sick`, `restore-gap` |
| A host or controller may return with an old or empty disk. Local files may be damaged. | The same rules. Under damage alone, no request may fail. | `watch`, `h2`, `damage`, `go-cuts`, `go-copies` |
| An older or empty store acknowledges nothing. | No write gets 200 or 404, and all is there once the right disk is back. | `oncall` |
| A slow store, and restarts of supervisors in mid-step, fail no request. | Any failure counts. | `steady`, `sup` |
| Lanes outlive relays, and ranges split safely. An overloaded fleet settles. | Relays are struck under 12 MB/s of writes, and nodes and leaders as they split. | `lanes`, `splitting`, `splits`, `sup-proc` |
| A cell may have some GiB. Exports work on a full disk. | Each value of a cell of 4.4 GB is read back. Cells of 90 MB are exported while every host's disk is full. | `giant`, `stuffed` |
| A starved host is emptied, and no other. | By the leader's events, while one host stands still on and off. | `flap` |
| History is exact, a restore takes a cell once, and a backup is whole, also with a wrong clock. | Against the links that clients saw at each time. | `chaos`, `chaos-fleet`, `clocks`, `go-restores` |
| A purge leaves no bytes and no name. | The hosts' files are searched as it returns, and the store at the end. | `damage`, `sick`, `operating` and others |
| Questions are fresh, the feed is whole, and commands reach every cell once. | The feed orders each cell's states. | `across-go`, `across-ts`, `midway`, `edges`; `oncall` for `fleet migrate` |
| A bad release is stopped, and a sound one is not. | 27 stories from the manual, while leaders are killed. | `verdicts-kills`, `fix-after-letters`, `go-releases` |
| A release that differs waits. | It answers nobody, or else the rollout must say that it was not compared. | `differs` |
| 0.3.0 upgrades under traffic, with no way back. | The same rules, with a canary that dies. | `upgrade-die` |
| The access log and traces are true, and no request waits for a collector. | Each answer has one line that agrees with it. Spans go by gRPC to a collector that is paused and killed. | `watch`, `h2` |
| The pad loses no edit. `send` takes effect once, and `follow` misses nothing. | Pages in Chromium, behind a balancer that cuts answers at any byte. Watchers that never send an update say which edits were saved. | `pad` |
| A gateway that is cut off or stopping turns unready. Cells serve with no controller. | Step by step, under writes. | `oncall` |
| The secret can be changed. Tokens expire, the trail is whole, and logs mask secrets. | As in [the check of operating](check-of-operating.md#promises). | `rotate`, `operating` |
| The manual's examples work. | Shell blocks are taken from the pages, and run in a fresh clone. | `manual`, `manual-run` |

## The result

On 2cfba044, **37 of 39 runs passed**, in 11 minutes. The two others are finding 2 below. `restore-gap` was written afterwards, and shows finding 1. `differs` passed only because the rollouts said what they had left out: see finding 3.
Seeds were fresh, except that `damage`, `splits` and `sup-proc` kept those with which they had once failed.

| recorded and checked | count |
| --- | --- |
| requests | over 917,000 |
| messages that sockets got | 1,057,328 |
| answers, each with its line in the access log | 31,102 |
| spans | 162,436 |
| damaged local files | 24,452 |
| rounds of splits during faults | 28 |
| edits of the pad; whole answers of its agent; answers that the balancer cut | 1,499; 164; 305 |
| errors that were planted in records, and found | 81 of 81, besides those of `test/audit` |

On 870be305, 470,615 uneven requests ran for 30 minutes through 28 releases, with bursts that overloaded nodes. No host was named slow or emptied. The machine's median load was 153, and its highest 324.
All hosts shared that load, so this says little of hosts that differ. A run on real machines did empty healthy hosts at that commit.

## A second pass, which failed

On 772a1fb2, with the same seeds, **29 of 40 runs passed**, among them `restore-gap`. The whole machine stood still several times, for 23 to 45 s, and only its wall clock went on.
Two separate clusters' records have a gap over the same 23 s, and four tests took 29 to 118 s longer by the wall clock than by their own. No failed run was repeated, and no check was changed.

| runs | failure | cause |
| --- | --- | --- |
| `verdicts-kills`, `fix-after-letters` | a wrong verdict | Finding 2. |
| `go-promises`, `go-typescript`, `go-cuts`, `go-restores` | `linearizable`, `closed-clean`, `remembered`, `exact` and others; 85 answers of 504 | The checker sets the app's wall times against its own monotonic ones, which a pause parts. That is known by reading. The records were not checked again with corrected times, and are gone. [The third pass](audit-of-0.4.0-again.md#the-second-passs-failures) shows that some breaches of `remembered` may have been real. |
| `clocks` | 19 reads of the past and three restores kept a later write | Probably the pause of 23 s, which came while the store's clock and the leader's were both two hours behind. The manual assumes that they are not wrong together. |
| `chaos-fleet` | a read of the past had a write from 17 ms later | Not found. The manual allows about a second, and the check nothing. |
| `sup-proc` | still overloaded 90 s after the faults | A pause took 43 s of those, and relief was still splitting. |
| `midway` | no split came when the rig waited for one | Not found. |
| `chaos` | The record was right, but one planted error was not reported. | The checker crashed on it. |

## What was found

1. **A socket that a restore closes could first get a later message.** Three subscribers skipped six broadcasts that followed a restore, got the seventh, and were then closed with 1013.
   An app with `OnClose` keeps the rows of such sockets for a moment, and the node still read ahead for them. Messages are numbered by their bytes, so a long broadcast passed the sockets' old places.
   Four tries to repeat this failed, and a fifth wrote before the restore and so raised a false alarm. It takes a new subscriber and a long broadcast that both queue behind the restore.
   The sixth try gave 30 wrong messages, and none with that reading taken out. This is mended.
2. **A fix was judged bad for the letters of the release that it replaced.** Those letters still waited in their senders, and counted against whichever release sent them on. That happened in 5 of 9 tries, and needs no fault. 9f2fa00f is meant to mend it, and came too late to be checked.
3. **Hosts with no idle processor compare nothing.** At default settings and a load of 43 to 75, 8 of 12 releases that differed reached every cell with no sample compared. The status said that a node `did not finish`.
   Sealed processes run at low priority. Earlier, when the cluster and much of the other work had that priority too, all 12 were held at a load of 108 to 170. That is the evidence for this cause. This is [mended](bug-unfinished-comparison-passes.md).
4. **`send` could call a refused write a success.** Over plain HTTP, Chromium takes a header that is cut short for a whole answer, and one without a status for a 200. This is mended. The run `pad` uses HTTPS, with the same cuts.
5. A new preview refused two entries with `ErrFeedFull`, since it began to drop them only after about 2 s. This is mended.
6. One comparison of a program with itself reported goroutines left behind. Nine more rollouts did not repeat that, and the tester did not find the cause. 814b3ac7 is meant to mend it.
7. `splits` did not settle on 870be305, for [the known fault in growth](check-of-operating.md#found), and because relief did not count refusals. Once those were mended, it passed three times of three, and `sup-proc` twice.

## Rigs that were wrong

| run | cause | change |
| --- | --- | --- |
| `damage` | One fault copies a file over another, and so put a cell's bytes where no purge could know of them. | The copy now has the cell's marks reversed, unless its target had them already. The search is unchanged. With only that fault, purges left 61 files with reversed marks, and none with true ones. |
| `splits` | No hot range splits during a rollout, and its operator was nearly always in one. | It is unchanged. The new run `splitting` waits for splits, strikes at them, and fails with under six rounds. |
| `verdicts-kills`, `upgrade-die` | They are older than the comparison, and their releases answer with their own names, so they were rightly held. | The first has `compare: report`, and the second `--accept all`. |

## What could not be checked

- Amazon S3, real machines, a real power cut or suspension, Kubernetes, systemd, and a disk that hangs.
- Examples that need those, or a past of ten minutes. Examples in Go and TypeScript were not compiled.
- Cells of over 4.4 GB, and the export of one that large. Fleets of over seven nodes or some thousands of cells.
- Anything that takes days, such as the expiry of history or of the audit trail. The figures.
- The dashboard, other tools' migrations, the forms of times and the confinement of previews, for which this audit made no check of its own.

## Afterwards

[The verdict on a fix](bug-fix-blamed-for-old-letters.md) and [the likely cause of the false leak](bug-own-goroutine-taken-for-a-leak.md) were mended after these runs. Only the verdict's own check was repeated.
Every mutant was last tried at 870be305, with `go run ./test/suite -run '^mutants' -share 1 -timeout 0 -cores 8`. None survived. That took 29 minutes on a busy machine.
