# R12: A repeated `env set --wait` exited 0 for a change that no cell had

**Found by** an independent tester (a model).

**How it showed.** The first run ended in a verdict. The second said that no release was needed.

**Cause.** A command that changed nothing did not wait.

**Fix.** It waits for the release that has the change. The options are in [orders-once.md](orders-once.md).

**Test.** `TestARetriedCommandDoesNothingMore` in `test/e2e`.
