# An error that quoted 300 kB of line ends hung its guest

**Found by** an independent tester of TypeScript apps (a model).

**How it showed.** The request kept a core for 30 s.

**Cause.** The pattern for a stack's lines took quadratic time in a run of line ends, and ran over the message too.

**Fix.** It is tried on at most 200 single lines, of at most 512 characters.

**Tests:** "a message that quotes a long text is no long work", in `typescript/test/wire.test.ts`.
