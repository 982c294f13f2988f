# A command of another version was accepted, and did half of its work (MIX1, MIX5)

**Found by** an independent tester of the operator's tools, and a reviewer of the causes (both models).

**How it showed.** The command of 0.3.0 made a backup of a newer cluster and exited 0. Restored, that backup lost some letters and repeated others. Its dry run passed a release that differed.
The other way round, a new command's `--where` was ignored by an old leader, and its `apply` dropped settings.

**Cause.** Any two builds that shared a protocol could make every call. But each side ignores JSON fields that it does not know, and a backup's cut is made by the command.
So "shares a protocol" said that a call would parse, and not that it would mean the same.

**Fix.** A call needs the same protocol on both sides, unless its path is in `acrossVersions`. Those calls watch an upgrade, drain a host, pause and roll back. A new path is refused by default.
The leader refuses an older or newer command. A released leader cannot be changed, so the command states only its newest protocol in such calls, and that leader's own check refuses it.
A caller that states no protocol, such as `curl` or the dashboard, is served as before. `takes-keys`, which only the command of 0.3.0 called, is gone.

The work that followed 0.4.0 still called itself 0.4.0, with protocol 5, and testers found two bugs between the two within minutes. Now a test fails unless the changelog's newest version has a protocol of its own.

**Options.** Refusing unknown fields would have covered requests, but neither answers nor the backup's cut. Dropping protocol 4 would have stopped apps of 0.3.0, which a cluster of 0.4.0 may still run.

**Cost.** Deploys and backups that have the old command fail from the leader's upgrade until they get the new one.

**Tests.** `TestACommandOfAnotherVersionOnlyWatchesAndRollsBack` runs 0.4.0 against this build, both ways. `TestACommandOfAnotherProtocolIsRefusedAtEveryOtherPath` tries every path, and `TestThisVersionHasAProtocolOfItsOwn` reads the changelog.
One tester's script used the new command to set its fleet up, which is now refused. Its replacement sets up with the old one.
