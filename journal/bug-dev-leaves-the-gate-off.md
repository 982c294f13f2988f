# `sluice dev` left the gate off for `sluice up`

**Found by** an independent tester who followed the quick start (a model), at 870be305.

## How it showed

After one run of `sluice dev`, `sluice up` in the same folder let the README's bad release go live at once, uncompared and unwatched.

## Cause

Both commands kept their cluster in `.sluice`, and `sluice dev` saves one node, no watch and no rehearsal in the fleet's record.

## Fix

`sluice dev` has a cluster of its own, in `.sluice/dev`. Other commands use the newer of the two context files, and `sluice dev` deletes its own as it ends.

Putting the fleet file back at the end was not built: a kill would skip it, and each save would still be deployed over the data of `sluice up`.

## Cost

`sluice dev` starts once with no data. What it kept earlier is now the cluster of `sluice up`, which needs one `sluice apply` to get its gate back.

## Tests

`TestDevDeploysEachSave`, in test/e2e, checks that nothing lies outside `.sluice/dev`, and that a command in the app's folder finds the cluster.
