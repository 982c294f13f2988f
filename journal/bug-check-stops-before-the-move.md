# U2, J30: `App.Check` stopped looking at cells long before they moved

**Found by** a review of the journal (a model), and a test that failed now and then.

**How it showed.** The rest of the canary's node moves to a node that holds cells, and such a node runs no `Check`. Cells that were written after their first trial moved unchecked, however long the watch.

**Cause.** Once the cells had passed on an empty node, the holder was sent to the real target and the empty node was retired. The earlier fix for U2, by which a range is looked at again
for each new order, is sound for migrations. But with a `Check` it also made the cells pass and stop passing in turn, as the order went from one node to the other.

**Fix.** The empty node stays, and keeps the order until the cells have moved. So the looks every 2 s and the last look of the handoff run `Check` too. The model of a holder in the
simulation now forgets what has passed when its successor changes, as the real one does.

**What remains:** a cell that is written during or after the last look, which lasts 200 ms, moves on the strength of its earlier trial. Closing that gap would hold every request
for as long as the app's code takes. **Cost:** one more idle node during a watch.

A last look without a time limit was tried. It caught the write of the known issue's script, 3.2 s into the handoff, for 100 cells and a `Check` of 300 ms. It was not kept. The cells that are written during that
look move untried just the same, and in a busy fleet they are as many. Each step would take a whole pass over its written cells, and a handoff gets only 5 s at its first try. A migration that fails after
the move changes nothing in its cell, and is a verdict at once.

## J30: the last writes

**They cannot all be tried before the move.** A trial of a cell's final state can begin only after its last write, and takes as long as the app's migrations and `Check`. So either the cell takes no write for that long, or a later state exists.
With the known issue's `Check` of 300 ms, one cell alone passes the 250 ms that a rollout may keep requests waiting. With a quick one it still costs each step a further append, since a state must be saved before it leaves its node.
A failure could not stop the move either: a node never reopens a range that it has closed. Leaving such a cell behind is no way out, because cells move by ranges, and a busy range would never go.

**So they are tried straight after it.** From the last look on, the giver keeps each written cell's image. Before it answers the handoff, it sends the taker those that no trial has covered. The taker runs the migrations on all of them, and then `Check`.
A failure is a verdict. Before, a failing migration showed only at the cell's next request, which might come after the release's trial. Harm that only `Check` sees never showed, since the inspector excuses a cell that failed before a write.

The taker lacks the old release's `Check`. It excuses a cell that the last trial excused, or that fails in the same way without the new migrations. A release that adds no migration sends nothing, since it changes no cell by taking it.
The next step does not wait for these trials. The cell itself is on the new release by then, and the guarantees say so.

**Tests:** transcript 95, and `TestAStateThatMovesUntriedIsTriedByItsTaker`. That replaces the known issue's test, whose write had to hit the last look by timing.
