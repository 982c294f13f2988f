# A client that followed a moved cell could reach another one

**Found by** a model that was mending routes, by reading. It was not shown on real processes.

**Cause.** `cell move` did not compare the two fleets' routes. A client keeps its path at the new place, where other routes could give that path to a new, empty cell.

**Fix.** The move is refused before the freeze if any path would reach another cell. A path that reaches none fails loudly, and is allowed.

**Tests.** `TestNoCellMovesToAFleetWhoseRoutesGiveItsPathsToAnother`.
