# TypeScript's test kit refused a socket from its own pages

**Found by** an independent tester of TypeScript apps (a model).

**How it showed.** A handshake with `fleet.url` as its `Origin` got 403.

**Cause.** The kit's proxy rewrote `Host`, and left `Origin`.

**Fix.** It rewrites an `Origin` that is its own too, and a `Location` on the way back.

**Tests:** `TestANewTypeScriptAppInstallsItsPackageFromAnArchive`.
