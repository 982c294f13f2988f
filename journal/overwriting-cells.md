# A deleted cell still remembers its requests

**Problem.** Deleting or importing a cell dropped its request ids. The independent check saved a write, killed the node before
it answered, and deleted the cell: the gateway's retry brought the write back. After an import it was there twice.

**Not built.** Waiting for the ids to expire would make a delete take 45 s. Storing only the time of the overwrite, and doubting
every request that is older, fails because a crash sets a cell's age back: new requests would be doubted for minutes.

**Choice.** The new content gets the ids, without their answers, and a retry gets 504 (85b3c89). A deleted cell keeps them in a
database with one byte added. Its odd size marks it as empty, so listing cells still reads none of them. Its wake time removes it.
A cell that cannot be read is overwritten without its ids.
