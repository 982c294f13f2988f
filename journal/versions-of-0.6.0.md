# Protocols 6 and 7, and a format 4 that commits do not use

## The problem

0.6.0 adds fields and records that 0.5.0 does not know. A cluster of 0.5.0 must upgrade under traffic, and a rollback to one of its programs must stay possible. The code also had some forty branches for nodes of 0.3.0 and 0.4.0.

## The format

| option | verdict |
| --- | --- |
| Raise the one number, as format 3 did. | A program of 0.5.0 starts only if its host names exactly format 3, and refuses any commit of a later one. That would need a one-way `--upgrade` again. |
| Each object states the oldest format that describes it. | Chosen. Commits stay at 3 and records at 2. Format 4 is for an object that 0.5.0 must neither read nor rewrite. New keys need no number, since old code never opens them. |

## Older controllers

A controller of 0.5.0 would drop `strictReads` and `keepSamples` from a fleet's record. Writing that record in format 4 would stop it, but also the gateways of 0.5.0, which are upgraded after the leader and read the same record.
So we reused what shut 0.4.0 out. The leader's record has a grace that 0.5.0 takes for a century, and a fleet's record an epoch that it takes for a later leader's.

Our first try derived both numbers from the protocol. Two tests of upgrades then hung: they raise the protocol of a build and go back, and the earlier build never led again. The numbers now change only by hand.

## What went

The gate on format 3 with `Progress.Upgraded`, the refusals of outdated nodes in backups, imports, restores and rotations, the command's question whether its leader checks versions, and a few fields that only protocol 4 read.

A second reader (a model) found two fields that we had wrongly deleted with those. Only protocol 4 and 5 lacked `CallsRoll` and `KnowsWithdrawn`, but a leader of 0.5.0 looks for both, so they are still sent.

Another trap: `Outdated` compared a node's protocol with the newest. Raising the number would have made it refuse `fleet import --replace` on every program of 0.5.0.

`deploy --upgrade` is still accepted, and does nothing. The manual of 0.5.0 tells scripts to pass it, and nobody would gain if they failed.
A verdict about formats in a stored record is still told from a real one, since that is data.

Nothing checks that every running app is at 0.5.0 before the roles are upgraded. It is the changelog's first step.
