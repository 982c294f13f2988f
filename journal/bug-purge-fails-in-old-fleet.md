# A12, S6: No purge ended once many relays or nodes had come and gone

**Found by** independent testers (models).

**How it showed.** After 80 relays, or 5,000 lost nodes, every purge failed for good.

**Cause.** A role lists at most 5,000 keys, and each dead lane leaves 64 seals. The simulation had no such cap.

**Fix.** Listings go by pages, and busy lanes are found by markers that their relays renew. The options are in [purge-job.md](purge-job.md).

**Cost and limits.** A busy lane makes one more PUT every 5 s. Listing logs still takes a request for each 1,000 lost nodes.

**Tests.** `TestAPurgeEndsAfterManyRelaysAndNodesHaveComeAndGone` in `test/faults`, `TestFindingTheBusyLanesCostsNoMoreAfterManyRelaysHaveComeAndGone`
in `internal/sim`.
