# One try of `send` is one exchange

**The problem.** `send` took one call of `fetch` for one try, but a browser follows redirects within that call, and shows a page nothing of them. After [five rounds of patches](bug-send-reports-saved-write-as-failed.md), three rows were left:

- DATA30: over plain HTTP, Chromium [followed a cut `Location`](bug-cut-redirect-leads-to-another-cell.md), and wrote to another cell.
- DATA25: Chromium repeated a saved write, the cell had moved, `admit` redirected the repeat, and `send` returned the page for signing in.
- DATA35: a cut in a header's last 4 bytes [looked like an empty stream](bug-follow-takes-cut-stream-for-whole.md).

**The rule.** `send` marks its requests. For a marked request a gateway sends a redirect as 200 with `Sluice-Redirect`, and [sends no empty body](bug-proxy-hides-an-empty-answer.md).
`send` rebuilds the redirect, and returns a write's to its caller. So it sees the header of each answer that it judges, and the guess `ledAway` is gone.

## How a gateway knows

| mark | verdict |
| --- | --- |
| None: `redirect: "manual"`, with the `Location` in another field | Failed in a prototype. Chromium hides any 3xx, even without a `Location`. |
| Today's form of key | The prototype's way. Pages with the older client would take the 200 for the answer. |
| A new form of key | It leaves out writes with the caller's own key, and all reads. Nodes of 0.5.0 would not know it for random. |
| A suffix of the key, which the gateway takes off | A gateway of 0.5.0 would leave it on, so a repeat through the other version would run again. |
| A header of its own | Every app that is called across origins would have to allow it. |
| A suffix of `Accept`, which the gateway takes off | Chosen. Browsers send that field across origins unasked, up to 128 bytes, and the app sees what the caller gave. |

A gateway of 0.5.0 passes the suffix on, and its redirects stay hidden. `send` then throws `UnknownOutcomeError`, as it does for a proxy's.

## Empty streams

The prototype took every empty answer without a length for cut. Wrong bodies fell from 4 of 60 cuts to none, but a stream that was rightly empty threw.
`send` waits for all of such a body anyway, so the gateway now holds the header back until the first byte. If none comes, it sends a byte that stands for none. Streams of events have their own mark, and are not held.

## Reads

The first design left reads alone. But a cut redirect takes a GET to another cell just as well, and `send` would return that cell's data. So over plain HTTP a read is marked too, and `send` follows its redirects itself, each once it is whole.
That repeats few of `fetch`'s rules: 20 hops, only HTTP, and no credentials to another origin. With TLS a cut is an error, and `fetch` follows as before.

A write's redirect is not followed in that way. Its hops would be two writes under one call, and a failure of the second would again hide the first.

**Cost.** A caller follows a write's redirect itself. A page's script can read where its own requests are redirected, across origins only if the app shares that answer.
Over plain HTTP, an empty chunked answer of a server that is no gateway counts as a broken connection.

**No fix for plain `fetch`.** A cut leaves a prefix of the header, and some prefix of any `Location` field is a shorter `Location` that nothing has yet contradicted. Whatever a gateway sends, Chromium follows that before any script runs. TLS is the remedy.

**Tests.** `TestSendInChromiumWhenPlainConnectionsBreak` cuts a redirect's header at each of its last 600 bytes, for a write and a read, and a stream's at its last 40, in one origin and across two. None of those 2,560 calls was wrong.
It then loses a saved write's answer across a rollout. With the client of 0.5.0 it fails at once. DATA35's script passed with its 60 cuts and its empty streams.

**A second reader** (a model) checked the proof about `fetch`. A second, equal `Location` makes a cut in that one an error, but not a cut in the first. A relative one keeps a cut within the cell, but only for redirects that stay there, and still leads to a wrong path.
The client's rewritten tests are as strict: each case that they dropped was of a write's redirect being followed, and each now has one hop that must throw or be returned. `send` was also run from Node.js through nginx and a gateway of 0.5.0.
