# S2: A secret with spaces reached viewers

**Found by** an independent tester of the control plane (a model).

**How it showed.** A panic quoted the secret `host=db.internal user=app password=…`. The password was in a viewer's status and events, and in the store.

**Cause.** Only the controller masked, and it finds only secrets that are whole. Before that the node had blanked each word that the request had too,
joined white space and cut the line. The node took care to change text only at spaces, on the wrong guess that a secret has none.

**Fix.** The controller names a node's secrets in its environment, and the node masks them before any other change: in evidence, in a rehearsal's
findings, in the failures of `fleet migrate` and of mail, and in Sluice's own answers. The controller still masks, since a preview's program is not trusted.
The same mistake was in the supervisor, which cut a dead node's last line at 1,000 bytes. It now quotes a line whole or not at all.

A new tester (a model) then found a secret with a backslash in `sluice logs`: the app's error had quoted it, and Sluice's logger had quoted that. That form is masked too.

**Options.** The controller could mask each word of a secret, which would also cover programs built with fa2ef7c. But short words would stay in the clear, and
common ones such as `sslmode=require` would be masked in every log. Names in the node's settings would have been dropped by an older supervisor, which
passes the environment on as it is.

**Cost.** None that can be measured: only failures are masked. An app has the fix once it is rebuilt.

**Tests.** `TestAVerdictAfterTheLastStep` in `test/e2e`, whose secret now has spaces and a word of the request, `TestLastWords` and `TestASecretIsMaskedInALoggedErrorThatQuotesIt`.
