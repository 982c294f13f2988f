# `sluicetest` ignored a fleet file's routes

**Found by** a tester (a model).

**How it showed.** `/rooms/plans/notes` reached the cell `room.plans` on a cluster, and the cell `rooms` in the kit, with no error.

**Cause.** `Start` copied only the file's limits into the release.

**Fix.** It copies the routes too. That cost nothing. The kit still serves no assets, since it is given no folder.

**Test.** `TestAFleetFilesRoutesChooseTheCell`.
