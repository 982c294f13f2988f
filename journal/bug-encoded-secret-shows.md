# K3.15: An encoded secret showed in logs

**Found by** a reading of the manual (a model).

**How it showed.** A secret with a `+` or a `/` was not masked as a part of a URL, which Go's errors quote. Nor was any secret in base64, as in a header of basic authentication.

**Cause.** The mask knew only ways of quoting.

**Fix.** It also has each line's escapes for URLs, its hexadecimal, and its base64 at each of three alignments. The character at either end of the base64 may stay.

**A second fix.** An independent tester of that fix (a model) logged a `url.URL` with `top/Secret#w0rd` in its path, and it showed. A whole path keeps its slashes, and the mask knew only a segment's escapes.
Each part of a URL escapes other signs, and Go and JavaScript differ. The mask now has those of every part in both, also when the URL is then quoted.
`TestASecretIsMaskedInEachPartOfAURL` and `TestASecretIsMaskedAsNodeJSPutsItInAURL` compare it with what the two really write. A secret that a parser splits between two parts, at its `?` or `#`, counts as cut.

**A third fix: pieces and short secrets.** A secret that a library had cut, as in `key=a-long-secret-k…`, still showed. We had thought that masking pieces would hit ordinary words, and let a reader guess the secret from what is missing.
The second fear was wrong: whoever may read logs may also deploy a program that prints the secret backwards. The mask is against accidents. The first only bounds the pieces' length.

The mask is now a set of every piece of every spelling: half of its length, but at least 12 bytes and at most 16. Pieces that overlap become one `[secret]`. We first tried 8 as the least, and gave that up, since a secret such as `my-password-1`
then masks the word "password" in each route and line. It also has HTML's escapes, bytes as Go's `%v` and Node.js's `Buffer` print them, and the password of a secret that is a URL.
A secret of four or five bytes is masked where it stands as a word, unless it has only letters, as `true` and `prod` do.

**Cost.** For 20 secrets of 26 bytes, making the set allocates 770 KB, so it is made at the first use. Masking takes one look into a map for each byte. Text that shares 16 bytes with a secret is masked too, such as the host in a database's URL.

**Why the rest has no fix.** An app can print any function of a secret, such as its encryption under a key of its own, and that cannot be told from any other random text. So no list of encodings is whole.
And a mask is a function of the text alone: it must hide the word `true`, or a piece of a few bytes, either everywhere or nowhere. Everywhere makes the log unreadable, and shows the secret by its gaps.

**A second reader** (a model) checked that proof against the code, and it holds. Refusing a secret that is too short to mask would only move it to a plain setting, which is not even encrypted.
That reader also looked for what is masked needlessly. A secret such as `8080` hides that number wherever it stands alone. A secret URL hides a route that shares 16 bytes with its path, and two routes that lie wholly within it get one name.
The mask cannot tell those from a cut secret, so the manual says it. It also says now that a secret of four or five bytes is not masked when it is encoded.

**Tests.** `TestASecretIsMaskedInAURLAndInBase64AndHex`, `TestAShortOrCutSecretIsMasked` and `TestNoLongPieceOfASecretShowsInAnyEncoding`.
