# A merge that the store refuses

A range whose merged pack passed 5 GiB stopped all compaction on its node. With the limit scaled down to 150 kB, a small range beside it had 60 packs after ten
minutes, and the log said nothing. The client refuses such an upload, but a node retries refusals for ever, since credentials may come back.

The first guess was that nothing bounds a range's size. The controller does split one of over 512 MiB. But a split needs the range's turn, which the stuck merge
kept. So the cure was there, and the retry locked it out.

| option | verdict |
| --- | --- |
| Upload in parts. | A second way to write to the store, for ranges that ought to be split anyway. |
| Skip a merge whose packs add up to over 5 GiB. | After a split or many overwrites the sum is far above the result, so merges that would work would never run. |
| Merge only the newer packs. | All fresh packs must go together, and they alone may be too large. |
| **Give the merge up at a refusal, log it, and rest.** | Chosen. The split then goes ahead, and its halves are merged. |

The rest is nine times as long as the failed attempt, and at least 10 s. Checkpoints still retry, since they have no other way.

## Several packs

That left the range itself uncompacted until it split. A preview is never split, and no range is while the controllers are away. Its history then did not expire, and a purge in it could not end.

A lease is a list of packs, and nothing says that two of them have a cell in common. So a merge now writes one pack for each 4 GiB of cells, and one swap names them all. A cell has
4 GiB at most, and the fifth is for the index. The cells are divided beforehand, by the smaller of each one's size and its blocks' lengths. That may make more packs than are needed, but it is a
pure function, and each pack is still written a block at a time. Giving up at a refusal stays, for a store's quota.

Two rules took a second pack for a sign of overwritten bytes: the one that merges when the newer packs outweigh the oldest, and the one that merges so that replaced bytes expire.
With either, a divided range is merged again for ever. Packs of one merge have the same revision, so both rules now count them as one, and the format is unchanged. A node
built from fa2ef7c reads such a lease, and tries to merge it into one pack, as it would have without the division.

`TestARangeThatIsTooLargeForOneObjectIsMergedIntoSeveral` scales the limit down to 100 kB, and the `Large` seeds divide merges at 150 bytes. No range of over 4 GiB was tried on real processes.
