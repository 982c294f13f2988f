# A release that got cells during a comparison was left out of it

**Found by** a developer (a model), with the seed 83400043 of the simulation's `Compared`.

**How it showed.** An urgent release 5 was taking over a crashed node's range when release 6 was deployed. Release 6 was compared with release 1 alone, and then took the cells of 5, from which it differed.

**Cause.** A try fixes its holders as it begins, and nothing looked again.

**Fix.** A try is unfinished if, at its end, a sound release that it had no set for has cells or is being given some. Such a release also keeps the comparison from being off.

**Cost.** One more try in that case.

**Tests.** The seed failed before, and is now in `TestRunsThatOnceFailed`. `TestAReleaseWhoseCellsAreOnTheirWayIsComparedToo` has a mutant.
