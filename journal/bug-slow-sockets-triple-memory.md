# SERVE11: Slow sockets tripled a gateway's memory

**Found by** an independent tester of the gateway (a model).

**How it showed.** A gateway with `--memory-mib 256` had 2,100 sockets whose clients read 4 kB/s. It took 728 MiB.

**Cause.** A write that stalled held its piece of 64 KiB, and a copy of that with the frame's header. No pool counted the copy.

**Fix.** A piece of over 8 KiB is written from where it is. The same run then took 539 MiB, and the collector's target was 452. The manual now says that the collector doubles the setting, which it had left out.

**Cost.** Such a piece takes two writes, or three with a ping. That was not timed.

**Test.** `TestAWriteHoldsNoCopyOfALongPiece`.
