# K3.9: A cell's name outlasted its entries in the audit trail

**Found by** a reading of the manual (a model).

**How it showed.** After 400 days a command's entry was deleted. The name of its cell stayed in the store, where no command could show it.

**Cause.** A name is an object of its own, which did not say when it was last used.

**Fix.** It has the day of its last command. Before a batch is deleted, each name in it is emptied unless a later day has used it.

**Cost.** One more write for a cell's first command of a day, and one read of each batch as it expires. An entry can lack its name in its last day.

**Names without a day.** 0.4.0 saved none. Every 30 days the leader reads all names, and gives those the day of their last entry, for which it reads the trail once.
It also empties any name that is past its time, as one is whose last batch was lost or damaged. To date a name only as a batch of it expires would read the whole trail each time, and miss those.

**Tests.** `TestANameGoesWithTheLastEntryThatHasIt` and `TestANameWithoutADayOrWithoutAnEntryExpiresToo`.
