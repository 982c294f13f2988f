# REST4: A stream was cut though its client kept the pace

**Found by** independent testers of the gateway and of clients' records (models).

**How it showed.** Clients that read 1.1 to 4 kB/s lost their streams after 80 s. The manual asks for 1 kB/s.

**Cause.** Each write had 80 s. TCP opens a full window in steps of 100 kB to megabytes, and a stream has no pongs to show progress between them.

**Two promises conflict.** Between those steps, a slow reader and one that has stopped send the same packets. So no gateway can both keep a reader of 1 kB/s and drop one that takes nothing in 100 s.
We keep the reader, since the other costs only what a quiet stream does.

**Fix.** A write may last until a reader of 1 kB/s would have had all that was written, up to an hour, and 80 s more. Meanwhile the gateway tells the cell every 20 s that the stream lives.
A machine that has gone can be told apart, because it acknowledges nothing. On Linux the gateway asks the kernel, and drops such a client.

On a real cluster, a stream whose packets were dropped ended after 80 s, or after 95 s if its window was full already. One that was never read ended after 343 s.

**Cost.** A client that stays connected and stops reading keeps its slot, and puts `OnClose` off, for minutes, or for an hour if it had been sent megabytes just before. Each waiting write costs its cell a read every 20 s.
An HTTP/2 connection that takes nothing is still closed after five minutes.

**Tests.** `TestAStreamIsKeptWhileItsClientMayBeReading`, `TestACellHearsOfAStreamWhoseWriteWaits`. The lost machine needs a firewall, and has no test in the suite.
