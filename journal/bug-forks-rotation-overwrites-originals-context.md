# A fork's rotation overwrote the original's context file

**Found by** a tester of the operator's tools (a model).

**How it showed.** With the fork's cluster file beside the original's, `cluster rotate` put the fork's new token in the original's `context.json`. The original then refused it.

**Cause.** The file beside was chosen by its token alone, and a fork begins with its original's.

**Fix.** The file must also name a controller that the context in use names. One that reaches the same cluster by other addresses now keeps its old token, and the command says so.

**Tests.** `TestAForksRotationLeavesTheOriginalsContextAlone`.
