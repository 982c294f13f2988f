# H8: Commands about a cell hung when its host froze

**Found by** independent testers of the operator's tools and of partitions (models).

**How it showed.** Clients were served by another node after 2 s. `cell export`, `import` and `delete` had no answer after 150 s, and `query` failed after 45 s, blaming the store.

**Cause.** The controller called the cell's node and waited. A frozen node keeps its connections open. Only a backup's streams watched for a new holder.

**Fix.** Every call to a cell's node ends once another holds the cell, and the client sends it again. That is safe because deletions and imports
[now have keys](bug-cell-delete-runs-twice.md), and because the old node is fenced by then.

An export that has begun is the exception. Its file is whole on the node's disk, and a planned move would cut it for nothing. It fails if the node sends nothing for 20 s.

**Options.** A fixed deadline would end large imports that are well, and still take far longer than a failover.

**Cost.** An import whose cell moves during the upload begins again at once, where it used to be refused at its end.

**Tests.** `TestAReadLeavesANodeThatHasLostItsCell`, and "the node freezes" in `TestAnOverwriteTakesEffectOnceWhateverFailsAfterIt`, in `internal/controller/admin`.
