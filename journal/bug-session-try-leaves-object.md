# S1: The try of a preview's session could leave its object behind

**Found by** reading [the fix that added it](bug-unconfined-session.md) (a model).

**Cause.** The object of seven bytes was deleted once, under the caller's context. If the caller had left, or that request failed, it stayed under `data/`.

**Fix.** The deletion outlasts the caller, and is retried for 5 s. One fixed key would need no deletion, but a second try at once would find it changed by a session that got through.

**Left open.** A leader that dies during a try still leaves one.

**Test.** `TestATryThatIsCutShortLeavesNoObject`.
