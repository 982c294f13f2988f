# S1: A preview read its parent where sessions ignore their policy

**Found by** an independent tester of Sluice on S3 (a model). The manual had it as a limit.

**How it showed.** With a local STS that ignored the session's policy, `preview create` exited 0, and the preview read its parent's rows.

**Cause.** The issuer handed on whatever STS returned.

**Fix.** The issuer tries every new session before it returns it. With the cluster's keys it puts an object beside the preview's prefix, where other
fleets' data lies. The session must be denied a read, a listing, a write and a delete there. If one works, `preview create` is refused, and no node gets a
session. Any answer other than `AccessDenied` is unknown, so the start fails and is tried again.

**Traps.**

- A missing key proves nothing: S3 denies its read to anybody who may not list, even if they may read every object.
- A session that the store has not heard of yet is denied everything. So it must first list its own prefix.
- The `probe` object at the cluster's root would have saved a write, but a role that is limited to `data/` is denied there even without a session policy.
- A new client does not know how wrong the host's clock is, and would be refused for that at every try. It takes the issuer's estimate.

**Cost.** Each start of a preview's node on S3 takes eight more requests, one after another. `sluice store` needs no session.

**Tests.** `TestASessionThatReachesBeyondItsPrefixIsNotIssued` and `TestASessionIsNotIssuedWhileItsReachIsUnknown`, in `internal/base/bucket`.
