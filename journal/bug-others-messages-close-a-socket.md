# Messages to other clients closed a healthy one

**Found by** an independent tester of the clients (a model).

**How it showed.** One transaction sent each of 400 reading clients its own 256 KiB. 144 never got theirs, and were closed with 1013.

**Cause.** A cell's sockets share one outbox, and a trim cut it at 64 MiB from its end. So all sockets' messages counted against each.

**Fix.** A trim spares what any socket needs that lacks at most 64 MiB of its own messages and broadcasts (`celldb/outboxlag.go`). The outbox is still held to half of the room that its cell has left.

| option | verdict |
| --- | --- |
| Delete each socket's messages apart | The outbox would have holes, and its size would no longer be a subtraction. |
| Work out every socket's lag at each trim | That reads the whole outbox for each 8 KiB that is sent. It is done for each 4 MiB, and only while the outbox is over 64 MiB. |

**Cost.** A stalled client is closed at up to 68 MiB. One that lacks little keeps all later messages in the cell, within that half, until its gateway drops it.

**Tests.** `TestOnlyASocketsOwnMessagesPutItBehind` in `internal/node/celldb`, and `TestOtherSocketsMessagesDoNotPutAClientBehind` in `internal/node/sockets`.
