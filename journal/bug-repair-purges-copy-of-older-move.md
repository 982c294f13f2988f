# A repair purged a cell that 0.6.0 had moved

**Found by** a tester (a model), on real processes, in the fix that gave each moved cell [a sign](a-moves-sign.md). Version 0.6.0 moved a cell. After the upgrade its `cell move` was run once more, to fill the sign in. Then the packs after the copy were damaged.
The repair listed the cell's last whole state, and purged it. Without the second `cell move` it kept the data.

**Cause.** That state was the copy as it had arrived. A repair drops a copy unless the sign names its move, as the one that is arriving or was opened. A sign that is filled in later cannot know that move, but passed for one that knew.

**Fix.** A sign that is filled in says `Untold`: a copy may have been opened before. A repair then takes the copy that it finds for that one, since any other has been purged. The mark goes when a step or a repair replaces the data.

| option | why not |
| --- | --- |
| Drop no copy while the sign has no `Since`. | A sign that a backup's restore wrote has none either. A copy that one repair had given up would then serve after the next, though its move was called off. |
| Leave the new place's sign unknown. | A move onward must announce its steps in a sign that has the cell's fence. |

**Cost.** One more field in a sign.

**Test.** `TestARepairKeepsACopyThatWasOpenedBeforeItsSignWasFilledIn`, for three commands that fill a sign in. The model of moves draws no sign of 0.6.0, and so missed it.
