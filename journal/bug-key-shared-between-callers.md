# B7: Two callers who used one key got each other's answer

**Found by** an independent tester (a model).

**How it showed.** They differed only in `X-Uid`. The second got the first's answer, and its write was dropped.

**Cause.** Without `Admit`, a key was bound only to headers whose names looked like credentials.

**Fix.** It is bound to every header but those that are known to vary between tries. The options are in [what-binds-a-key.md](what-binds-a-key.md).

**Cost and limits.** A repeat that differs in another header gets 422.

**Test.** `TestAKeyIsNotReplayedToACallerWhoDiffersInAnyHeader` in `internal/node/request`.
