# `send` reported saved writes as failed, and saved one twice

**Found by** two independent testers (models), of TypeScript apps and of the clients.

**How it showed.** In four ways, each with the write saved.

**Cause.** `send` took one call of `fetch` for one try of one unchanging request.

| what happened | `send` returned |
| --- | --- |
| The app redirected, and the GET kept the key. | 422 |
| A form was sent again, with a new boundary. | 422 |
| Chromium sent a POST again by itself, after a reused connection broke. | the second answer's 503 or 401 |
| A cut answer set a cookie, so `admit` named another caller for the repeat. | 200, with two orders saved |

**Fix.** On both sides:

- A redirect that wrote nothing does not use up its key, and a GET ignores a key of `send`'s. A failure after a redirect is an `UnknownOutcomeError`. The body is a `Blob`, since Node.js 20 could not send an `ArrayBuffer` again after a 308.
- A form's boundary depends only on its content.
- `send`'s keys have a form by which a node knows them for random. Such a key holds for every caller, and its 422 is an `UnknownOutcomeError`.
- So is a 503 that outlasts the patience, and a rejection with `Sluice-Tried`. A node sets that if it has lately admitted the same random key.

**Not taken.** A look at the cell for each rejection: strangers could then make a node read any cell. Every 401 as unknown: no page could ask its user to sign in.

**A wrong fix.** The request after a redirect first got a key of its own, derived from the client's. A second tester (a model) showed that this saved writes twice: when the redirect had written too,
and when a full cell had dropped the redirect's record. Now a key has at most one record of a write, under the name that it always had.

**After a move.** A node has the admitted keys only in memory, so a cell's new node gave a plain rejection to a browser's second sending. No header meant "not tried", where the node did not know. An app's own keys were not noted at all.
Now each keyed rejection says for how long the key has surely not been admitted: since the range came, or since the node last forgot keys. `send` trusts it only if that covers the whole call of `fetch`. No two clocks need agree.
So a rejection throws if its cell moved, or its preview woke, during the try. `TestARejectionVouchesForNoTimeBeforeItsCellCame` shows the node's half.

**Rejections that redirect.** A third tester (a model) had `admit` reject a repeat by a 303 to a page for signing in, and `send` returned that page's 200. A node that has admitted the key now sends such a rejection without its `Location`.
And once `send` has lost a try, it trusts a redirected answer only if that is replayed. So a sound write that redirects also throws then. `TestARejectedRepeatIsNotLedAwayFromItsHeader` shows the node's half.

A fourth tester (a model) showed that the node took the next hop of a saved write's redirect for a repeat, so signing out never reached its page. Only the same method and URL lose the `Location` now, as `TestAdmitMayRedirectWhatFollowsAWritesRedirect` shows.

A fifth tester (a model) used `redirect: "manual"`, and `send` returned the rejection of a repeat as if the write had never run. After a lost try, a redirect that is opaque or has `Sluice-Tried` now throws too: "a redirect that is not followed does not say how a lost try ended".

**What is left.** If the browser repeats unasked, the cell moves meanwhile, and the rejection is a redirect, neither side knows. A page can read no field of a redirect.
By reading, the same holds if `send` repeats a write because the page after its redirect got 503. To throw then would fail every redirected write that meets one 503, so it was not done.
Two ideas have not been tried. One is to [give `send` the redirect as data](bug-cut-redirect-leads-to-another-cell.md). The other is to repeat the rejection's `Sluice-Tried` on the next hop, which helps only if that stays in the cell.

**Cost.** A write that was only ever refused now throws, with the 503 as its cause. A node keeps up to about 262,000 hashes.

**Tests:** `TestAClientThatFollowsARedirectMayKeepItsKey`, `TestARandomKeyHoldsThoughItsCallerChanges`, `TestARejectionSaysThatItsKeyHasBeenAdmittedBefore`, and three in `typescript/test/client.test.ts`.

**Since then,** [`send` gets each redirect as data](one-exchange.md), which closes what was left.
