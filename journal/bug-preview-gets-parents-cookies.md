# K3.6: A preview got its parent's cookies

**Found by** a reading of the manual (a model). An independent tester (a model) showed it with curl's cookie jar.

**How it showed.** The parent set its session's cookie with a `Domain`, as the manual advised for reaching other cells. The user opened a preview, whose code got the session.

**Cause.** A preview's name lies under its parent's. Gateways dropped only a preview's `Domain`.

**Fix.** A gateway drops any `Domain` that covers the fleet's previews, so the cookie reaches all cells and no other host. This was once turned down because a logout would miss the cookie that a browser already has.
So each such cookie is sent after a line that deletes the wider one. A fleet with `previews.max: 0` has nothing to keep it from, and is left alone.

Go's cookie jar, by RFC 6265, takes a cookie of one host and one with that `Domain` for the same. So all deletions come first, and of several lines for one cookie only the last is sent.

**Cost.** A sign-in that a fleet shares with other hosts under a domain above its previews stops reaching them.

**What is left.** A cookie that no gateway of 0.5.0 has seen: one from a page's script, from another site under the domain, or from before the upgrade. Passing a preview only the cookies that it has set would not close that,
since its page can read any that is not `HttpOnly`, and would break its scripts' own cookies. Only a domain of their own for previews would, which changes every preview's address.

**Tests.** `TestABrowserSendsAPreviewNoneOfItsParentsCookies`. `TestK3_6APreviewGetsACookieThatAPageOfItsParentHasSet` shows what is left.
