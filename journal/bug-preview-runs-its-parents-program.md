# A preview can run its parent's program, and set other previews' cookies (KN11)

**Found by** reading, when [comparisons of previews](reports.md) and [their domain](preview-domain.md) were built. One of three ways is closed.

**By its digest: fixed.** A preview token could name any stored program or assets, of any fleet, and run them with settings of its choice. A digest is no secret: viewers see it.
The leader now shows such a token only what its own fleet's preview tokens have uploaded, which it already recorded for the quota. The cost is one more upload, of a program that an operator had stored first.
`TestAPreviewTokenRunsOnlyWhatItsFleetsTokensHaveUploaded` shows it.

**By `preview compare`: open.** The preview's node gives samples to a sealed process of the parent's program, and reads what that did. It cannot read the program's bytes, but a route that signs with a compiled key signs for it.
Having the leader run both sides would not end that. The preview chooses the requests, the cells and its own program's answers, and is told whether they are the same. So it can test any guess at the parent's output, and one part of it at a time.
Only ending that command for preview tokens would, and comparing from a pull request's job is what it is for. That was reasoned, and not built.
`TestKN11APreviewTokenHasItsParentsProgramRunOnThePreviewsSamples` shows that the token gets that far.

**Cookies: open.** A browser lets a script set a cookie for its whole registrable domain, and sends it to a sibling with only its name and value. A gateway sees neither the setting nor where a cookie came from.

| option | why it was not built |
| --- | --- |
| Rename or sign each cookie at the gateway, and drop the others. | An app's own scripts could no longer read or set its cookies. The other preview's scripts would still read the planted one. |
| `Content-Security-Policy: sandbox` | It takes cookies and storage from every preview's scripts, so a preview would not behave as its app does. |
| A registrable domain for each preview | That takes an entry in the Public Suffix List, which only the domain's owner can ask for. |

`TestKN11APreviewsScriptCanSetCookiesForOtherPreviews` shows the shared domain.
