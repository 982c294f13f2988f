# An app got another path than its client sent

**Found by** a tester (a model).

**How it showed.** In the room `auth0|42`, a TypeScript app's DELETE of the file `old/../report` deleted `report`, though the client had escaped the name. A request in one cell could show the app another room's URL.

**Cause.** `fetch` sends `|` as it is. Given such a byte, net/url drops the path as it was sent, and encodes the decoded path anew. So each `%2F` became a slash, and the guest then resolved the dots.

**Fix.** `paths.Escaped` escapes those bytes before the node parses the path. That mends Go's `ServeMux` too, and the proxy of `sluicetest`. It costs one pass over the path.

**Test.** `TestAnAppGetsEachSegmentThatItsClientSent` tries every byte.
