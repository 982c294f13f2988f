# Each new gateway took an old change of routes for a fresh one

**Found by** a tester (a model), who tried the [one table of routes](one-table-of-routes.md).

**How it showed.** Long after a fleet had got its first routes, each gateway that started held its first requests for 3 s.
It then asked the former cell for each request's key, for ten minutes. After first routes, all of `/rooms/ID` has the one former cell `rooms`. While that cell's node was paused, 28 of 28 keyed writes to other nodes hung.

**Cause.** A gateway timed a move from when it had learned of the move itself, and the former table stays in the history for 25 releases.

**Fix.** The leader tells gateways for how long it has known the paths to keep their cells. That is a duration, so no two clocks are compared, and a delay only makes it too short.
A date in the record would outlast a leader, but a wrong clock could then shorten the wait.

**What is left.** The look itself is needed for ten minutes after a move, and for that long keyed writes depend on their former cell's node. A gateway that starts within ten minutes of a change of leader still makes it for the rest of those.
A gateway could remember that a former cell has no keys at all, but no node can say that yet, and a node of 0.6.0 never will. That was not built.

**Test.** `TestANewGatewayTimesAMoveFromWhenItsLeaderLearnedOfIt`.
