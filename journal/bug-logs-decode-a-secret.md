# A search of the logs decoded a secret

**Found by** an independent tester who followed up suspicions (a model). An app logged a database's URL with `encoding/json`, which writes `&` as `\u0026`. `sluice logs` showed the password, and a search gave the very secret as a field.

**Cause.** The mask knew only Go's quoting. A search and `--forward-logs` parsed each line after masking it.

**Fix.** The mask also knows the JSON of `encoding/json`, `slog` and JavaScript, and any two ways of quoting in turn. JSON has more spellings than a list can hold, so whatever Sluice decodes is masked again.
A second tester (a model) showed that `console.log({key})` quotes in yet another way, if the secret has both `"` and `\`. The mask knows that too.

**Tests.** `TestASecretIsMaskedAsNodeJSQuotesIt`, `TestASecretIsMaskedInJSON`, `TestExplainingDecodesNoSecret`, `TestForwardingDecodesNoSecret`.
