# A damaged cell that was deleted or replaced went on holding deploys

**Found by** an independent tester of the storage fixes (a model), on real processes.

**How it showed.** A block was corrupt in a range whose merge was due. After `cell delete` or `cell import --replace`, every cell was readable, but the fleet stayed `Degraded`, and deploys waited.

**Cause.** The repair is a small commit, which stays in the log for an hour or more. A merge looks only at packs, where the corrupt block was still live. It failed every 10 s, and each failure was reported as damage.

**Fix.** When a merge meets damage, and the range's tail deletes or replaces a cell, the tail is packed. The next merge then skips the old blocks.

To pack after every such failure would add a pack each 10 s to a busy range that cannot merge, and its writes would soon have to wait. For the same reason nothing is packed early once the range has 24 packs.
Such a range still waits for its usual checkpoint, or for a purge of the cell.

**Test.** `TestAMergeGetsPastTheCorruptBlockOfACellThatWasDeletedOrReplaced` failed without the fix. In the tester's script the deploy now ends 31 s after the repair, for a deletion, and for an import under traffic.

**What is left (SERVE45).** A tester of this fix (a model) had the app delete a sound cell of the damaged range every 5 s. Each failed merge then added a pack, and after four minutes the repair was no longer packed. The rule should ask which cell the merge
failed on, but the error does not say. The script is `lost/deletions_use_up_a_damaged_range.py` in `test/known`.

**Later.** [One rule for damage](damage-and-repair.md) deleted the early packing, since damage holds no deploy.
