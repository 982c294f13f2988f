# FLOW7: A command of 0.5.0 restored a newer backup's runs unheld

**Found by** a tester (a model) of upgrades.

**How it showed.** A backup had a run that had since paid. A standby cluster at 0.5.0 restored it and was upgraded, and the run paid again.

**Cause.** The backup said that it might have runs in a field that 0.5.0 ignores, and kept format 1.

**Fix.** Every backup has format 2, which older commands refuse. Format 1 still opens.
Giving format 2 only to fleets that have had a release with runs would have missed runs that came by an import or a move.

**Cost.** The command of 0.6.0 also reads only format 1. It cannot restore a new backup, or add to a place whose newest backup is new.

**Test.** `TestABackupHasAFormatThatOlderCommandsRefuse`.
