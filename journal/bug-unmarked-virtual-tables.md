# L4: Cells that aa98192 imported used each other's full-text index

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After the upgrade, five of six searches got another cell's count, and writes corrupted the indexes.

**Cause.** A connection keeps its parsed schema for the next cell with the same fingerprint, and FTS5's and R*Tree's caches hang
from that. A mark in the header's stamp prevents this. aa98192 knew no such mark, and it was added only at a change of schema.

**Fix.** A stamp is no longer taken on trust. When a connection meets a schema that it does not know, it compares the stamp's
features with `sqlite_schema`, and corrects them for the session. The next write saves that. The schema's cookie is now part of the key,
so this also mends cells in which [a late call](bug-late-call.md) left a table that the stamp lacked.

Raising the stamp's format would have been simpler, but fa2ef7c then refuses the cell, and a rollback must work.

**Not mended.** An index that has been corrupted stays so until `INSERT INTO t(t) VALUES ('rebuild')` (K2.19). Sluice cannot safely run that unasked. An index without content has nothing to be rebuilt from.
One with external content may leave out rows on purpose, such as private ones, and then looks just as a corrupted one does. The two can have the same bytes, so no check can tell them apart. The cause is gone, and the rebuild is a step of the upgrade: `TestAMigrationRebuildsAnIndexThatWasCorrupted` takes it.
A second reader (a model) checked this. It holds for those two kinds. An index that keeps its own content could be rebuilt unasked, which is what the upgrade's step does. That step had advised `rebuild` for the other two kinds as well, and no longer does.

**Cost.** One scan of `sqlite_schema` each time that a connection has to parse it anyway.

**Tests.** `TestVirtualTablesWithoutTheirMarkShareNothing` and `TestTableThatTheStampLacksIsFound` in `internal/node/celldb`.
