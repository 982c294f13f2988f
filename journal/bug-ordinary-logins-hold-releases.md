# Ordinary logins held sound releases

**Found by** the author of [stored samples](stored-samples.md), who noted it as a cost, and then tried by an independent tester (a model).

**How it showed.** A write counted only if the old release ended as the real event had, and a route with no such write held the release as untested. Three kinds of ordinary app met that, where 0.5.0 had only named the route.

| the handler | what happened |
| --- | --- |
| looks a session up in its process's memory | No sealed process has the session, so every release was held, however often the route was called. |
| checks a token's age | A route that was last called before its token expired held the next release. |
| remembers something of the cell | A set that had met another state of the cell refused the write. A sound release was held, and a bad one was held without its difference. |

**Cause.** One answer, "untested", stood for three cases: the sample was run badly, the sample has gone stale, and no sample could do better.

**Fix.** `comparison.replay` tells them apart. If the old release does not repeat an event, and nothing differs:

1. The sample is run at its own time, if all three processes can set their app's clock back. A TypeScript guest can: only a sealed one replaces `Date`, and a frame before each event gives it the lag. Reads gain from that too.
2. A write is run in fresh processes, if the set has met its cell. Its repeats then are too.
3. A write that still shows nothing is *unrepeatable* if it ran on its own state, under its own release, within 30 s of its event. Its route is named and holds nothing, and once the release goes out the route's stored samples are excused. Any other write is untested, as before.

| other option | why not |
| --- | --- |
| Always run at the sample's time | The clock would jump back and forth in every trial, which rate limiters and makers of ids may not bear. And a release that begins to take expired tokens shows only at the present time. |
| Let any 401 or 403 hold nothing, as 0.5.0 did | A rare `DELETE` behind a token is what stored samples are for. |
| Take one unrepeatable route as proof for the app's others | In a busy fleet some token always expires within 30 s of a sample. |
| Set SQLite's clock back too | The driver's VFS reads `time.Now` itself, so each of SQLite's date functions would have to be replaced. |
| Fresh processes for every such sample | Three starts for each of up to 1,024 samples with expired tokens. A route gets them once in a round, and for fresh samples until one has counted. |

**What is left** is GATE35. Go's clock and SQLite's are not set back. An old sample does not say whether a session or a token refused it. A token that expires within those 30 s passes for a session.

**Tests.** `TestAFreshWriteThatTheOldReleaseDoesNotRepeatIsNamedUnlessAStaleCacheExplainsThat` and `TestARouteNoneOfWhoseWritesCanBeRepeatedHasItsSamplesExcused`.
On real processes: `TestARouteThatNeedsASessionInMemoryIsNamedAndHoldsNothing`, `TestATypeScriptSampleWhoseTokenHasExpiredRunsAtItsOwnTime` and `TestAGoRouteWhoseTokenHasExpiredIsUntestedOrTriedWithALaterOne`.

The tester also read the three tests of `shapes_test.go` that stored samples had changed. Each now asks for more: a write that is no longer done is owed, and a request runs on the answers that it had.
