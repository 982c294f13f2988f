# K2: A stream was dropped if its first part took over two minutes

**Found by** an independent tester of the clients (a model).

**How it showed.** A client read a snapshot of 6 MB at 32 kB/s. `OnClose` ran at 122 s, and no update followed the snapshot.

**Cause.** A cell learns from polls that a socket has a gateway, and the first poll came only after the first part was written.

**Fix.** Meanwhile the gateway sends a `SocketConfirm` every 20 s, which nodes of fa2ef7c take as a sign of life too.

**Cost.** None for a first part that is written within 20 s.

**Tests.** `TestACellHearsOfAStreamWhoseFirstPartIsSlow`.
