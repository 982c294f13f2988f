# Sluice's own copying made sound hosts slow

**Found by** an independent tester of scaling and the gate (a model), at 870be305.

## How it showed

On links of 100 Mbit/s, a drain's target was called slow after a few seconds of copying. The copy was thrown away and begun on the next host, and the drain never ended.
After a host's death, the host that was restoring its cells was emptied, so they were evicted twice.

## Cause

Pulses wait in the same queue as the copy. Only a host's own processor time counted as its own load. And a spare on a slow host was dropped even if the host was not to be emptied, so none of the limits on emptying applied.

## Fix

A host's network and disk are not held against it while cells' files move to or from it at 1 MiB a second or more. That covers copies for a step, restores and warm copies.
A copy that has begun goes on, unless its host is to be emptied.

Excusing every host that is restoring was not built. A restore over a link that loses packets may never end, and that host must still be emptied.

## Cost

A host that is really slow, but still copies that fast, is named only once the copy has ended.

## Tests

`TestCopyingExcusesAHostOnlyWhileItLasts`, in internal/controller/slowhost. `TestOnlyABriskRestoreExcusesItsHost` and `TestACopyGoesOnAtAHostThatIsNotToBeEmptied`, in internal/controller/plan.

## A recovery was not excused

An independent tester of the controller's fixes (a model) found that the host which read a dead node's log was called slow after about 4 s, on links of 16 and 50 Mbit/s. The recovery began again elsewhere.
With 90 MB at 16 Mbit/s that took five tries and 136 s, where the bytes need 45 s.

A taker's host is now excused while its recovery is under way (`TestARecoveryExcusesItsTakersHostWhileItLasts`). No pace is asked for, since no report shows one, and a recovery that keeps failing goes to another host anyway.
A host that is really slow is named only once the recovery has ended.

A tester of the mend (a model) still had the recovering host emptied in 1 of 2 runs, when the leader changed in mid-recovery. That is open as SERVE1, with its script in `test/known`.
