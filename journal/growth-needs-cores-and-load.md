# Growth needs idle cores, and real load

## Problem

New processes that compute for 10 s as they warm up made a fleet of two with 20 requests a second grow after a deploy, and each new node fed the next growth.
On saturated hosts a fleet went from 3 nodes to 18, and served 250 requests a second in place of 358.

## Warm-up

| option | verdict |
| --- | --- |
| Leave out nodes under 30 s old | After a deploy all are, so a spike would wait. So would the second growth of a ramp. Not built. |
| Count them only if requests queue | Requests queue behind a warm-up too. Not built. |
| Count a young node only for what its requests usually cost | Built first. `TestASpikeInARolloutMovesNoCellToTheNewRelease` failed: its requests turn costly ten seconds after a deploy. |
| **That, until the node has once served calmly for 2 s** | Chosen. A warm-up only fades, so what comes later is load. |

A node under 30 s old is warming up if it is above `autoscale.cpu`, and uses over 1.5 times what its requests have lately cost on other nodes. Its queue and its refusals are then left out too, and the fleet does not shrink meanwhile.
A new fleet or a new leader knows no cost, so there only refusals show that such a load is real.

The cost: work that no request explains, or a release that is far costlier, grows its fleet up to 30 s later if it is there from the first moment. Two tests of the simulation gave a new fleet such work, and now let it rest for 5 s first.
A warm-up that outlasts 30 s still counts as load.

On real processes, with a warm-up of 10 s, the fleet of two still had two nodes 30 s after its deploy, in one run.

## Idle cores

Hosts that are in service and under 85% busy have idle cores. A growth adds no more nodes than those can feed, if each new one uses what the present ones do. Memory and cells still get their nodes, since a core is not what they lack.

Supervisors of 0.5.0 report how busy they are too. A quota that leaves the machine's cores idle shows only as far as it lowers the supervisor's own count of cores, which Go keeps at two or more.
Only the autoscaler's tests show this rule. It has not run on saturated machines.
