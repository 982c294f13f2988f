# Running a sample beside another cell's

## The problem

A handler that keeps a request's user in a variable of its process answers rightly for as long as it runs alone. Sealed processes ran one event at a time, so the canary's users were the first to get each other's data. No error shows that.

## What is built

Once in each set, each route's sample runs again in all three processes, with the route's last sample of another cell beside it. **The two take turns, and change at the end of each SQL statement.**
Only the first one's outcome is compared. What differs then, and did not alone, is a `race`. It has the usual repeats, and is confirmed in fresh processes.

It costs three trials of two events for each route, within the tenth of a round that sequences already had. `TestARouteIsRunBesideAnotherCellsRequest` has a release that shares a variable, and one that guards it with a lock.
None of the development set's 11 harmless releases was held, in one run.

| other option | why not |
| --- | --- |
| Start many events at once | They meet by chance, and never on one core. A difference needs a dozen repeats in a row. |
| Run the whole second event after the first one's first statement | It misses a variable that is set later. |
| Compare both events' outcomes | A call to another service, or a goroutine, cannot be laid to one of the two. So an event that calls out is left alone. |

## What it misses

- A race that no statement lies within, and a route that has samples of only one cell.
- If the other event takes over 50 ms for its step, both run freely, since it may be waiting for a lock that the first one holds. In TypeScript a statement blocks its guest, so expect the two to meet only by chance. That was not measured.
- A program of 0.5.0 knows no such trial, and its comparison has none.
