# B8: A socket closed cleanly although its messages were not saved

**Found by** an independent tester (a model).

**How it showed.** A client sent 20 messages to a node that hung, and got 1000. The gateway was killed, and none was applied.

**Cause.** The close frame was echoed as soon as it was read.

**Fix.** The echo waits until the cell has saved all that came before it. The options are in [clean-close.md](clean-close.md).

**Cost and limits.** A closing handshake takes as long as a request.

**Test.** `TestACleanCloseMeansSavedWhenANodeHangsAndTheGatewayDies` in `test/e2e`.
