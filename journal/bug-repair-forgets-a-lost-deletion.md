# A repair brings back a cell whose deletion was lost

**Found by** a reader of the manual (a model), as KN8. It is open.

**How it shows.** A cell is deleted, and the store loses the only pack that says so. `fleet repair` gives the cell its last whole state, or its senders' letters from before the deletion.

**Why no repair can tell.** Take two runs, in which the lost pack has a commit of the same size: a deletion in one, and a write in the other. All that is left is the same. To keep the state revives a deleted cell in the first run, and to drop it destroys a live one in the second.
The repair keeps it, since the operator can delete it again. Its listing names the cell and the time of that state, before anything is given up. The letter that comes twice has [a proof of the same kind](damage-and-repair.md#what-no-fix-can-do).

| option | why not |
| --- | --- |
| An object for each deletion, as purges and moves have | It costs a second write before each deletion's answer, and names deleted cells in the store. The same fault can take that object too. Not built. |
| Ask the feed's consumer, or a backup | Neither need exist, or be later than the deletion. |

**Test.** `TestKN8ACellWhoseDeletionIsLostComesBack`, which is expected to show it.
