# A cell that crashed a preview was never suspended

**Found by** an independent tester of shared causes (a model), in passing.

**How it showed.** One cell's handler called `os.Exit`. It ended nine of a preview's nodes in a row, and was not suspended.

**Cause.** A confined node cannot read its predecessor's files, and the supervisor did not pass on the black box of a confined node, which it does not trust.

**Fix.** The supervisor now lists that box too, and the leader sends it to the successor on any host. Only the same preview decodes it, so a false one harms nobody else.
A confined node can make no link or pipe in its place. Remains of over 32 KiB, once packed, are left out, so that a preview cannot fill the leader's memory.

**Cost.** It takes a new supervisor and controller.

**Tests.** `TestACellThatCrashesItsPreviewIsSuspended` failed before, when its cell crashed in a read. `TestAConfinedNodesLargeRemainsAreLeftOut` has the bound.
