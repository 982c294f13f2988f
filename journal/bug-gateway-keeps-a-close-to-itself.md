# REST1: OnClose was two minutes late although the gateway lived

**Found by** independent testers of the gateway and of clients' records (models).

**How it showed.** A client left while its handshake was being saved, or closed its socket while its gateway was cut off for 35 s. The cell kept the socket until it counted as an orphan.

**Cause.** The gateway took a handshake whose outcome was unknown for one that had failed. It also gave a close up after 20 s.

**Fix.** It sends a close after any handshake whose outcome is unknown. It offers a close for as long as the cell would wait for it, which is `link.OrphanAfter`.
A close for a socket that never opened writes nothing.

**Still open.** A client that leaves before its stream's first answer still gets `OnClose` late. The gateway cannot tell that request from any other,
and a close after every abandoned request would double what waits for a stuck cell. A close that overtakes its handshake has the same effect.

**Cost.** A socket whose cell cannot be reached holds its place in the gateway for up to 2.5 minutes after its end, and no longer 30 s. So does such a handshake.

**Tests.** `TestACellIsToldOfAClientThatLeftInItsHandshake`, `TestACloseIsOfferedForLongerThanARequestIsHeld`, `TestClosingASocketThatNeverOpenedMakesNoCell`.
