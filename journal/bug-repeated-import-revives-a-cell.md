# A repeated `fleet import` brings a deleted cell back (K2.17)

**Found by** a reader of the manual (a model), which states these limits. They are open.

**Cause.** Only the cell remembers its file, and a deletion leaves nothing of a cell in the end.

| option | why not |
| --- | --- |
| Keep the file's digest in what is left of the cell | That lasts only as long as its keys. To keep it for good would keep the name after a purge. |
| Look for the deletion in the history | It ends with `history`, and a purge erases it. It would also refuse an operator who deletes bad cells to import them again. |
| Record each import's cells for the fleet | This could work. It needs a new stored list, and was not built. |

**A fix that was left out.** I built the first option, and ran it on a node in a test. The deleted cell stayed away. But an import with `--replace` then also counted the file as done, and made no cell.
To delete a cell and import it again is the manual's way to mend a damaged one, and is the same three commands as the bug. Any fix must therefore refuse one of the two, or ask for a new `--key`.
That run also showed that the test looked at the count of files, which includes one that is skipped. It now lists the cell.

**A lead that did not repeat.** A plain `fleet import` was once said to have skipped a new cell, on a program of 0.4.0. I ran 67 imports of 2,010 new cells on real processes, starting on such a program,
through deploys, rollbacks to it, resizes and killed nodes. All exited 0, and every cell had its file.

`fleet query` can count twice, or miss, what moves between cells, since no transaction spans two. Even at one moment, with `--at`, a letter may be on its way.
`fleet mail` can miss a cell that is made while it runs, as it must miss one that is made just after.

**Test.** `TestK2_17ARepeatedImportLeavesADeletedCell` shows the first.
