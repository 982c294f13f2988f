# A spent counter passed for no change

A tester (a model) found this while reading the change that has `--before-release` pass over a risen counter of `AUTOINCREMENT`.

**How it showed.** A release added a row with the largest id, and deleted it. Every later insert into that table failed with "database or disk is full". The restore counted the cell among those with only other writes, and not even `--include-unknown` took it. A program of 0.6.0 took it.

**Cause.** An ignored insert raises the counter too, so every rise had been ruled harmless.

**Fix.** A rise of over 2³² is `Unsure`, so the cell is named, and `--include-unknown` takes it. It is not `Different`, since an ignored insert with an id of its own can make such a leap, and to take that cell would lose its later writes.

**Cost.** A cell with such an insert is named for nothing. A smaller rise that matters to an app still passes.

**Test.** `TestNumbersThatAnAppReliesOnCount`.
