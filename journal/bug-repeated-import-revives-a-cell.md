# A repeated `fleet import` brings a deleted cell back (K2.17)

**Found by** a reader of the manual (a model), which states these limits. They are open.

**Cause.** Only the cell remembers its file, and a deletion leaves nothing of a cell in the end.

| option | why not |
| --- | --- |
| Keep the file's digest in what is left of the cell | That lasts only as long as its keys. To keep it for good would keep the name after a purge. |
| Look for the deletion in the history | It ends with `history`, and a purge erases it. It would also refuse an operator who deletes bad cells to import them again. |
| Record each import's cells for the fleet | This could work. It needs a new stored list, and was not built. |

`fleet query` can count twice, or miss, what moves between cells, since no transaction spans two. Even at one moment, with `--at`, a letter may be on its way.
`fleet mail` can miss a cell that is made while it runs, as it must miss one that is made just after.

**Test.** `TestK2_17ARepeatedImportLeavesADeletedCell` shows the first.
