# `send` failed on an answer in `deflate` that `fetch` reads

**Found by** a tester (a model), who tried the [mark of a whole answer](bug-cut-detached-answer-looks-whole.md). No release had the bug.

**How it showed.** A detached answer was compressed by Go's `compress/flate`. A read threw a `TypeError`, and a write that had run ended in `UnknownOutcomeError`.

**Cause.** `send` decodes a marked body itself, and took `deflate` for zlib's format only. `fetch` also takes a body without zlib's header.

**Fix.** `send` looks at the first two bytes, and chooses the format. It costs nothing else.

**Test.** "a compressed body with a mark is decoded, even to nothing", in typescript/test/client.test.ts.
