# N74: `OnClose` is late in a cell that keeps moving

**Found by** an independent tester (a model), in [an upgrade under faults](check-of-0.4.0.md). This is open.

**How it showed.** One `OnClose` had not run 246 s after its gateway was killed. Its cell had changed nodes 20 times in the first 132 s.

**Late or lost?** Format 3 had just replaced the mark in the wake time by `OwesClose`, and the run began on 0.3.0, so a conversion might have dropped the mark. The evidence says late.

- With no upgrade, a cell that moves every 12 s for 132 s gets its `OnClose` once, 267 s after the gateway's death, after rollouts and after crashes. `OwesClose` outlasts each move. So the run ended too soon to see the call.
- In the record, timers fired in that cell under the new program from 29 s to 146 s. Each such commit works out `OwesClose` afresh from the table of sockets.
- Format 2 left a wake time unmarked if it was under 16 s away, so such a cell does open without `OwesClose`. The wake itself sets it again.
- The cell's one stay of over 15 s on a node seemed to speak against lateness. But the cell ran no handler for 20 s of those 23.

**Cause.** A holder notes a gateway's silence in the cell only after it has seen 15 s of it (`sockets/silence.go`). A shorter stay notes nothing, so the next holder begins the two minutes again.
Even with a note, each holder waits 20 s, because the silence may have ended just before the move. 0.3.0 has the same rule, and [its journal](bug-onclose-never-runs-after-move.md) had left this open.

**Options.** None was built. The rule has been mended twice, and needs replacing.

| option | verdict |
| --- | --- |
| Note a silence after 3 s. | It would probably have covered this run, but only moves the threshold, and the 20 s remain. A slow reattachment would cost two commits. |
| Note it at a holder's first look. | Every move would write to cells whose sockets are well. |
| Drop the 20 s. | A live socket could be closed because of an old note. |
| Record each socket's gateway, and have the cluster say when that was last heard. | No holder would have to watch for long. This looks right, but is a new part of the protocol. |

**Also seen** was [K5.5](bug-release-without-onclose-forgets-it.md), which is fixed.

**Tests.** `TestN74OnCloseIsLateInACellThatKeepsMoving` shows the delay, and fails if the call is lost or repeated. It fails if commits leave out `OwesClose`.
`TestOnCloseRunsInACellThatHasOnlyANearWakeTime` fails if a wake does not set `OwesClose` again.
