# Beside a lost catalog, a purge erased the history of its name's next cell

**Found by** a developer who read the purge's code beside that of [a lost catalog](bug-lost-catalog.md) (a model). Tests in simulation then showed both ways.

**How it showed.**

- A purged name was used again and deleted while the purge lasted, in a range that had lost a catalog at any time in its history. The second life could not be restored.
- The second life's own history lay behind the stand-in. Once the catalog was put back, a read of its past gave a later state.

**Cause.** The purge took any damage in a cell's history for the gaps of an unfinished erasure, and so for "no later life". And the eraser took every part that the catalog did not name for an abandoned one.

**Fix.** The purge searches for the earliest second from which the history can be read, and looks for a life there. The eraser orders the parts that a stand-in may hide by their revisions, and keeps what follows
the cell's last emptying, as it does with named volumes. Its later sweeps leave those parts alone for a cell that exists.

**Options.** Waiting for the catalog would stop every purge in that range for up to the whole of `history`.

**Cost.** About 30 reads of the cell's steps for a purge beside damage. Two corners remain, each of which needs the catalog to be lost within minutes of the purge. An upload that lands late among the hidden parts stays
until the catalog is back or has expired, if the name is in use. And a second life that lies wholly among them, and has been deleted again, is erased.

**Tests.** `TestAPurgeSparesANextLifeThatHasEndedBetweenItsRounds` in `internal/node/purging`, and `TestAPurgeSparesTheNextLifeThatALostCatalogHides` in `internal/sim`.
