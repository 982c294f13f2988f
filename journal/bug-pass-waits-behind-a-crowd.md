# SERVE11: A crowd that sent at once got no delivery

**Found by** an independent tester (a model), from a lead of the gateway's tester.

**How it showed.** 7,000 sockets of one cell each sent a message, and the app answered each with 20 kB. Nothing was delivered for 12 s.

**Cause.** The pass that delivers stood in the cell's queue behind thousands of messages, or was refused by it. It then read only 1 MiB, since it divided its room by the sockets that waited, though all were at one place.

**Fix.** A pass is never refused by the queue, and after half a second it gets the cell's next turn (`sched.EnterAhead`). It divides its room by the places.

| tried, on a busy machine | longest gap | all answers |
| --- | --- | --- |
| before | 12.0 s | 25 s |
| never refused, but in line | 8.4 s | 22 s |
| the next turn at once | 0.3 s | 77 s |
| **the next turn after half a second** | 0.8 s | 26 s |

Each row is one run, and only the first and the last ran side by side. With the next turn at once, passes took most of the cell's time.

**Cost.** A cell with a long queue makes up to two passes a second.

**Test.** `TestMessagesLeaveWhileTheirCellsQueueIsLong`.
