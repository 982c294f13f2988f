// Requests that are served outside a transaction, and whose answers stream.
import { begin } from "./awaits.js";
import type { Occasion } from "./contexts.js";
import type { Outcome } from "./events.js";
import { piecesOf, readRequest, sendHead } from "./http.js";
import { takeInterrupts } from "./interrupts.js";
import { textOf } from "./light.js";
import { errorOf, type Run } from "./run.js";
import { ownTurn, TaskContext } from "./tasks.js";
import { typeName, type Reader } from "./wire.js";

/** A text of up to so many characters fits in the node's buffer, and goes with the answer's end. */
const shortText = 8 << 10;
const partBytes = 256 << 10;

export async function isDetached({ app }: Occasion, frame: Reader): Promise<Outcome> {
  const [request] = readRequest(frame);
  return { ok: request instanceof Request && Boolean(await app.detached?.(request)) };
}

/** Resolves once the node has passed a part on, which waits while the client does not read. */
async function write(run: Run, part: Uint8Array): Promise<void> {
  const { status } = await begin(run, (frame) => frame.text("write").bytes(part)).then(ownTurn);
  if (status?.code === "ended") {
    run.cancel();
  }
  if (status) {
    throw errorOf(status);
  }
}

export async function serveDetached(occasion: Occasion, frame: Reader): Promise<Outcome> {
  const { app, run } = occasion;
  const [request, remoteAddress] = readRequest(frame, run.abortSignal);
  takeInterrupts();
  await ownTurn(null);
  const answer: unknown = request instanceof Response ? request : await app.serve?.(request, new TaskContext(occasion, remoteAddress));
  if (!(answer instanceof Response) || answer.type === "error") {
    throw new TypeError(`serve must return a Response, and returned ${typeName(answer)}`);
  }
  if (run.isOver) {
    await answer.body?.cancel(); // Its client has left, and nothing else would stop what feeds it.
  }
  sendHead(occasion, request, answer.status, answer.headers);
  const text = textOf(answer);
  if ((text !== undefined && text.length <= shortText) || !answer.body) {
    return { data: text ?? "" };
  }
  // The client may wait for the header of a stream that has nothing to say yet. Otherwise it goes with the first part.
  const header = setImmediate(() => void write(run, new Uint8Array()).catch(() => undefined)); // A later write, or the end, fails too.
  try {
    for await (const piece of piecesOf(run, answer)) {
      clearImmediate(header);
      for (let at = 0; at < piece.length; at += partBytes) {
        await write(run, piece.subarray(at, at + partBytes));
      }
    }
  } finally {
    clearImmediate(header);
  }
  return {};
}
