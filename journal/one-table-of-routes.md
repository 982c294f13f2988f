# A fleet has one table of routes at a time

## The problem

0.6.0 kept a table for each release that had cells. It chose among them by the release on which the gateway believed a cell to be. That belief is a hint, which was built to be safely wrong,
because a node refuses a cell that it does not hold. But nothing refuses a request that names the wrong cell. [A tester showed three ways](bug-paths-cell-depends-on-a-hint.md) in which answered writes vanished from their URL.

## The rule

The table is that of the last release to reach every cell, or of a rollback that skips its stops. A release that takes paths from their cells is not completed until somebody has accepted that.

| option | why not |
| --- | --- |
| A node refuses a path that its own routes send elsewhere | At a stage of 50%, a quarter of the moved paths have their old cell on the new release and their new cell on the old. Both would refuse. |
| Read the lease of each candidate cell | A paused gateway's copy of the tables would be as old as before. |
| Refuse a move at `apply`, unless it has `--accept` | It is simpler than waiting, but `policy.secondPerson` forbids an author's `--accept`. |
| A lease on every fleet's routes | Fleets without routes would pay two GETs a second at each gateway, and a read after each quiet spell. |
| **A lease only for a fleet that has had routes** | It was taken, with three additions. |

## What the lease alone missed

- **First routes.** A gateway that has never heard of routes has no reason to renew anything, and would send `/rooms/a` to the cell `rooms`. First routes come into force only once a later release has every cell.
  So the gateway knows the fleet's newest release, and needs a lease for any node of a later one. A rollback to routes is covered, because any routes in the history make a fleet leased.
- **Two gateways in the same 3 s.** One could write to the new cell and the other then read the old. So a path that has changed its cell waits until 3.15 s after its gateway learned of the change.
  No clock is compared with another, so a gateway that starts later is [told by the leader](bug-new-gateway-waits-for-an-old-move.md) how long ago that was.
- **A request that waits.** A slow upload or a held request chose its cell minutes ago. The courier confirms the path before each attempt, and sockets and streams are closed when their path moves.

`TestAllGatewaysLeadAPathToOneCell` fails without the lease, without the check of the release, and without the wait. Each was taken out in turn.

## Acceptance

A check before the first step was not enough. Cells also reach a release by rescues from a crashing one, and the release would then be completed with nobody asked. So the completion waits too.

A rollback used to move paths back at once, and an automatic one did that with nobody watching. It now waits for acceptance if a path would get another cell.
The first draft counted every move. Then any rollback past an added route would have waited, though such a path only gets 404. So those do not count.

A hold and a move refuse each other. But 0.6.0 may have left a group held on other routes, whose paths the upgrade must not move. A rollback may move paths beside a hold too, since no hold must keep a bad release live. So `Apart` stays for those cases, and goes by the group's members, which are in the record.

## Older gateways

A leader of 0.7.0 sends a gateway of 0.6.0 the one table, but that gateway has no lease. So `apply` refuses a move while the cluster lists one. A rollback is not refused for that.
Gateways of 0.5.0 have [an entry of their own](bug-old-gateway-ignores-routes.md).

## Cost

- No canary tries a new route. A program must serve the old paths until its rollout ends.
- Each gateway makes two GETs a second for each routed fleet that has traffic. A request after 3 quiet seconds waits for one read, and gets 503 if neither the gateway nor the leader can read the store. Files do not wait.
- A bad release that has moved paths stays until somebody accepts its rollback.
- A fleet without routes pays one atomic load and a comparison for each attempt. Each socket has an entry in a map. Nothing was timed.

## What is left

A socket is closed when its gateway learns of the change, and keeps the lease renewed for that. It outlasts a store that is away, so a gateway that reaches neither store nor leader learns late.
So does one that is cut off from the leader at a fleet's first routes, until it gets a request. Neither [delivers a message](bug-socket-writes-to-its-paths-old-cell.md) to the old cell meanwhile.
