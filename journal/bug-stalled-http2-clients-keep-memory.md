# A stalled HTTP/2 client was never cut off

**Found by** an independent tester of the clients (a model).

**How it showed.** 18 clients stopped reading downloads of 30 MiB. Another cell's answer of 100 KiB waited 60 s and got 504, for as long as they stayed. Over HTTP/1.1 they did no harm.

**Cause.** The gateway gave up on a client by a write deadline. In Go's HTTP/2 server that only queues a reset of the stream, behind the frame whose write is blocked. The handler's write ends when the reset has been sent, so it kept its memory.

**Fix.** When an answer's memory is taken back and its write has not ended 5 s later, the connection is closed. Any other HTTP/2 connection, such as that of an event stream, is closed once a write to it has waited five minutes (`WriteByteTimeout`).

| option | why not |
| --- | --- |
| Close the connection in place of the reset | A proxy's connection carries many clients, and stalls only the stream of one that does not read. |
| A `WriteByteTimeout` of 5 s or 30 s | A reader that has been faster may pause for five minutes. |

**Cost.** A stalled connection gives its memory back after 10 s, where HTTP/1.1 takes 5 s.

While memory is short, a connection that is read steadily at 8 KB/s is now closed whole, with its streams, where only its download was reset. A tester of this fix (a model) saw that, and that 16 KB/s keeps it.

**Tests.** `TestAStalledHTTP2ClientGivesBackMemoryThatIsWanted` and `TestAnHTTP2ConnectionThatTakesNothingIsClosed`.
