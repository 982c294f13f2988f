# K3.9: A cell's name outlasted its entries in the audit trail

**Found by** a reading of the manual (a model).

**How it showed.** After 400 days a command's entry was deleted. The name of its cell stayed in the store, where no command could show it.

**Cause.** A name is an object of its own, which did not say when it was last used.

**Fix.** It has the day of its last command. Before a batch is deleted, each name in it is emptied unless a later day has used it.

**Cost.** One more write for a cell's first command of a day, and one read of each batch as it expires. An entry can lack its name in its last day.
A name that only 0.4.0 has saved has no day, and so stays until a purge, or until 400 days after its next command.

**Test.** `TestANameGoesWithTheLastEntryThatHasIt`. `TestK3_9ANameWithoutADayOutlastsItsEntries` shows what is left.
