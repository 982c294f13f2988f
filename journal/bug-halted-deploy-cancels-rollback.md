# A halted deploy cancelled the last one's rollback

**Found by** an independent tester of the gate (a model), at 870be305.

## How it showed

Release 2 had `--rollback-on-failure`, and every cell. In its minute on trial, release 3 was deployed and stopped in its rehearsal. Release 2 was then judged bad, and every cell stayed on it.

## Cause

The planner looked for the flag and the verdict only on the newest release.

## Fix

`OwedRollback` looks back as far as the last release that reached every cell, or the last rollback. A newer release holds that rollback off only while it goes on by itself, since it may be the cure.

## Tests

`TestAHaltedDeployDoesNotCancelTheRollbackOfTheLast`, in internal/sim.
