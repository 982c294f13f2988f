# L12: An unchanged repeat got 422 after the upgrade from aa98192

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A keyed write with `X-Api-Key`, `X-CSRF-Token` or `X-User-Id` was saved by aa98192, and repeated after the upgrade.
It got 422, which says that nothing took effect.

**Cause.** That release's digest covers `Authorization` and `Cookie`. The next covered more headers, and was compared with the old records too.

**Fix.** A record is compared by the digest of the release that wrote it. Those of aa98192 are known by having no time. Those of fa2ef7c
were already known by their digest's length. Trying the old digest on every record would have been shorter, but gives one
caller's answer to another who only adds a credential.

**Cost.** None.

**Tests.** `TestAKeyOfTheFirstReleaseIsHonoured`, and `TestKeysAreSharedWithTheReleaseThatBoundOnlyCredentials` for fa2ef7c.
