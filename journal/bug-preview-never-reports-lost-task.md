# REST13: A preview that sleeps soon never reports a lost task

**Found by** an independent tester of the clients (a model). 0.4.0 has it too.

**How it shows.** With `previews.idle: 2s`, a preview's node was killed under a task. 100 s later there was no result, and the preview had started 15 processes. With 4 s the result came after 9 s.

**Cause.** A node listens for a task for 5 s, and counts that in memory. The preview sleeps between the two checks, so each process begins again.

**Fix.** While no sibling waits, a preview stays up if its next timer is within 5 s. With the default idle time it always did. The tester's case then had its result after 9 s, from one process.

**Cost.** With an idle time under 5 s, a timer that repeats every few seconds keeps a preview up.

**What is left (REST13).** A preview still makes way for a sibling after 2 s, so the result waits for as long as siblings keep taking its place. To stay then would let any short timer hold up people who wait.

**Tests:** `TestAPreviewStaysForTheNextCheckOfATask`. `TestREST13APreviewThatMakesWayMissesTheCheck` shows what is left.
