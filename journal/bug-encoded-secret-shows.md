# K3.15: An encoded secret showed in logs

**Found by** a reading of the manual (a model).

**How it showed.** A secret with a `+` or a `/` was not masked as a part of a URL, which Go's errors quote. Nor was any secret in base64, as in a header of basic authentication.

**Cause.** The mask knew only ways of quoting.

**Fix.** It also has each line's escapes for URLs, its hexadecimal, and its base64 at each of three alignments. The character at either end of the base64 may stay.

**A second fix.** An independent tester of that fix (a model) logged a `url.URL` with `top/Secret#w0rd` in its path, and it showed. A whole path keeps its slashes, and the mask knew only a segment's escapes.
Each part of a URL escapes other signs, and Go and JavaScript differ. The mask now has those of every part in both, also when the URL is then quoted.
`TestASecretIsMaskedInEachPartOfAURL` and `TestASecretIsMaskedAsNodeJSPutsItInAURL` compare it with what the two really write. A secret that a parser splits between two parts, at its `?` or `#`, counts as cut.

**Cost.** More patterns for each line of a secret, the more kinds of sign it has.

**What is left.** An app can write any function of a secret, so no list is whole. Masking a short secret, or each piece of a long one, would hit ordinary words, and a reader could tell the secret from what is missing.

**Tests.** `TestASecretIsMaskedInAURLAndInBase64AndHex`. `TestK3_15AShortOrCutSecretShows` shows what is left.
