# REST1: OnClose was two minutes late although the gateway lived

**Found by** independent testers of the gateway and of clients' records (models).

**How it showed.** A client left while its handshake was being saved, or closed its socket while its gateway was cut off for 35 s. The cell kept the socket until it counted as an orphan.

**Cause.** The gateway took a handshake whose outcome was unknown for one that had failed. It also gave a close up after 20 s.

**Fix.** It sends a close after any handshake whose outcome is unknown. It offers a close for as long as the cell would wait for it, which is `link.OrphanAfter`.
A close for a socket that never opened writes nothing.

**Streams.** The gateway cannot tell a request that has opened a stream from any other, so it sends a close after each whose client has left. That could double what waits for a stuck cell.
So a cell gets one such close at a time, a fleet 128, and a close that fails ends those that wait behind it. Each abandoned request costs its cell a read. A node no longer counts a close among its users' requests, or a refused one would look like overload.

**Still open.** `OnClose` is late if that close is refused, or finds 256 waiting, or overtakes its request. Insisting would add to the overload that makes clients leave.

**Cost.** A socket whose cell cannot be reached holds its place in the gateway for up to 2.5 minutes after its end, and no longer 30 s. So does such a handshake.

**Tests.** `TestACellIsToldOfAClientThatLeftInItsHandshake`, `TestACloseIsOfferedForLongerThanARequestIsHeld`, `TestClosingASocketThatNeverOpenedMakesNoCell`,
`TestACellIsToldOfAClientThatLeftBeforeItsStreamBegan`, `TestACellIsToldOfOneLeaverAtATimeUntilItFails`. `TestREST1ABusyCellIsNotToldAgainOfALeaver` is expected to fail.
