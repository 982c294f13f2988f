# L24: `OnClose` never ran in an idle cell that moved after its gateway died

**Found by** independent testers of the clients and of partitions (models).

**How it showed.** A gateway was killed, and a rollout followed. `OnClose` ran for 0 of 20 idle cells.

**Cause.** Only a hub, in the holder's memory, notices a socket without a gateway. The next holder makes one when a gateway polls or the cell is used, and neither happened.

**Fix.** A holder knows one thing of each cell without reading it: its wake time. A cell whose app is owed an `OnClose` now has a mark in the last
digits of that (`cellops/wake.go`). Every 5 s the timers' loop wakes the marked cells that have no hub.

| option | verdict |
| --- | --- |
| A timer every 30 s in each cell with sockets. | A commit each time, for sockets that are idle and well. |
| Read every cell after a move. | A rollout would read all cold cells. |
| A flag of its own in commits and packs. | A new stored format, which an app of fa2ef7c could not read after a rollback. |
| A mark in the wake time. | Chosen. Nothing is written while sockets are idle, and an older program keeps or drops it harmlessly. |

**Cost.** A timer that is over 16 s away in such a cell wakes it up to 8 s early, for one more commit. `cell list` shows that earlier time. One plain
wake time in 8,192 would have the mark by chance, and is put off by a millisecond. At first it was left, and a tester showed that the look
every 5 s kept a preview awake.

**The wait began again at each move,** so `OnClose` could take over three minutes, as an independent tester (a model) showed. A hub now looks every 15 s, and notes in the cell the age
at which a socket's gateway fell silent (`sockets/silence.go`). That is in spare bits of a column, which an app of fa2ef7c ignores. The next holder goes on from there, but waits at least 20 s,
since the silence may have ended just before the move. It costs a commit when a gateway has been silent for 15 s, and one when it is back. Passing the time on in a handoff would have missed a crash.

**A gateway whose machine was lost** closes no link, so its polls lasted for 40 s more, and its silence was counted only from then. With a move before that was noted, `OnClose` came after up to 195 s.
A poll that ends with its link now dates the silence from the gateway's last frame, and has it noted at once.

**Left open.** A cell that moves every 30 s, or more often, puts `OnClose` off for as long as that goes on. A socket that
an older program opened is marked at its cell's next change to a socket or a timer.

**Tests.** `TestOnCloseRunsInAnIdleCellThatMovedAfterItsGatewayDied`, `TestATimerThatHasTheMarkByChanceLeavesItsNodeIdle`, `TestAMoveDoesNotBeginTheWaitForADeadGatewayAgain`,
`TestASilenceThatHasEndedDoesNotCountAfterAMove`, `TestTheWaitForALostGatewayBeginsWithItsSilence`.
