# A steady HTTP/2 client had its answers reset

**Found by** an independent tester of the clients (a model).

**How it showed.** One connection of 1 Mbit/s, 30 times the least rate, asked for 50 answers of 200 KiB at once. 48 were reset after 30 s.

**Cause.** Each answer had 30 s for 128 KiB, but those of one connection are sent in turns, a frame each.

**Fix.** Over HTTP/2 each piece has the five minutes that a reader can save up otherwise. That suffices for the 250 answers that a connection may have at 1 Mbit/s, and for ten at the least rate.

**Cost.** An HTTP/2 stream that is not read keeps its slot for five minutes, not 30 s. Memory that others wait for is taken back as before.

**That was not enough (N63).** The pace was still each answer's own. So a steady client lost its answers if the gateway was short of memory, when each had 5 s, or if it asked for more at once. Uploads had the same fault.

**Second fix.** The pace is the connection's. net/http does not show whether a stream waits for its turn or has a shut window, but the connection's bytes do. A body counts as stalled if
its connection falls below the pace, or has moved two pieces for each of its bodies and none of this one. So an unread answer behind a busy proxy still gives its memory back.

**Its cost.** One steady connection can keep many answers in memory, and others then wait for room ([N61](bug-downloads-hold-up-answers.md)). Answers of up to 16 KiB keep their five minutes each.

**Tests.** `TestHTTP2AnswersMayWaitForEachOther`, `TestHTTP2AnswersKeepTheirConnectionsPaceTogether`, `TestHTTP2UploadsKeepTheirConnectionsPaceTogether`,
`TestAnUnreadAnswerOnABusyConnectionGivesBackMemoryThatIsWanted`, `TestAnHTTP2BodyMayWaitForItsTurnButNotStall`.

**Streams were not counted**, as an independent tester of the gateway (a model) found. A download that shared 1 Mbit/s with eight busy streams was reset after 5 s while memory was short.
Their bytes counted as the connection's, but they were not among its bodies, so the download seemed to have missed its turns. Answers of up to 16 KiB had the same fault.
Each now counts while it is being written, so quiet streams earn an unread answer no time (`TestAnHTTP2AnswerMayWaitForStreamsAndShortAnswers`).
An answer that fits net/http's buffer of 4 KiB is sent after its handler has returned, and is still not counted.
