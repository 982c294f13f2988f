# Lost packets

## Problem

Each step of a rollout waits for every host. With one of ten hosts losing a tenth of its packets each way, a rollout of 60 nodes took 14 to 17 s in place of 4, although [the host was named and emptied](slow-hosts.md).
Naming took 3.4 s, and the emptying 6.9, since the handoffs used the lossy link too.

A round trip there takes under a millisecond. Linux waits at least 200 ms before it sends a packet again, and a second for a connection's first. One roll call in five met such a wait, and most handoffs met several.

## Options

| option | against |
| --- | --- |
| Name the host sooner. | Four seconds tell a fault from a pause. The emptying would be as slow. |
| Recover its cells from the store, as if it were lost. | Its users would wait 3 s for the fence, which is longer than the lost packets make them wait. |
| Repeat a late call on another connection. | Orders are [sent once](orders-once.md), and each kind of stream would need its own rule. |
| **Have the kernel resend sooner.** | It needs Linux 6.15, for `TCP_RTO_MIN_US`. |

Only the last was built. Both ends of each connection between Sluice's processes ask for 20 ms. That is the least that a kernel with 100 ticks a second takes. The kernel then also delays
acknowledgements by less than that, so nothing is resent without need. Connections to the store and from clients are left alone, since their other ends delay by 40 ms or more.

No option shortens the second before a connection's first packet is resent. So a dial that has no answer makes two more attempts beside the first, after 50 and 150 ms.

A lossy host is still to be named, because its calls to the store stay slow. So the connection for pulses keeps the kernel's own waits, at both ends.
