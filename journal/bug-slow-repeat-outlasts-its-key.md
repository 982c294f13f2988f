# `send` saved a slow upload twice

**Found by** an independent tester of the clients (a model), in Chromium.

**How it showed.** A write of 4.4 MB was saved, and its answer lost as the network turned slow. The repeat began at once, took 12 minutes, and was saved too. `send` returned 200.

**Cause.** A cell knows a key for ten minutes. `send` bounded when a repeat may begin, but gave its upload time without a limit.

**Fix.** A repeat whose answer has not begun eight minutes after the first try is given up, and `send` throws an `UnknownOutcomeError`.

**Cost.** An upload that takes over eight minutes gets only its first try.

**What is left (DATA60).** By reading, a browser's own repeat within one `fetch` can be as slow, and `send` cannot see it. To bound the first try too would refuse every upload of over eight minutes, so that was not done.

**Test:** "a slow repeat is given up before its cell forgets the key", in `typescript/test/client.test.ts`.
