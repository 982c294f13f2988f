# A purge waited for as long as the cell's earlier fleet was older

**Found by** a tester of the operator's tools (a model).

**How it showed.** With fleets 7 minutes apart, a purge took 1,089 s against 661 s.

**Cause.** The records of senders have a range's age, which a move and a backup carried into another fleet unchanged.

**Fix.** A move shifts them to the new range's age. Every overwrite lowers any that is in the future, and a deletion is one, so cells that 0.6.0 moved or restored are mended too.

**Tests.** `TestAPurgeDoesNotWaitForTheAgeOfTheCellsEarlierFleet`.
