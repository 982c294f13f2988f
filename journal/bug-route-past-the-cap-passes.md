# A route past the 128th passed unseen

An independent tester of the gate's fixes (a model) used 150 routes. The later ones shared one route's samples, so busier ones pushed out those of the route that had changed.

A node now keeps 1,024 routes apart. Paths that users can make up still get only the first 128 places. If an app's own routes overflow, `(other routes)` is unfinished.

`TestEachOfAnAppsRoutesHasASampleOrTheRoundSaysSo` shows it.
