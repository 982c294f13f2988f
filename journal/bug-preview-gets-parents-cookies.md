# K3.6: A preview got its parent's cookies

One fix was tried and undone. [A domain for previews](preview-domain.md) then closed it.

**Found by** a reading of the manual (a model). An independent tester (a model) showed it with curl's cookie jar.

**How it showed.** The parent set its session's cookie with a `Domain`, as the manual advises for reaching other cells. The user opened a preview, whose code got the session.

**Cause.** A preview's name lies under its parent's. Gateways drop only a preview's `Domain`.

**The attempt that failed (093f0ef6).** A gateway dropped any `Domain` that covered the fleet's previews, after a line that deleted the wider cookie. It left a fleet with `previews.max: 0` alone.
An independent tester of that fix (a model) then showed, with Chromium, three ways in which alice stayed logged in after her logout, and the app still saw alice after bob's login:

1. A page's script deleted or replaced the cookie, with the `Domain` and `Path` that the app had given it.
2. The login went through an upgraded gateway, and the logout through one of 0.4.0.
3. The operator set `previews.max: 0` between the two, as the changelog advised.

To Chromium, a cookie without a `Domain` is another cookie than one with it, and the older is sent first. So whatever did not pass the same rewriting missed the rewritten cookie.
The wrong guess was that a new gateway sees every change to a cookie. The fix's test used Go's jar, which takes the two for one.

A wrong user is worse than the leak, and no gateway sees what a script does, so the fix was undone. No release had it. A gateway must pass a parent's `Set-Cookie` lines on unchanged.

**Options that were left.** The second was built later.

| option | gains | open questions |
| --- | --- | --- |
| Withhold cookies on the preview's side: a gateway passes a preview only those that it can tell the preview has set, as by a signed mark. | The parent's answers stay unchanged, and its `HttpOnly` sessions do not reach the preview's code. | The preview's page can still read the other cookies, and set ones for the parent. Cookies from its own scripts have no mark, and a mark in a name or value is again a rewriting that scripts see. A gateway of 0.4.0 withholds nothing. |
| Serve previews under a domain of their own, which shares no registrable domain with the fleets. | The browser itself keeps the two apart, for scripts too. | Operators need a second domain and certificates, and every preview's address changes. The old addresses must stop serving. Previews could still share cookies with each other. |

**Tests.** `TestAParentsCookiesReachItsClientUnchanged` keeps the attempt out.
