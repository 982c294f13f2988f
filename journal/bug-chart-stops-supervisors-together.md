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

**Caused by the fix (SERVE25).** An independent tester of the fix (a model) upgraded one of two zones, and ran `helm rollback --wait`. It reported success, and the zone kept the new image, in 2 of 2 runs.
Helm applies the earlier revision as it was rendered, and its `partition` holds the pods.

**Its fix.** The chart reads the other zones' sets from the cluster, and repeats their present pod templates. So each revision says what really runs, and a rollback replaces what has changed since.
Only a chart that is rendered without a cluster still holds zones by `partition`. `TestARollbackReplacesTheSupervisorsThatTheUpgradeDid` failed before, and the tester's script passes.
Whoever runs Helm must now be allowed to list StatefulSets.

**Still open (SERVE12).** One rollback past several zones' upgrades stops a supervisor in each, as it did in 0.4.0. Helm renders nothing for a rollback, so the chart cannot tell how far one goes.
Every stored revision must either hold a zone, and then be untrue, or let it roll. A hook that refuses rollbacks was not built, since it would also refuse those that mend a gateway or a controller.

## The volume

**How it showed.** Warm copies took an `emptyDir` past its `sizeLimit`. The pod was evicted, and its cells overfilled the next.

**Cause.** That limit is no quota, so supervisors and nodes saw the whole machine's free space.

**Fix.** The volume is a claim that ends with its pod, and so a file system of its own. Telling the supervisor the size would not reach nodes that are already built. A claim in the StatefulSet cannot be added by an upgrade.

**Cost.** Supervisors need a storage class, as controllers did already, and its disks may be slower than the machine's. `size: ""` gives the machine's disk, with no limit.

**Tests.** `TestAnUpgradeStopsOneSupervisorAtATime` and `TestASupervisorsVolumeIsAFileSystemOfItsSize` in `test/kubernetes`. Both failed before. No test has a provisioner of volumes.
