import { CellContext, RunContext, type Occasion } from "./contexts.js";
import type { Outcome } from "./events.js";
import { abortableRequestOf, requestOf, textOf } from "./light.js";
import { locationFields } from "./location.js";
import type { Run } from "./run.js";
import { Type, typeName, type Reader } from "./wire.js";

/** An answer's body goes to the node in parts of this size, so that the node can stop it at its limit. */
const partBytes = 256 << 10;

/** Events that keep the thread idle for so many ticks were meant to stream. Neither a pause of the process nor slow work uses the ticks up. */
const streamTicks = 10;
const tickMillis = 100;

const cannotStream =
  "a handler's answer is sent only when it is whole, and this one's events have not ended within a second: " +
  "to stream them, name the request in detached() and answer it in serve(), or else use cell.stream()";

/** Has the requests whose cell a route has chosen. Their URLs are whole, so their redirects stay as they are. */
const routed = new WeakSet<Request | Response>();

/** Returns the request and its client's address, or else the answer to one that the Fetch standard cannot express. */
export function readRequest(frame: Reader, signal?: AbortSignal): [Request | Response, string] {
  const method = frame.text();
  const origin = (frame.flag() ? "https://" : "http://") + (frame.text() || "localhost");
  const url = origin + frame.text();
  const remoteAddress = frame.text();
  const headers: [string, string][] = [];
  for (let left = frame.uint(); left > 0; left -= 2) {
    headers.push([frame.latin1(), frame.latin1()]);
  }
  const bytes = frame.bytes();
  const body = bytes.length === 0 || method === "GET" || method === "HEAD" ? null : bytes;
  const isRouted = frame.optionalFlag();
  try {
    const request = signal ? abortableRequestOf(url, method, headers, body, signal) : requestOf(url, method, headers, body);
    if (isRouted) {
      routed.add(request);
    }
    return [request, remoteAddress];
  } catch {
    return [new Response("the request has a method, a host or a header that the app cannot be given\n", { status: 400 }), remoteAddress];
  }
}

export function sendHead({ run, cell }: Occasion, request: Request | Response, status: number, headers: Headers): void {
  const fields = [...headers].flatMap((field) =>
    field[0] === "location" && !routed.has(request) ? locationFields(field[1], request.url, cell) : [field],
  );
  const frame = run.frame(Type.head).uint(status);
  frame.uint(2 * fields.length);
  for (const [name, value] of fields) {
    frame.text(name).latin1(value);
  }
  run.tell(frame);
}

/** Sends an answer, but for the last part of its body, which it returns. */
function sendAnswer(occasion: Occasion, request: Request | Response, answer: Response): Outcome | Promise<Outcome> {
  if (answer.type === "error") {
    throw new TypeError("Response.error() is no answer");
  }
  sendHead(occasion, request, answer.status, answer.headers);
  const text = textOf(answer);
  if (text !== undefined && text.length < partBytes) {
    return { data: text, status: answer.status };
  }
  const hasEvents = /^text\/event-stream/i.test(answer.headers.get("content-type") ?? "");
  return hasEvents ? sendUnlessItStreams(occasion.run, answer) : sendBody(occasion.run, answer);
}

async function sendUnlessItStreams(run: Run, answer: Response): Promise<Outcome> {
  let [ticks, idle] = [0, performance.nodeTiming.idleTime];
  const timer = setInterval(() => {
    const before = idle;
    idle = performance.nodeTiming.idleTime;
    if (idle - before >= tickMillis / 10 && ++ticks === streamTicks) {
      run.fail(new Error(cannotStream));
    }
  }, tickMillis);
  try {
    return await sendBody(run, answer);
  } finally {
    clearInterval(timer);
  }
}

/** Yields the pieces of an answer's body. The app's stream is cancelled if the run ends first, so that it stops what feeds it. */
export async function* piecesOf(run: Run, { body }: Response): AsyncGenerator<Uint8Array> {
  const reader = body?.getReader();
  if (!reader) {
    return;
  }
  const cancel = (): void => void reader.cancel().catch(() => undefined); // The run has failed already.
  run.onBreak = cancel;
  try {
    for (let read = await reader.read(); !read.done; read = await reader.read()) {
      const piece: unknown = read.value;
      if (!(piece instanceof Uint8Array)) {
        throw new TypeError(`an answer's stream must give Uint8Arrays, and gave ${typeName(piece)}`);
      }
      yield piece;
    }
  } finally {
    cancel();
  }
}

async function sendBody(run: Run, answer: Response): Promise<Outcome> {
  let pieces: Uint8Array[] = [];
  let size = 0;
  for await (const piece of piecesOf(run, answer)) {
    pieces.push(piece);
    size += piece.length;
    if (size >= partBytes || run.isOver) {
      const all = Buffer.concat(pieces);
      for (let at = 0; at < size; at += partBytes) {
        run.call(run.frame(Type.body).bytes(all.subarray(at, at + partBytes)));
      }
      pieces = [];
      size = 0;
    }
  }
  return { data: Buffer.concat(pieces), status: answer.status };
}

export function serveRequest(occasion: Occasion, frame: Reader): Promise<Outcome> {
  const [request, remoteAddress] = readRequest(frame);
  if (request instanceof Response) {
    return Promise.resolve(sendAnswer(occasion, request, request));
  }
  return CellContext.lend(
    occasion,
    async (cell) => {
      const answer: unknown = await occasion.app.fetch(request, cell);
      if (!(answer instanceof Response)) {
        throw new TypeError(`fetch must return a Response, and returned ${typeName(answer)}`);
      }
      return sendAnswer(occasion, request, answer);
    },
    remoteAddress,
  );
}

export async function isReadOnly({ app }: Occasion, frame: Reader): Promise<Outcome> {
  const [request] = readRequest(frame);
  return { ok: request instanceof Request && typeof app.readOnly === "function" && (await app.readOnly(request)) };
}

export async function admitRequest(occasion: Occasion, frame: Reader): Promise<Outcome> {
  const [request, remoteAddress] = readRequest(frame);
  const verdict = request instanceof Response ? request : await occasion.app.admit?.(request, new RunContext(occasion, remoteAddress));
  if (verdict instanceof Response) {
    return sendAnswer(occasion, request, verdict);
  }
  if (typeof verdict === "string") {
    return { ok: true, caller: verdict };
  }
  if (typeof verdict?.caller !== "string") {
    throw new TypeError(`admit must return the caller's name or a Response, and returned ${typeName(verdict)}`);
  }
  sendHead(occasion, request, 0, new Headers(verdict.headers));
  return { ok: true, caller: verdict.caller };
}
