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

## Result

The same script, three times on a quiet machine, on 14 cores. The build had [the roll call](roll-call.md) too, which was not timed alone with lost packets. Nor were the two changes here timed apart.

| | sound hosts, s | one begins to lose packets, s | longest wait then, s |
| --- | --- | --- | --- |
| before | 4.3, 4.1, 3.9 | 16.1, 14.3, 17.0 | |
| now | 4.1, 4.1, 4.2 | 4.9, 5.3, 5.5 | 0.17, 0.36, 2.5 |

Two earlier runs on all 32 cores took 4.9 against 3.1, and 5.3 against 3.5. That is half as much again, where the target is a third. The last exit takes up to a second, against a quarter on sound hosts, probably for calls to the store.
The wait of 2.5 s was not traced. What the earlier acknowledgements cost in processor time was not measured.
