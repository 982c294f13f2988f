# DATA23: A damaged cell stayed damaged after it was replaced

**Found by** an independent tester of clients and connectors (a model).

**How it showed.** One byte of a cell's pack was damaged. `backup restore --replace`, `cell import --replace` and `cell delete` exited 0, and the cell still got 503. After the deletion, a new write got 200 and could not be read.

**Cause.** A read fetched a window's block from every pack, also from those of which a later commit keeps nothing.

**Fix.** Reads leave those packs out.

**The same mistake.** A merge fetched them too, and so did the archive of history, which needs the bytes that a commit replaced. So the range could never be compacted again, and its writes would in the end have waited for ever.
A merge now leaves them out. History marks the window as lost at the commit that replaced it: a past from before that is an error, and a later one is exact.

A read of the past from after the repair fetched them too, until the next compaction. A tester of the fix (a model) found that.

**Options.** Dropping the cell's whole chapter would also lose what was written after the repair. An empty stroke would give a wrong past with no error.

**Cost.** Once the range is compacted, putting the damaged object back no longer brings that past back. The mark is a new kind of block, which a node of 0.4.0 takes for damage.

**Test.** `TestDamageToWhatWasReplacedHarmsOnlyThePastBeforeThat`.
