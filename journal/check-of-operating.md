# A check of operating a cluster

An independent tester (a model), who wrote none of the code, used builds 7c1f1110 to d5df290b as an operator. All roles were real processes on one busy machine, so no time here is a figure.
It found no lost write and no wrong answer. Two runs failed: one for a fault in growth, and one most likely for a fault in the rig.

## With only the manual

A script made one request fail in a hidden cell of 200. Three rollouts and a rollback followed. `sluice logs --since` and the dashboard both gave the cell, the request's id and the stack.
But the manual said only how to search by an id or a cell.

From the manual, the tester expected this. New nodes start, and rehearse for 5 s. A canary takes 2% of the cells for 10 s. Then one node's cells move in each step, and a minute's trial follows.
A rollback is a new release of an earlier program, with no rehearsal or canary.

The events agreed, with three surprises. The canary stood for 11 to 16 s, since it had few requests. The events call it `stop 1`. And a rehearsal that passes has no event. The manual now says all this.

## Promises

| promised | tried | seen |
| --- | --- | --- |
| A rotation fails no request, and restarts nothing. | Twelve rotations with TLS, under writes to a Go fleet, a TypeScript fleet and a preview. Each role had its own copy of the file. | Of 49,162 requests, 24 failed, all when every process was killed. Each acknowledged write was there once, in order. |
| It goes on after any crash. | The leader and the command killed in each step; a supervisor down; a host paused; everything killed. Also two commands at once, half a copy, the old file put back, and a forgotten host whose nodes ran on. | Held. |
| Secrets, tokens and backups still work. The old file, root's old token and links do not. | Each answer carried the fleet's secret. Also a sleeping preview, `rollback --secrets`, a backup from before, and spans to a local receiver. | Held. None of 1,764 commands failed meanwhile. |
| A token expires with its streams, links and children. | Children, a grandchild and a preview token, by both controllers. The name was then used again. | Held. |
| Any controller serves a command, which takes effect once and is in the trail. | 722 commands, each knowing one controller, while leaders were killed and paused. | Held. Three exited 1, two of them because their only controller did not answer. The third's message was not kept. |
| The trail has no SQL or values, and outlives its fleet. | Sixteen commands, and a deleted fleet. | Held. |
| A domain has one fleet. Certificates are read again. | Eight races of three fleets, thirteen odd names, moves between fleets, a gateway started without controllers, a renewal. | Held. |
| Logs mask secrets, and name the hosts not searched. | A secret with quotes and a line break, a replaced secret, paused and dead hosts. | Held. |
| A purge takes the name out of the store, logs, events and trail. | During a rotation, after a flood of refusals about the cell, and with its host away. | Held. |

## Rollouts

The fifteen runs of [the last check](check-of-sick-and-heavy-fleets.md) were repeated unchanged. Fourteen passed, among them `steady` and `flood`, which had failed then. `damage` failed, as told below.
The checker found all 22 planted errors. The run `splits` passed without making one split, so only the new runs cover splits.

| new run | requests | result |
| --- | --- | --- |
| 24 rollouts and 8 rollbacks, with 93 kills, stops and pauses of supervisors | 62,216 | None failed. |
| Up to four supervisors struck just after a step began | 22,145 | Passed. Sluice failed none. |
| The same, with overloaded cells and 12 rounds of splits | 77,341 | Passed. |
| The same, with faults of nodes, hosts and the store | 83,481 | The record was right, but the fleet did not settle. |
| Hosts that stand still for most of the time | 22,608 | Passed. The first was emptied. The next had just taken its cells, and so kept them, as the manual says. |

## Found

1. **Growth can gather hot cells on the new node.** Four cells whose hashes shared 16 bits needed about two cores, on nodes of one core. Splits and relief spread them over three nodes. The fleet then grew, and
   that step gave all four to one new node. That node refused most of their requests, so the fleet used less processor time, and shrank. This happened twice, and requests were still refused 90 s after the last fault.
   `shrinkAfter` was 5 s. By reading: `urgentGrowth` calls `place.Skim`, which deals out shares of the key space and knows no loads. With no fault and no rollout, such a load settled after 79 s. It has [since been mended](hot-ranges.md).
2. **The rig's `damage` run can fail by its own doing.** It found a purged cell's bytes in a pack of another range. One of its faults overwrites a file with another file's bytes.
   A run with only that fault, which logged each such copy, failed the same way. The three files that it named were packs into which the rig had copied that cell. The first run had no such log, so there the cause is inferred. The check is unchanged.
3. **One caller's refusals delay another's.** Expired tokens' commands and streams used up a controller's 20 prompt saves. A viewer's refused export then waited for the next batch, and was lost when the leader was killed.
   An expired token's refusal also names no fleet, and mostly only the call `/v1/leader`. The manual now says so.
4. A role that starts with the file from before a rotation ignores the new file until it is restarted. The manual now says so.
5. A running gateway passes over a certificate without a key in `--tls-dir`, but refuses to start beside one. The manual now says so.

## Not tried

A rotation on S3, with `--new-s3-keys`, with open WebSockets, across a partition, or beside 0.3.0. Kubernetes. Traces by gRPC, and the access log. The trail's expiry, and the trail while the store is away.
A request held for the full two minutes. Slow disks.
