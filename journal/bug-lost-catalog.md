# L19: A damaged catalog lost a range's history for good

**Found by** an independent tester of the storage core (a model). One bit of a catalog was flipped, a compaction ran, and the catalog was put back. The past was then "outside the history".

**Cause.** A compaction must go on whatever happens to history. It took a catalog that it could not read for an empty one, and the sweep then deleted every part.

**Fix.** The new catalog begins with a stand-in: a volume whose only part is the unreadable catalog. Reading that far back is damage, and names the object. Once the object is back, readers see its volumes in
the stand-in's place, and the next compaction saves them flat. While a catalog has a stand-in, the parts that it may hide are not swept. A stand-in expires like any volume. A purge [takes each stored part for a volume](bug-purge-erases-hidden-next-life.md).

**Cost.** No new format: a stand-in is a volume of no bytes. An app built with fa2ef7c that holds the range meanwhile still sweeps the hidden parts.

**Test.** `TestThePastIsBackOnceItsCatalogIs`.

**Options.** To fail the compaction is simpler, but packs would pile up for as long as the object is away.
