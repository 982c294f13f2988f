# CI starved its own clusters, and a test raced with its client

**Found by** CI, which failed in two tests on a commit that had passed on another run. That run had reused the cached results of many packages, so its load was far lighter.

## A rollout that wakes cold cells

**How it showed.** `TestARolloutEndsWhileTrafficWakesColdCells` had 26 of 5,845 requests refused: "the cell has too many requests waiting" and "the request waited too long for
its cell". The events show that filling the cells took 23 s. It takes 2.8 to 3.5 s on a machine with room (48 runs).

**Cause.** The nodes were short of processor time. With four such clusters and 16 busy loops on four cores, filling took 10 to 15 s, and 8 of 20 runs had the same refusals, all before
any rollout. A timer around each phase of a transaction showed the time in the handlers, 0.1 to 1.2 s each. The hottest cell gets about 18 requests a second, so its queue grew until
the node shed load, as it should. CI ran every package at once, 16 clusters, cold compilers and the simulation, on 32 cores.

**Wrong guesses.** A slow disk: these clusters keep their files in memory. Heavy commits that overtake each other while they wait for a checkpoint: the longest such wait was 0.9 s.

**Fix.** No test's limit, timing, workload or seed changed. `.ci/run` now runs in stages: compiling and lint, the plain packages, the clusters, the race detector, and last whatever
has no clock to keep up with. `AwaitTurn` gives each cluster three cores, not two.

## A change that a deposed leader took

**How it showed.** `TestAChangeThatADeposedLeaderTookReachesItsSuccessor` failed under the race detector.

**Cause.** The test set the client's addresses without its lock. A probe returns at the first leader's answer, and its other goroutines still read the addresses. 480 runs in a row passed.
With 24 processes at once, it and its sibling failed 12 times in about 2,700 runs, always with this race.

**Fix.** The three tests that do so take the lock. They then passed 960 runs each, 12 processes at once.

## Cost

A whole run takes 23 minutes with warm build caches. The simulation's race checks run beside the stages on a few cores, so a package may now take 45 minutes, not 30. No cached result is reused.
The product is as it was: a node that is starved still refuses requests.
