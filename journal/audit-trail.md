# An audit trail that nothing pushes out

## The problem

Callers' commands shared the last 1,000 places in a fleet's events. An independent tester (a model) exported a cell, ran 1,010 queries, and nothing said any more whose cell it had been. Deleting the fleet
took all its events, and no refusal was kept anywhere.

## Options

**More events.** They are one record that every command rewrites, so its size is each command's cost, and any bound can be reached. The trail is separate objects, which only their age deletes.
The events were mended too: orders and commands on cells have 1,000 places each, and among the latter the commonest gives way.

**Who writes it.** The API's handlers were the obvious place. But an order's event is saved in the same swap as the order, and is copied from there even if its leader dies. Writing the trail where the events are saved, just before
them, inherits that, and shares one object among calls that come together. The price is an entry that can be there twice, which the reader drops, and one more write before a command on cells begins, with a second beside it for the cell's name.

**Cells' names.** A purge promises that the name leaves the store. Rewriting 400 days of objects for each purge is too dear, and would make the trail something that Sluice edits. Hashes alone cannot say whose cell
was exported. So an entry has the hash, and the name is one small object that a purge empties. It is emptied and not deleted, since a late repeat of its first write would make a deleted one again. That costs each purge one read.

The independent check of the promises then found the name of a cell that had never been made. An operator's `cell exec` had named it. That is meant: the attempt belongs in the trail.
The check already lets events name a command's cell, which it knows by the field `cell`. The name's record was a bare string, and now has that field too, so the check passes over it as well.

**Floods.** Anybody who reaches the port can be refused. One limit for all would let a stranger's flood hide the refusal that matters, so each token has its own 16 lines in a batch. In a simulated hour of
36,000 refusals that all differ, the test allows 81 objects of 4 KiB. Every refusal is counted, and one by a named token in the middle is listed.

## Expiry

An admin's token that expires could make one that does not. So a token's children expire no later than it does.

Only a refusal for a token or a role keeps its message. Others can quote what the caller sent, such as a secret that was typed in the place of its name.
