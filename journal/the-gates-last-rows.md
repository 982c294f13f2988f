# The gate's last rows

## A warm-up (HOLD4)

An app that answers 5xx until it has filled a cache [got no verdict any more](blame-by-comparison.md), but its sealed processes were cold too, so it waited as `unfinished`.

**A holder that failed at first gives new processes twice as long.** It runs one served sample of each route, uncounted, until that works in all three or the time is up. Its round's time begins then.
If a sample fails in both releases even so, the cache may come from another service. The next try's processes then keep the network for that long.

| other option | why not |
| --- | --- |
| Always wait out the warm-up | One node that began in an outage would add up to a minute to the next deploy. |
| Count nothing from failures in a process's first seconds | A release that always fails would need a second pass over every sample. |

Fresh processes that confirm a difference get no such time. If they are cold the difference stands, so that errs towards a wait.

A dry run reported `errors`, since only a rollout's trial knew of warm-ups. A holder now tells its own with its failures. If that can explain them all, it pauses for twice as long, and rehearses once more.
`TestAnAppThatFailsWhileItWarmsUpPassesADryRunUnlessItGoesOnFailing` has both parts on real processes. A cache that needs the network was tried only in the planner's test.

## Letters (half of K2.11)

[Counting only a letter's first try](bug-fix-blamed-for-old-letters.md) still blamed a fix for letters that a bad release had posted and never tried. That entry took the exact rule to need a new column.
It does not: a cell already records which process began each run of letters. **A letter now counts against its sender's release only if that very process posted it.** That replaces the rule about first tries.

## A refusal settled a route (part of GATE35)

A route that has differed must be tried again by the next release. With no stored sample, any 401 did for that. The record now says which routes differed on a request that had been served, and only such a request clears those.
To ask that of every route would hold a fix for ever if the difference was that a 404 had become a 200.

## Limits

**A write that the old release does not repeat (GATE35).** Its handler needs something that only the holder's memory has, such as a session. Take a session that a code from another service opened, which works once.
No other process can come to have it, and the new release cannot run in the holder. So a sound release and one that is wrong behind that check give the same results in every trial that can be made.
Any rule gives both one answer. If a fresh sample does not repeat, no call of the route ever will, and to hold would be to hold every release. So it is named.
An older sample may only have a token that has expired, and the next call mends that. So it holds. Go's clock could be set back only by [patching its runtime](stored-samples.md#options).

A second reader (a model) agreed for sessions, and not for tokens. The proof shows that no rule is right for every app. But "no call of the route ever will" fails for a token that lasts under 30 s: such a sample repeats if the clock is set back.
That can be done, as it is in Node.js, and a prototype did it for Go. It is costly and not impossible, so that half of GATE35 is a known issue again. The two proofs below hold.

Two smaller rules were weighed later, and neither was built. To hold each such write as untested would hold every release of an app with sessions in memory, [as it once did](bug-ordinary-logins-hold-releases.md), and no call would end the wait.
To read the expiry of a JSON Web Token would tell only that format from a session, so the issue would stay.

**A crash that takes time.** For any length of rehearsal, some program exits a second later, and does until then just what a sound one does. The canary, the minute on trial and a rollback bound what that costs.
For the same reason, a verdict can say only what a node was rehearsing as it died. A timer, or a goroutine of an earlier trial, leaves the same trace as that route would. A route is named as the cause only once a second node has died with it alone.

## What stays open

K2.7, and K2.11's idle cell. Both want a **witness**: a node of the old release that is started when a verdict is near, and replays the reads that have just failed. It is not built.

It could not always be right. A release that has used up a service's quota and an outage of that service fail the witness alike. So do a cell that the new release has damaged and one that an earlier release has, unless the cell has had no write since.
It cannot replay a write that calls a service. And it delays every verdict of `errors` by a start. But it would settle reads of cells that the new release has not written, so these are bugs and not limits.
