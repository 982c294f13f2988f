# K3.15: An encoded secret showed in logs

**Found by** a reading of the manual (a model).

**How it showed.** A secret with a `+` or a `/` was not masked as a part of a URL, which Go's errors quote. Nor was any secret in base64, as in a header of basic authentication.

**Cause.** The mask knew only ways of quoting.

**Fix.** It also has each line's escapes for URLs, its hexadecimal, and its base64 at each of three alignments. The character at either end of the base64 may stay.

**Cost.** Up to twelve more patterns for each line of a secret.

**What is left.** An app can write any function of a secret, so no list is whole. Masking a short secret, or each piece of a long one, would hit ordinary words, and a reader could tell the secret from what is missing.

**Tests.** `TestASecretIsMaskedInAURLAndInBase64AndHex`. `TestK3_15AShortOrCutSecretShows` shows what is left.
