# Copies that wait while the byte budget changes

A fleet that was grown under a budget of 71 kB a second took no step for four minutes, although the budget was raised after 30 s.
No status was kept, so the cause is inferred. A node reserves for up to 32 chunks at once, and each then slept for a time that was fixed by the
rate of that moment. Steps wait for those copies. In a test, 32 chunks of 100 kB that began at 10 kB a second took 310 s, although the rate became
3 MB a second after 10 s. Now what is left of each wait follows the rate, up or down, and they take 11 s.

Cancelling and reserving again was not chosen: the limiter gives back only part of a cancelled reservation, and the copies would lose their order.

A restore had a limiter of its own, with the same fault. Its controller gives its orders again when the budget changes, but an order whose
cancellation does not arrive, or that began when more nodes shared the budget, kept its waits. In a test, four cells of 1 MB that began at 10 kB a second ended 306 s after the rate
became 10 MB a second. Both now use `base/bytebudget`, and the cells end within 2 s. Orders are often cancelled, so a wait that is given up returns what the limiter can give back.
