# A migration passed with no word that the largest cell was left out

**Found by** an independent tester of the comparison's fixes (a model).

**How it showed.** Among cells of 5 to 25 MB, a migration deleted rows that only the largest had. In 1 of 12 dry runs it passed with no difference, and nothing was listed as not compared.

**Cause.** All large cells shared one shape, so the smallest could meet it and use up their time. The others were skipped for lack of time, which is not listed once a route has had a trial.
The new test showed a third cause. Once a route has 32 sorts, further ones share a key, which had lost the mark of a large cell. So beside 32 other cells, none might be due.

**Fix.** A new migration is due on a large cell of each size, by powers of two, however many sorts there are. A large cell that is skipped for their share of the time has a reason of its own, which is listed.

**Cost.** A release with a new migration has a few more large trials, which can take a second try. A cell can still stand for one of up to twice its size.

A migration that writes over 48 MiB in one cell cannot be compared, and waits at `sqlite.bytes` until it is accepted. That rule is older, but the large cell used to get its trial only by chance.
A sound migration that doubles a cell of 30 MB was held in 2 of 2 dry runs, as `unfinished`, since its repeats did not fit. With 20 MB it passed. The hold stays, since nothing of that write has been seen.

**Tests.** `TestANewMigrationIsDueOnALargeCellOfEachSize` and `TestALargeCellThatIsLeftOutIsListedBesideOnesThatWereCompared` failed before.

## Among many small cells

Another tester of the gate (a model) put cells of 6 and 20 MB among 300 small ones, and a migration that deleted rows of the first passed. A round chose its cells evenly by rank, so only the largest large cell became a sample.
It now also takes the largest of each size. `TestALargeCellOfEachSizeIsChosenAmongManySmallOnes` failed before.

## A cell that is too large to try

The same tester put the rows in a cell of 40 MB, which no round chooses, and nothing said so. Choosing it would have listed it at each deploy, even with no new migration, and its skip would have counted as the route's trial.
A holder that has such a cell now notes it once it has seen that the release adds a migration, under a reason that counts as no trial and holds nothing. The cell is still not compared.
`TestACellThatIsTooLargeToTryIsListedOnlyForANewMigration` fails without the fix.

## A cell whose sample lacked room

A tester of these fixes (a model) rewrote two cells of 3 MB until their requests' samples had filled the samples' memory. A migration that deleted a row of one then passed, in 3 of 3 runs, and nothing was listed.
A sample counts its cell's unpacked commits, and one that did not fit was dropped unsaid. A migration's sample is now kept without that state, and meets its cell as that is by then.
`TestAMigrationsSampleThatLacksRoomIsKeptWithoutItsCellsState` failed before, and the tester's script now has the release held.
