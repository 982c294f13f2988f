# SERVE12: The chart stopped every zone at once, and had supervisors evicted

**Found by** an independent tester (a model), on a real control plane with a stand-in for the kubelet.

## Zones

**How it showed.** With three zones of one supervisor, `helm upgrade` stopped all three. Writes waited up to 20 s, and some got 503.

**Cause.** Each zone has a StatefulSet, which rolls by itself. A disruption budget does not limit that.

**Fix.** With several zones, each set's `partition` holds its pods, but for the one that `supervisor.updateZone` names. Helm's notes list the zones that were left.

| option | verdict |
| --- | --- |
| One set, whose pods read their zone from a label | Kubernetes copies that label by default only from 1.35. The change would also delete all the old sets at once. |
| Supervisors take turns after `SIGTERM` | Their grace periods all run meanwhile. |
| A hook that rolls the sets in turn | It needs rights in Kubernetes, which Sluice never calls. |

**Cost.** An upgrade takes one command for each zone, and one that names no zone replaces no supervisor.

**Caused by the fix, and open (SERVE25).** An independent tester of the fix (a model) upgraded one of two zones, and ran `helm rollback --wait`. It reported success, and the zone kept the new image, in 2 of 2 runs.
Helm applies the earlier revision as it was rendered, and its `partition` holds the pods. The fix stays, since without it a rollback too would stop every zone at once. No mend was tried. Its script is in `test/known`.

## The volume

**How it showed.** Warm copies took an `emptyDir` past its `sizeLimit`. The pod was evicted, and its cells overfilled the next.

**Cause.** That limit is no quota, so supervisors and nodes saw the whole machine's free space.

**Fix.** The volume is a claim that ends with its pod, and so a file system of its own. Telling the supervisor the size would not reach nodes that are already built. A claim in the StatefulSet cannot be added by an upgrade.

**Cost.** Supervisors need a storage class, as controllers did already, and its disks may be slower than the machine's. `size: ""` gives the machine's disk, with no limit.

**Tests.** `TestAnUpgradeStopsOneSupervisorAtATime` and `TestASupervisorsVolumeIsAFileSystemOfItsSize` in `test/kubernetes`. Both failed before. No test has a provisioner of volumes.
