# REST13: A preview that sleeps soon never reports a lost task

**Found by** an independent tester of the clients (a model). It is open, and 0.4.0 has it too.

**How it shows.** With `previews.idle: 2s`, a preview's node was killed under a task. 100 s later there was no result, and the preview had started 15 processes. With 4 s the result came after 9 s.

**Cause.** A node listens for a task for 5 s, and counts that in memory. The preview sleeps between the two checks, so each process begins again.

**No fix was built.** A preview could stay up while its next timer is within 5 s. That would let any timer of 5 s keep it up, also while siblings wait for their turn.

**Test:** REST13's script in `test/known`.
