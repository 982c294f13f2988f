# Moving a large cell out and in

**Problem.** A cell may have 1 GiB, but an import had to fit in an eighth of the node's memory, and was one entry of the log, behind which
every other cell's writes waited. An export held its cell for the whole copy, under the handler's time limit.

**Out.** A snapshot in the engine was not built: it would have to pin packs against compaction and sweeping for as long as a reader likes.
The node copies the cell to a nameless file in turns of 20 ms instead, and each turn first applies the patches committed since the last (e6d6962).
That ends however fast the cell is written to, which copying changed blocks again would not. It costs an ordinary transaction one atomic load.
Commit numbers show a missed patch, and the copy then starts again. The export is rebuilt from the copy, so the disk needs room for two.

**In.** Several commits were not built: a failure halfway would have destroyed the cell that was being replaced. The file is checked and migrated
on disk, and the engine saves it as a pack of its own (6d6e25f). The log is applied after all packs, so the range is checkpointed first. The
lease's swap is the commit point. The upload held the range's turn, and gave way to a handoff or a split, until [every large commit took this way](large-commits.md).
The store's client retries an upload for ever, so a source that fails has to end it. Up to 1 MiB still goes through the log, in one round trip.

On `sluice up` with `limits: {handler: 1s, memory: 512MiB}`, a cell of 910 MiB went in and out. The node's peak resident memory was 65 MiB after the
import, and 384 MiB after the export had filled its cache.

**What an import refuses.** Rather than list what this SQLite lacks, it compiles a `SELECT`, `INSERT`, `UPDATE` and `DELETE` on each table and view, which
compiles every trigger. A `user_version` beyond the app's migrations is refused, but after a rollback a cell rightly has one. So such an export
repeats the number in the header's reserved bytes, and is accepted while the two agree. That was too narrow: a cell exported from a new
release was refused by a node of the old one, in mid-rollout or after a rollback, which a run under faults found. The controller now tells the node
the most migrations that the fleet has had.
