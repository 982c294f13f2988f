# `send` returned an answer whose body was gone

**Found by** an independent tester of the clients (a model).

**How it showed.** On Node.js 20.18 and 22.12, 80 to 121 of 300 answers of 200 kB were empty or unusable.

**Cause.** `send` reads a clone to see that the body is whole. When those versions collect a clone, they cancel the original's stream.

**Fix.** The clone lives as long as that stream.

**Test:** "an answer's clone is not collected before its body" in `typescript/test/client.test.ts`.
