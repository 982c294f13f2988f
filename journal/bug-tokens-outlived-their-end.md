# S3: Streams and calls outlived their token

**Found by** an independent tester of the control plane (a model).

**How it showed.** A stream of logs went on after its preview token was revoked. So did any token's stream at a controller that had lost the lead. A token
whose fleet had been deleted could still list hosts, upload programs and revoke other tokens.

**Cause.** A caller was identified once. Only tokens with roles had a context that their revocation ended, and only at the controller that revoked them.
Whether a token's fleet still existed was looked at only if the call named a fleet.

**Fix.** A stream identifies its caller again for each piece that it sends or takes. That covers every kind of token, a session's expiry, and a controller that
no longer leads, which knows no tokens. A call that names no fleet is refused if the token's own is gone.

**Options.** Ending every call at a change of leader would have cut changes off after their effect. Refusing a lapsed token everything with 401 would have
failed `fleet delete --wait`, which ends on the 404 for its own fleet.

**Cost.** A stream that is not root's breaks at a change of leader. A stream with nothing to send stays open until it has.

**Tests.** `TestAStreamEndsWithItsCredentials` and `TestALapsedTokenCanDoNothing`, in `internal/controller/admin`.
