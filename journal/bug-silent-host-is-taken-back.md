# A silent host was said to have been well

**Found by** the simulation, at seeds 7710142 and 9500028 of `Sick`.

## How it showed

A slow host ended as unreachable and not as slow. In one run it was logged as having been well through its probation.

## Cause

There were two faults.

- A silent round extended a probation by one second, however long the round had taken. And a silent host's probation could be cut short to make way for another slow host.
- The simulation pauses a host for four fifths of each second. Turning that off and on within a second started a second series of pauses, which filled the gaps of the first. The host was then frozen, not slow.

## Fix

A silent round extends a probation by its real length, and only a host that answers makes way. The simulation keeps one series of pauses for a host. Its checks are unchanged.
Seed 9500028 passes only with that change to the simulation, which an independent tester (a model) checked and found right.

## Tests

`TestASilentHostIsNotTakenBack`, in internal/controller/slowhost, and both seeds in `TestRunsThatOnceFailed`, in internal/sim.
