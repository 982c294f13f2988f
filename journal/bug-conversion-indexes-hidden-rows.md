# A conversion of times put drafts into a search (TSQL1)

**Found by** a tester of [the fix of SQL1](bug-printed-conversion-fires-triggers.md) (a model). No release has had it.

**How it showed.** An app's triggers indexed only published posts. After `UPDATE posts SET created = sluice_time(created)`, its search found the drafts too. It did so even when the statement converted another table.
A contentless index kept the old time's words, and went on finding a post that had been withdrawn.

**Cause.** The conversion fires no trigger, so it rebuilt each FTS5 index of external content that had a column of that name. A rebuild indexes every row. Only the triggers know which rows belong in the index.

**Fix.** Nothing is rebuilt. For the conversion, each update trigger of its table gets a `TEMP` twin, which SQLite fires although triggers are off. A twin has only the statements on those full-text indexes that the triggers give a converted column.

| option | why not |
| --- | --- |
| rebuild only if the column is indexed and the table is the converted one | It still indexes the drafts, and a contentless index cannot be rebuilt. |
| have the authorizer ignore a trigger's other statements | It cannot skip a `DELETE` or a `RAISE`. |
| keep the statements on every virtual table | A trigger that deletes a vector and queues its renewal would only delete it. |

`UPDATE OR ABORT` overrides a trigger's `INSERT OR REPLACE`. So where there are twins, that form is tried in a savepoint, and the statement then runs as it was written.

**Cost.** Such a table is updated twice, and `cell exec` counts the rows of both times. An index that handlers keep without triggers is not told, as in 0.6.0.

**Test.** `TestAConversionKeepsEachFullTextIndexAsItsTriggersWould`.
