# SERVE16: One long entry that was refused stopped other cells' feed

**Found by** an independent tester of clients and connectors (a model).

**How it showed.** The consumer answered 413 to a POST with one long entry and 20 other cells' short ones. The same POST was repeated without end.

**Cause.** A repeat had a quarter of the failed POST's weight for its room. The short entries fitted in that, and the last entry of a POST may pass its room.

**Fix.** A repeat passes its room only for a lone entry. So each repeat is smaller than the last, until the refused entry is alone.

**A fault of the fix.** It first applied only once the room was below the usual, which a quarter of 1 MiB is not. A tester of the fix (a model) found that.

**Test.** `TestALongEntryThatIsRefusedHoldsUpOnlyItsCell`.
