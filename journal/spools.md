# A spool on a full disk

**Problem.** An export, an import, a backup, a large restore and a shrinking each work on a scratch file, a **spool**. [An independent check](check-of-sick-and-heavy-fleets.md) found that they failed on a full disk, where requests went on.

| option | verdict |
| --- | --- |
| Evict cached packs, and wait | It helps only if the cache is what fills the disk. The cache gives way by itself anyway. |
| Keep the spool in memory | Only for small cells. |
| Rebuild an export on the operator's machine | The raw file has deleted rows, which must not leave the node. And it would mend only exports. |
| **What the disk refuses goes to memory, and then to the store** | Chosen, and the only one built. |

A spool leaves the disk in pieces of 1 MiB, one by one, so it uses whatever room there is. Each version of a piece has a key of its own, since an upload can land late.

The store would be one more place that a purge must search, also after a crash. So pieces are encrypted, with a key that is only in the memory of one process, and only while the spool lasts. What a crash leaves is noise, and the janitor deletes it.

## What has been seen

A host's file system was kept full under a cell of 157 MiB, on a store of 20 ms. This is one run on a busy machine, so its times are no figures. The three exports had the same rows.

| | s | MB written; read |
| --- | --- | --- |
| an export, before the disk was full | 1.3 | |
| an export | 30 and 43 | 501; 672 |
| an import | 33 | 168; 1,191 |
| a backup of two such cells | 31 | 332; 1,005 |

Pieces travel one at a time, so a cell of 16 GiB would take about an hour. Reading ahead would mend that, and was not built.
