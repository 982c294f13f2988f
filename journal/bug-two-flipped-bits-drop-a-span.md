# A bit that flipped in both copies of the index cost a span of keys

**Found by** a tester (a model), as H11. [The earlier answer](an-index-that-cannot-be-mended.md) stopped the store, and `store accept` then dropped 43 to 197 of 197 keys in its test.

**Cause.** We had held that a corrupt block says nothing, and that a key can be kept only if a scan reaches it. Both were wrong.

**Fixes.**

1. A block's CRC-32C says which bit has flipped, if only one has. Before it stops, the store walks each table by its checksums, puts such bits right, and starts again. It needs no index of the table for that, and tries each bit of a footer in turn.
2. After worse damage, `store accept` reads each key of the span by itself, if any table lists it. That read needs no corrupt block if a newer table has the key, or if the corrupt table's filter rules it out. So no older value can come back.

| damage in both copies | kept of 197, before | now |
| --- | --- | --- |
| a bit of a block | 151 to 154 | 197, with no command |
| a bit of the footer | 0 | 197, with no command |
| more of a block | 151 to 154 | 182 |
| more of the footer | 0 | 0, but for keys in newer tables |

| option | why not |
| --- | --- |
| Mend a whole byte | It has 32 times the candidates, so about one in 4,000 blocks with other damage would be "mended" wrongly. For a bit that is one in 130,000, by calculation. |
| Mend bits before the second copy is tried | The copy is exact, and the mend only very likely. |

**Cost.** A store that meets such damage reads all its tables once, and restarts within its process, so it waits for its controllers to vouch.

**What is left.** A block that is worse off in both copies loses the entries that only it had, as when two sectors fail. So do two adjacent blocks with a flip each, since a mend needs a sound block after it.
If those entries are nodes' records, [a repair now opens their cells](bug-lost-node-record-strands-cells.md).

**Tests.** `TestAFlippedBitAnywhereInATableIsPutRightAndOtherDamageIsLeft`, `TestAFlippedBitInBothCopiesOfTheIndexLosesNothing`, and on real processes `TestABitThatHasFlippedInBothCopiesOfTheIndexCostsNothing`.
`TestAnIndexThatCannotBeMendedStopsTheStoreUntilAPersonAccepts` now flips two bits, and has the same checks.
