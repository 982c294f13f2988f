# An answer from `fetch` was passed on as still compressed

**Found by** two independent testers (models), of outside assumptions and of a newcomer's path.

**How it showed.** The client got plain text that was labelled gzip or zstd, or a 500 for its length.

**Cause.** The guest mended the headers only as the answer left, by its `type`, which any middleware's copy resets. Its list lacked zstd, which Node.js 24 decodes.

**Fix.** The headers are mended where the app reads them, so every copy is right. The list has zstd where undici is 7.11 or later.

**Tests:** `TestAnAnswerFromFetchIsNotLabelledAsStillCompressed`, on Node.js 20, 22 and 24.
