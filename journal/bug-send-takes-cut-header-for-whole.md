# `send` took a header that lacked its last bytes for an empty answer

**Found by** an independent tester of the clients (a model).

**How it showed.** In Chromium, at 8 of 518 places at which an answer was cut.

**Cause.** `send` asked only whether there was a `Content-Length`.

**Fix.** An empty body whose header states a length counts as a broken connection. A compressed one may state up to 32 bytes.

**Tests:** "an empty body is not whole if its header states a length", in `typescript/test/client.test.ts`.
