# DATA17: A long backup kept the copy of a cell that had been deleted and made again

**Found by** the author of [an earlier fix](bug-backup-lost-letter-to-deleted-cell.md), and shown on real processes by an independent tester (both models).

**How it showed.** During a slow backup, documents got their first letter, which deleted them. Twelve minutes later their names were used again. In the restored backup 19 of 40 letters had left their senders, and the old documents were back.

**Cause.** A survey knew a cell by its name and its mail. Once the remnant had expired, neither told the new cell from the old.

**Fix.** A node notes the second of each cell's last commit that kept nothing of its file. A survey has that, a copy has the second of its last commit, and an older copy is read again.
After a move the node knows only a later bound, from the packs, which at worst has a cell read once more.

A round that outlasts a remnant no longer counts as quiet unless delivery is paused. A backup of over ten minutes from nodes of 0.4.0 warns that its mail may not be whole.

**Options.** Commit numbers can start afresh once a cell is forgotten. Surveys beside the copying would miss what happens while the command is suspended.

**Cost.** A survey carries 11 more bytes for each cell, and the command keeps a number for each.

**Tests.** `TestABackupHasNoOlderCopyOfARecipientWhoseNameIsUsedAgain`, `TestAnImageSaysWhetherItsCellWasMadeAgainSinceAnother`.
