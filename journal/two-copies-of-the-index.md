# H11: The store keeps each entry twice

**Problem.** [One flipped bit](bug-damaged-store-index.md) among the entries of `sluice store`'s index could keep a fleet down for good, and fill the disk. A corrupt block hides which keys it had, so it could not be left out, and Pebble retried its compaction for ever.

| option | verdict |
| --- | --- |
| Record the span of unknown keys, and drop the block. | Listings over that span would fail for good, and an operator would have to guess what to put back. Not built. |
| Keep a sum of all keys' hashes, and mend once what can be read adds up to it. | It still needs an operator with a backup, and never mends if one key is missed. Not built. |
| Correct single bits by the block's checksum. | It does nothing for a bad sector, and can take garbage for a flipped bit. Not built. |
| Write each entry twice, in one batch, under prefixes that never share a table. | Chosen. Entries are small beside bodies, and it needs no operator. |

A read that meets a corrupt block takes the other copy. The mender then writes the index afresh from both. A store without a whole second copy makes one as it starts, so the format's number did not change.

The mender used to wait until a corrupt *body's* object had been put back, and the compaction failed meanwhile. It now leaves that body out, and the object stays damaged.
Leaving out whatever Pebble cannot read would have lost data: a corrupt filter or index in a new table hides the sound bodies in the old tables beneath. So each such body is looked for in the tables one by one.

**A wrong answer that this turned up.** A test that flips a bit in ten places of each table once got "no such key" for a sound object. The cause was in the released mender.
While `IngestAndExcise` replaces the index, a reader can find neither the old tables nor the new. A test of reads beside 30 mendings failed three times of three. Reads now wait for that moment.

**Measured,** on real processes on a busy machine. After 480 MB had been written and deleted, with 6 MB of objects left:

| a bit is flipped in | index | the idle store's processor |
| --- | --- | --- |
| either copy of an entry | 11 MiB | 0% |
| a body | 15 MiB | 0% |
| both copies of one entry | 236 MiB | 172% of a core |

The first tester's case, in which no node started, now serves all 300 cells. What the second copy costs a PUT is not known:
`BenchmarkPut` ran three times on each side, but on a machine so disturbed that 500 writers made from 671 to 13,552 PUTs a second before the change, and from 2,145 to 10,966 after.

**The last row** was [mended later](bug-stuck-index-fills-the-disk.md).

**Tests.** `TestACorruptBlockOfEntriesLosesNothingAndIsMended`, `TestEachCopyMakesUpForTheOther`, `TestMendingKeepsTheSoundBodiesBeneathACorruptTable`, `TestNoObjectIsAbsentWhileTheIndexIsReplaced`, `TestAStoreThatKeptOneCopyGetsItsSecond`.
