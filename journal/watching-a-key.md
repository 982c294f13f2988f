# A slow upload's key is watched

**The problem (DATA60).** A gateway reads a whole body before the cell sees its key. A repeat that began in time could so arrive after its key had ended, and run again.
[The first fix](bug-slow-repeat-outlasts-its-key.md) guessed the upload's time from its size, and left five cases open. Each would have needed another guess.

**The rule.** Once a keyed upload has taken 20 s, and every five minutes after, its gateway fetches the key's records. The request carries them, and they hold for it though they have ended.

A key lasts a minute longer than is promised. The first look ends within 50 s, and so does the last attempt of an upload that needs none. Later looks find a repeat that overtakes the upload.
A record lasts eleven minutes, so one of those may fail. If the first fails, or two in a row, the upload gets 503 at once.

| option | verdict |
| --- | --- |
| Hold each keyed body to the pace. | It refuses sound uploads that share a slow link. |
| The look renews the key in the cell. | It lets anyone write before `App.Admit`, and hold a purged name in the store. A purge's file of keys cannot be renewed. |
| The look claims the key. | The same, and a claim must end when its gateway dies. |
| Carry only that the key was used. | A repeat in time would get 409, where it is promised its answer. |
| Carry the records. | Chosen. It only reads, and the node's present rules judge them after `App.Admit`. The client sees nothing before that. |

Whole answers are carried up to 32 KiB, and others as their status. The cell's own records come first, and each look replaces a carried answer by a purge's stub.

## Each case of the row

| case | now | test |
| --- | --- | --- |
| The upload is slower than the pace. | replayed, after two hours too | `TestARepeatIsSavedOnceHoweverSlowItsUpload` |
| A preview's key ends after an hour. | A carried record does not end. | the same |
| A purge's file of keys goes after an hour. | 409 | `TestASlowRepeatDoesNotRunInAPurgedCell` |
| The doubt about a damaged cell's keys ends after eleven minutes. | The doubt is carried: 504. | `TestASlowRepeatDoesNotRunInACellThatLostItsKey` |
| The upload purged its cell, and did so again. | replayed | `TestTheSlowRepeatOfAPurgeDoesNotPurgeAgain` |
| A redirected upload got 422. | see below | `TestASlowRepeatIsRedirectedOnlyWhileItsWriteIsKnown` |
| A proxy buffers the upload. | no fix exists | |

**A wrong guess.** Replaying a carried redirect looked like the same fix. But the client then sends its write on as a new request, which carries nothing, and that would be saved twice.
So a slow repeat gets its redirect only while that record, or the write's in the same cell, has a minute left. Otherwise it gets 409 if the write is known, and 504 if it may be in another cell.

**No fix behind a proxy that buffers.** Take a repeat that the proxy hands over after its key has ended, and a new request that uses the key again at that moment. The gateway gets the same bytes at the same time, and the cell is in the same state.
The second must run, so the first does. Only keys that never end would differ, and a cell has no room for those. The added lifetime stays as the guard there, and `send` gives a repeat up after eight minutes.
A gateway whose machine is paused for minutes during an upload is such a proxy.

**Older nodes.** A program of 0.5.0 cannot be asked, so its uploads have only the added lifetime. A request that carries records is refused there, since the node would ignore them.

**Cost.** A timer for each keyed request with a body, and a read of the cell for each five minutes of an upload. A key that hundreds of callers share in one cell has too many records to carry, and its slow uploads get 503.

**On real processes,** two repeats of 1 MiB began 9 min 40 s after their first answers, and took 160 s each, across a rollout. That of a purge was replayed, and the cell kept its later write.
That of a redirected upload got its redirect, and after another 160 s its first answer.

**A second reader** (a model) checked the proof about proxies. It holds for a client that sends only its key: one that also dated its first try could be told apart, but then the client is the fix, as `send` is.
The claim that a last attempt begins within 50 s [did not hold across moves](bug-moves-hold-a-repeat-past-its-key.md).
That reader also sent 32 repeats to a TypeScript app over one HTTP/2 connection. Each began after 9 min 30 s and took 200 s, across a rollout and two killed nodes, and some were of purges, deletions, redirects and a restored cell. None ran twice, and a key that was sent afterwards had ended.
