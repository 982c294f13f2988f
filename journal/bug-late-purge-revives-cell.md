# A purge that waited for a minute brought its cell back

**Found by** an independent tester of clients (a model).

**How it showed.** Five cells purged themselves while the controllers were away for 65 s. The purges finished, and `cell list` had all five names for good.

**Cause.** Every transaction on a marked remnant sweeps its expired answers, and a session's first write makes a remnant an ordinary cell unless the call says otherwise. Only some of the purge's
calls did. The purge then took the cell for a new one, and spared its name.

**Fix.** The sweep itself says that the cell stays empty, if nothing else has written or migrated.

**Options.** Setting the flag in the purge's other calls would have missed `cell inspect`, a query and a restore's reading of mail, which sweep as well.

**Cost.** None. A name that has come back this way goes with a second purge.

**Test.** `TestAPurgeThatWaitsForItsLeaderDoesNotReviveItsCell`, in `internal/node/purging`.
