# `send` waited for ever on a silent connection

**Found by** an independent tester of the clients (a model).

**How it showed.** With a patience of 3 s, it had not ended after 130 s.

**Cause.** One try had no limit.

**Fix.** A try is given up after a silence as long as the patience that is left, but of at least 5 s and at most 3 minutes. An upload gets its time besides.

**Cost.** A handler that takes over a minute needs a longer `patience`.

**Tests:** "a connection that falls silent does not outlast the patience", in `typescript/test/client.test.ts`.
