# L21: A call to the library as its handler returned was lost

**Found by** an independent tester of the library (a model).

**How it showed.** A goroutine called `Mail` or `SetTimer` just as its handler returned. 4% of such calls returned nil and had no
effect, and some cells then failed each later call with "table already exists".

**Cause.** The app and Sluice's own last writes used the session through the same methods, which worked until it was closed. So a call could land
after the wake time was worked out, or after the commit.

**Fix.** The library's functions run within `Call.WhileAppRuns`. The end of the app's function waits for one that is under way, and later ones
fail. They also take turns, so `Mail` and `Delete` from two goroutines cannot both succeed. A late `sluice.Go` is logged.
Cells that were left with such a table are [mended when they are opened](bug-unmarked-virtual-tables.md).

**Cost.** One lock for each call.

**Test.** `TestACallAsTheHandlerReturnsTakesEffectOrFails` in `sluicetest`.
