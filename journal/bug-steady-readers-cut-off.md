# K3: Clients that kept reading were cut off

**Found by** an independent tester of the clients (a model).

**How it showed.** In three ways. A download at twice the least rate was cut short. A socket behind a proxy's buffer was taken for dead. A client
that paused between bursts was cut off by its own ping.

**Cause.** Each took a limit on one write for a measure of the client. TCP opens a full window in steps of several pieces. A buffer takes a whole
backlog at once, and the first ping lay behind it. The WebSocket library ends a connection whose pong waits 5 s.

**Fix.** A download keeps the time that it has not needed, up to five minutes, and a stream's first part has those for each piece. A socket has a ping
after each 32 KiB of messages. Pings and pongs wait their turn as messages do.

The first spacing was 128 KiB, and a tester showed that it cut off a client which read 1 kB/s. Closer pings alone did not
help, since the write that waited for the client's window still had 80 s. A pong now renews that, and the gateway tells the cell meanwhile that
the socket lives. Some least rate remains whatever the spacing: between two pongs, a slow client looks like a dead one.

**Cost.** A client that stops reading an answer keeps its place for up to five minutes, not 30 s. If others wait for its memory, it still has 5 s.

**Tests.** `TestASteadyReaderMayTakeItsPiecesInBursts`, `TestALongBacklogHasPingsInIt`, `TestAPingWaitsForAReaderThatPauses`,
`TestAPongGivesABlockedWriteMoreTime`, `TestACellHearsOfASocketWhoseWriteIsBlocked`.
