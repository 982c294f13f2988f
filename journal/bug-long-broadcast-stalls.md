# SERVE11: A long broadcast stalled its audience

**Found by** an independent tester of the gateway (a model).

**How it showed.** A cell broadcast 30 MB to 2,000 clients that read 100 kB/s. After 30 s delivery fell from 190 to 21 MiB/s. With 3,500 clients, the tester saw 1,408 sockets closed.

**Cause.** The crowd dropped its one copy after 30 s, though every seat was reading it. Each socket then asked for all the rest, and gave that back at once for want of memory.
A poll that waited for memory, at either end, was unknown to the hub, which took its socket for an orphan after two minutes.

**Fix.**

- A crowd keeps a message of over 1 MiB while any seat has taken a piece in the last 30 s, and nobody wants the memory. It polls meanwhile, or the node would forget it after 15 s.
- A socket that is in mid-message gets at most 1 MiB for each poll. The crowd still ends when its cell moves, so this path has to work too.
- A socket's own poll waits for memory for 5 s, and then takes a short answer. No protocol changes: a gateway of 0.4.0 already takes a message in parts.

**Result.** Clients got 190 MiB/s to the end of the minute. In a second run, on a very busy machine, the node was killed after 20 s. They then got 65 to 82 MiB/s for the 80 s that were watched, and no socket closed.

**Cost.** A slow seat keeps a long message in the gateway's memory for longer. After a move, each pass reads the whole message for each part, which took one core in that run.

**Tests.** `TestALongMessageIsKeptWhileASeatReadsIt`, `TestASocketIsServedWhileDownloadsHaveAllTheMemory`, `TestASocketThatFindsNoRoomGetsAShortAnswer`, `TestTheRestOfALongMessageComesInBatches`.
