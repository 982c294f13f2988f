# J5: A gateway whose clocks all stood still could repeat a write too late

**Found by** reasoning, in the work on [suspension](suspension.md). No machine was really frozen.

**How it would show.** A write is saved, and its answer is lost. A hypervisor stops the gateway and all its clocks for over 45 s, and the cell
forgets the request's id. The gateway wakes, believes that its 30 s are not over, and retries. The write is applied twice.

**Cause.** Only the gateway's own clocks measured the window.

**Fix.** A node tells its wall clock in a link's handshake. A request notes the first node's time, and a retry expires 40 s after that on the
next node's clock, if its own window has not ended sooner (`link/epoch.go`). A second write now needs a frozen gateway and, at the same time, a second
node whose clock is behind the first's.

| option | verdict |
| --- | --- |
| Compare the node's uptime at both attempts. | A retry mostly goes to a node that did not exist at the first. |
| Have a cell keep the time of the newest request that it has forgotten. | It needs no clock to be right, but changes what every write stores, and one gateway that is ahead would stop all others' retries for good. |
| Ask the store for the time before each retry. | The first attempt would need that too. |

**Cost.** If two hosts' clocks differ by over half a minute, a request that is in flight at a crash may get 504 where it was retried before.
Apps of fa2ef7c tell no time, and have only the old protection.

**Test.** `TestARetryIsTooLateIfTheNodesClocksSaySo`.

## K2.2: The rest

The fix compared two hosts' wall clocks, so a second host that was behind hid the gateway's pause. Nodes have since got [one clock](one-clock.md), which never goes back, and which each carries on by the monotonic clock that also ages a request's id.

**An attempt that was undone.** A node told that time too, in a link's handshake, and a retry had to be in time by both clocks. But an old link and a new one then differ by any jump of the cluster's clock between their handshakes.
A tester (a model) set a store's clock right, and later killed a node. Its requests failed, though every clock was right by then. That takes fewer faults than K2.2 does.

**Left.** K2.2 is open: `TestK2_2ALateRetryRunsAtAHostThatIsBehind`. Telling the cluster's time again on an open link was not tried.

**Since then,** [a request ends by its range's age](request-terms.md), which closes K2.2.
