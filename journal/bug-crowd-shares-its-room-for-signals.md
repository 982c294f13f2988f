# REST2: In a crowd, the same idle clients never got their signals

**Found by** an independent tester of the gateway (a model).

**How it showed.** One `OnSignal` sent 8 kB to each of 20 sockets of one gateway. Those that came first got nothing, in every round.

**Cause.** A socket that is 64 KiB behind loses its oldest signals. The node and the gateway both counted that for a whole crowd.

**Fix.** Both count for each addressee. Signals for all count as one more addressee's.

**Cost.** A node can hold up to 128 KiB of signals for each socket, since it trims a queue only once that has doubled. A trim at every signal would walk a whole crowd's queue each time.

**Tests.** `TestEachSocketOfACrowdHasItsOwnRoomForSignals`, `TestSignalsForOthersPutNoSeatBehind`.
