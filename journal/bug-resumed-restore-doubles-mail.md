# A restore to a time that is cancelled and run again leaves letters arrived and unsent

**This is not fixed.**

**Found by** an independent tester of the operator's tools (a model).

**How it shows.** 300 cells make 150 payments by mail after a time. `fleet restore --at` that time is cancelled, and run again. All 300 cells go back, but 41 payees end up credited and no payer debited.
The letters are listed as `extra`, and the command exits 0. It needs no fault and no traffic. By reading, `cell restore --at` followed by `fleet restore --at` the same time does it too.

**Cause.** Each step is right by itself. The cancel settles mail, so a sender that has not gone back delivers its letters again to a recipient that has. The second run takes the sender, and leaves the
recipient as `already-undone` (`undoSince` in `protocol/undo`), since a repeat must keep what was written after the first restore. The letter that arrived again is among those writes.

**Options.** None has been built or tried.

| option | against |
| --- | --- |
| A cancel delivers nothing again from cells of its plan that it has not reached | If the restore is never run again, those letters are lost, or their recipients stay held for good. |
| The second run takes every cell again | Cells lose the writes since their first restore, which is what a repeat promises not to do. `--again` does this, and by reading ends with no broken letter. |
| The second run takes a restored cell again if it has had a letter whose sending the plan undoes | It keeps the cut, but such cells lose their later writes, and their own later letters may draw in others. Planning would have to read mail, and repeat until nothing is added. |
| The same, but only for a cell with no other write since | It loses nothing, and mends a quiet fleet. A commit does not say that it came from a letter which was delivered again, so that needs a new origin. Under traffic some letters stay broken. |
| Refuse the second run if it would break letters, unless `--again` or a choice of cells is given | It is the smallest change, and makes the operator choose between the two losses. Each such restore must open its cells to count letters first. |

The last two together seem best.

**Until then,** look at `--list` before running a cancelled restore again. If it names `extra` letters, add `--again`, or undo the cancelled restore first.
