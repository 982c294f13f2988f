# A read-only TMPDIR held up purges

**Found by** an independent tester of the fixes to leaks (a model), as a lead. It came with [the fix of K3.12](bug-uploads-stay-on-host.md), and no release had it.

**How it showed.** A fleet's `TMPDIR`, a tmpfs, was remounted read-only, and its node was killed. New nodes started and a rollout ended, but the dead node could not be removed, and a purge waited.

**Cause.** The supervisor took any failure to delete the node's folder there for data that stayed, even if the folder had no file.

**Fix.** A folder that is seen to have only folders in it holds nothing up. If it has a file, or cannot be read, the purge still waits, since that may be a user's upload. The status names the path and the error.

**Cost.** The empty folders stay.

**Test.** `TestATMPDIRThatCannotBeChangedHoldsANodeOnlyWhileItHasFiles`.
