# `send` saved a slow upload twice

**Found by** an independent tester of the clients (a model), in Chromium.

**How it showed.** A write of 4.4 MB was saved, and its answer lost as the network turned slow. The repeat began at once, took 12 minutes, and was saved too. `send` returned 200.

**Cause.** A cell knows a key for ten minutes. `send` bounded when a repeat may begin, but gave its upload time without a limit.

**Fix.** A repeat whose answer has not begun eight minutes after the first try is given up, and `send` throws an `UnknownOutcomeError`.

**Cost.** An upload that takes over eight minutes gets only its first try.

**What is left (DATA60).** The tester's script still fails, for all three of its cells. For two, `send` returned 200, most likely because Chromium made the repeat by itself, within the first try. A run with one reused connection ended so too.
For the third it threw, but the write was saved again, most likely from bytes that were in the connection's buffers already. So no bound in the client is enough.
A cell could keep a key longer by the time that its body may take to upload. That has not been tried: deletions, restores and a full cell's reserve all count on one lifetime.

**Test:** "a slow repeat is given up before its cell forgets the key", in `typescript/test/client.test.ts`.
