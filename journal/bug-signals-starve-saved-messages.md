# K1: Signals kept saved messages from a slow client

**Found by** an independent tester of the clients (a model).

**How it showed.** A client that read 100 kB/s, with signals coming at 200 kB/s, got 0 of 10 saved messages in a minute.

**Cause.** Each poll was answered at once with signals. What a pass then read for the socket was kept for 250 ms, and the client took longer than that to poll again.

**Fix.** A poll that comes that late after signals, with saved messages waiting, is not given signals until a pass has served it. Keeping the pass's rows for
longer was rejected: it holds the node's memory for clients that have stalled, and only moves the speed below which a client starves.

**Cost.** Such a client's signals wait for one pass, and so for the store. It is already losing signals.

**Tests.** `TestASlowClientGetsSavedMessagesAmidSignals`.
