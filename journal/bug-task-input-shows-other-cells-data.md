# A task's typed array showed other cells' data

**Found by** an independent tester of TypeScript apps (a model).

**How it showed.** A task saved `Buffer.from(input.vector.buffer)`. All 8 of one cell's vectors were wrong, and 4 had another cell's text.

**Cause.** `v8.deserialize` makes views into its input, and copies unaligned ones into Node.js's pool of small buffers. The guest built every frame in that pool.
Any small `Buffer` that the app made itself was in it too, and `Buffer.allocUnsafe` gave freed memory as it was.

**Fix.** Each view of an input gets a buffer of its own. A guest sets `Buffer.poolSize` to 0, and runs with `--zero-fill-buffers`. So does a worker thread that runs the bundle, which a second tester (a model) found left out. One with a script of its own kept its pool, until the supervisor had Node.js load a file first in every thread, by `--require`. `--import` does not reach a worker with `eval`. Frames have a pool that the app cannot reach.

**Not taken.** `structuredClone` of the result, or V8's plain serializer. Both copy a view's whole buffer, and turn a `Buffer` into a `Uint8Array`.

**Cost.** One allocation for each small `Buffer`. It was not measured.

**Tests:** `TestABufferHoldsOnlyItsOwnBytes`, on Node.js 20, 22 and 24, and `TestNoWorkerThreadHasAPoolOfBuffers`, on 20 and 24.
