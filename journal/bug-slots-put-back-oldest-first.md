# Slots that are put back oldest first lose a log's last 2 s

**Found by** a reader of the manual (a model), as KN3. It is open. [Noticing that a log has lost its end](lost-log-ends.md) has the design.

**How it shows.** The store loses a dead node's last slots. The node's record knows of some, and not of those from its last 2 s. Once the known ones are back, the log looks whole and is recovered. The others come too late.

**Why the store alone cannot tell.** Take two runs. In one the node died after slot 10, and in the other after slot 12, before its record had passed 10. Both lose all from slot 8, and the operator has put back 8 to 10.
The two stores now have the same bytes. To serve is right in the first run and wrong in the second, and to wait is wrong in the first for ever. Only the operator knows whether more is coming.

| option | why not |
| --- | --- |
| Wait until no slot has come back for some time | It delays every right repair, and any longer pause still loses the writes. |
| Notice the late slots, and close the cells again | They have taken writes on the older state by then. |
| Record the end before each answer | It doubles the wait of every write. |
| Keep a log closed that has ever lacked its end, until `fleet repair --yes` | It is exact, and is the one to try next. But the manual promises that cells serve again once their objects are back, as does `TestEveryWriteIsBackOnceALostEndIs`, and a repair overwrites every cell of the node. It needs a way to say "all is back" that gives nothing up. |

None of these was built.

**Test.** `TestKN3ALogsLostSlotsArePutBackOldestFirst`, which is expected to show it. One try on real processes, on an overloaded machine and with a pause of 30 s, lost nothing.
