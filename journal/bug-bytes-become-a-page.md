# A TypeScript app's bytes were served as HTML

**Found by** an independent tester of suspected faults (a model).

**How it showed.** An answer with a user's upload, `nosniff` and no type got `text/html`.

**Cause.** The node guessed a type as Go's `net/http` does, for both languages.

**Fix.** For a guest's answer, a guess of HTML or XML becomes plain text, with or without `nosniff`. To send no type would leave the same guess to the browser.
Go apps keep the behaviour of `net/http`, on which their templates rely.

**Tests:** `TestBytesWithoutATypeAreNoPage`.
