# What happens to deleted bytes

**Problem.** SQLite leaves deleted rows in the file, and never shortens it. An export of a cell that had answered with
`Set-Cookie` held the cookies, although their table was dropped: they had expired earlier, into free pages. An emptied cell kept its size.

**Zeroing.**

| option | result |
| --- | --- |
| `secure_delete=ON` | Not built. It writes and journals each freed page, in memory, so deleting more than a transaction may change would fail: a full cell could not be emptied. |
| `secure_delete=FAST` alone | It leaves whole freed pages as they are. |
| **`FAST`, and after the commit zero the freelist's new leaves without reading them** (8bfabbe) | Deleting 32 MB under a transaction limit of 16 MiB passes, and its patch is little more than the freelist's trunks. |

Zeros are bytes too, and would have added each expired answer's size to an ordinary commit. So a patch's run of zeros shares one
array in memory, and is logged as its length (e08eda3). Packs spell zeros out, since they are compressed. Over 3,000 commits that each
write a row of 94 bytes and an answer of 78, and expire one answer:

| | log bytes a commit, before | after | allocations, before | after |
| --- | --- | --- | --- | --- |
| insert | 786 | 792 | 96 | 91 |
| update | 801 | 753 | 96 | 90 |

I expected that to be all. A random test that looks for deleted rows' markers found two more places. SQLite leaves copies of the rows
that it moves in the gap of a b-tree page, so that is zeroed too. And a large value that takes over pages freed in the same transaction
keeps their old bytes in the slack of its last page. That was left at first, for fear that a stale pointer would zero live data, and
[is zeroed now](bug-deleted-bytes-after-long-value.md).

**Exports** do not rely on any of this, since earlier cells were never zeroed. They are rebuilt by `VACUUM INTO`, which unlike `VACUUM`
keeps rowids. `sqlite_stat4` has samples of rows that may be gone, so it is emptied. The price: a corrupt cell cannot be exported.

**Shrinking.** `auto_vacuum` was not built: it cannot be turned on in an existing file, and adds a page to every cell and a write to every split.
Nor was a rebuild in the deleting transaction: a few live pages can lie in thousands of blocks that only the store has. A cell is
rebuilt in the background from [a copy](large-cells.md), in a turn of its own, once half of it is free and at most 16 MiB is in use. Any use of the cell
notices that, from the header alone. A larger cell keeps its zeroed pages for new rows. A byte of the stamp says that a file's free pages are
known to be zero, so an earlier or imported file is cleaned once.

**The size limit** no longer applies to migrations: one that added an empty table to a full cell failed its reads, and the deletes that would have made room.
