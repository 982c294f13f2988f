# HELD2 and KN31: A purge or a move took a cell out of its held group

**Found by** the audit of 0.6.0, which took it for a limit, and then a tester (a model).

**How it showed.** A cell that had moved away and back was listed in a group and held. Twenty seconds later the purge of its old place ended, the cell left the group, and it got two migrations.

**Cause.** The end of a purge removed the name from the groups as they were by then. That dates from when the record had names.

**Fix.** A purge no longer touches groups. The record has only hashes, and only the fleet file changes them.

**Cost.** A purged cell's hash stays in the record until the file drops its name.

**Tests.** `TestAHoldSaysWhatItKeepsAndOutlastsAPurge`.
