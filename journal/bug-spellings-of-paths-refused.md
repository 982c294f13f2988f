# PATH7 and VIEW1: Paths were refused with no reason, and a move was called a deletion

**Found by** testers (models).

**How it showed.** The fleet file refused `./public`, `public/` and `/index.html`, and gave no useful reason for `rooms/{id}`, `{room-id}`, `**` or an unquoted `{id}`.
The dashboard explained `other cell` as "the deletion of the cell", seen in "0 of 0" samples.

**Cause.** Assets' paths were checked before they were cleaned, and several faults shared one message. The dashboard's legend went by a difference's path, and `cell` has two meanings.

**Fix.** The paths are cleaned, and each fault has its own message. The legend explains the kind, and shows no samples for it. It cost nothing.

**Tests.** `TestAssetsTakeTheUsualSpellings`, `TestAFileWithABadFrontDoorIsRefused`, `TestTheDashboardExplainsAChangeOfRoutes`.
