# A stage was overdrawn after an urgent release

**Found by** the simulation, at seeds 7710026 and 9600009 of `Compared`.

## How it showed

An `--urgent` release was superseded, and two staged releases followed. Together they had 72% of the cells at a manual stage of 40%.

## Cause

Releases that have not passed a stop share its cells, so a new one first takes those of the release that has passed the fewest stops. An urgent release has only one stop,
so it tied with a release that stood at its first stage. The newest took the urgent one's cells, and left the other's exposed too.

## Fix

An urgent release that has passed its canary counts as having passed every stop, as the simulation's oracle already had it.

## Tests

`TestTheReleasesAfterAnUrgentOneShareAStage`, and both seeds in `TestRunsThatOnceFailed`, in internal/sim. Only the second seed still failed just before the fix.
