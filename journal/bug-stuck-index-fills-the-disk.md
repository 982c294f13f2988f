# H11: An index that could not be mended filled its disk

**Found by** an independent tester of the storage core (a model). It is what [the second copy](two-copies-of-the-index.md) left open.

**How it showed.** With a bit flipped in both copies of one entry, the index had 236 MiB for 6 MB of objects, and the idle store used 172% of a core.

**Cause.** Pebble repeats a compaction that meets the damage at once, and so never gets to those that would free deleted bodies.

**Fix.** While the mender cannot read every entry, it rewrites the bodies alone whenever they take far more room than is live. They share no table with entries, so that cuts none. Compactions rest for a second before each table meanwhile.
In one run of the test that showed the bug, the index had 14 MiB for 12 MB of objects, and the idle store used 0.3 s of a core in 10 s.

**Options.** Dropping the corrupt blocks would make their keys read as absent, which is a wrong answer. A record of the lost span would also have to save the newer entries within it, which no scan can reach.

**What is left.** The entries themselves are lost, and calls that need them fail until their objects are put back. Listings over them fail for good. Tables of entries pile up, and Pebble stops writes at 1,000 layers of them, so such a store must be replaced.

**A wrong guess.** A test within the package, with 64 MiB of deleted bodies, passed without the fix. At that size Pebble still found turns for the bodies.

**Tests.** `TestAnIndexThatCannotBeMendedFillsNoDiskAndTakesNoCore`, `TestRewritingTheBodiesOfAStuckIndexLosesNothingMore`.

## A second look

**Mended: the stop of writes.** The limit of 1,000 layers was Sluice's own setting, and is gone. `TestAStuckIndexTakesWritesHoweverManyTablesPileUp` had not ended after two minutes with it, and passes without it. Each layer makes reads slower, so such a store should still be replaced.

**The entries stay lost.** A key and its ETag are only in the two copies, so nothing is left to rebuild them from. A third copy would only move the limit.
They give an error, and never a wrong answer: `TestH11AnEntryThatIsCorruptInBothCopiesIsLost`.
