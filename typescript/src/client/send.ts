/** The options of `fetch`, and one more. */
export interface SendOptions extends RequestInit {
  /** For how many milliseconds further tries may begin. The default is a minute, and the most for a write is eight. */
  readonly patience?: number;
}

/** A write may or may not have taken effect. Within ten minutes of its first try, it is safe to send it again with `key` as its Idempotency-Key. */
export class UnknownOutcomeError extends Error {
  override readonly name = "UnknownOutcomeError";
  readonly key: string;

  /** The cause is the last try's answer or error. */
  constructor(key: string, cause: unknown) {
    super("it is not known whether the request took effect", { cause });
    this.key = key;
  }
}

const defaultPatience = 60_000;
/** A cell knows a key for ten minutes, and a try may be on its way for a while. */
const keyMillis = 8 * 60_000;

/** Resolves after so many milliseconds, unless the signal aborts. */
export async function sleep(millis: number, signal: AbortSignal | null | undefined): Promise<void> {
  signal?.throwIfAborted();
  await new Promise<void>((resolve) => {
    const wake = (): void => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", wake);
      resolve();
    };
    const timer = setTimeout(wake, millis);
    signal?.addEventListener("abort", wake);
  });
  signal?.throwIfAborted();
}

/** The pause after so many failures in a row. It is partly random, so that clients do not all come back at once. */
export function backoff(failures: number): number {
  return Math.min(100 * 2 ** failures, 5000) * (0.5 + Math.random() / 2);
}

/** `crypto.randomUUID` is missing on pages without HTTPS. */
function newKey(): string {
  return Array.from(crypto.getRandomValues(new Uint8Array(16)), (byte) => byte.toString(16).padStart(2, "0")).join("");
}

export function isEventStream(answer: Response): boolean {
  return /^text\/event-stream\s*(;|$)/i.test(answer.headers.get("Content-Type") ?? "");
}

/**
 * Over plain HTTP, Chromium takes a header that was cut short for a whole answer with an empty body, and may make up its status.
 * A gateway ends each header with the field that frames the body, so an empty answer without that field was cut.
 */
export function isUnframed({ url, status, headers }: Response): boolean {
  const framed = Boolean(headers.get("Content-Length")) || /chunked$/i.test(headers.get("Transfer-Encoding") ?? "");
  return url.startsWith("http:") && ![0, 204, 304].includes(status) && !framed; // An opaque answer has the status 0.
}

/** Returns once all of an answer's body has come. */
async function awaitWhole(answer: Response, method: string): Promise<void> {
  const { byteLength } = await answer.clone().arrayBuffer();
  const needsNoFraming = method === "HEAD" && (answer.type === "cors" || answer.headers.has("Date"));
  if (byteLength === 0 && isUnframed(answer) && !needsNoFraming) {
    throw new TypeError("the answer's header was cut short");
  }
}

/**
 * What one try says. An `outcome` is that of the request, whichever try ran it. The others are about this try alone: it was `rejected` for good
 * before its key was looked up, or `refused` for now, or its fate is `unknown`.
 */
type Meaning = "outcome" | "rejected" | "refused" | "unknown";

function meaningOf({ status, headers }: Response): Meaning {
  if (headers.has("Sluice-Replayed") || status < 400) {
    return "outcome";
  }
  if (headers.has("Sluice-Error")) {
    const meanings: Record<number, Meaning> = { 408: "refused", 409: "outcome", 502: "unknown", 503: "refused", 504: "unknown" };
    return meanings[status] ?? "rejected";
  }
  // A failure of the app's may be admit's. Any other is a proxy's.
  return headers.has("Sluice-Node") || status < 500 ? "rejected" : "unknown";
}

/**
 * Is `fetch` that tries again while the network or the fleet is in trouble. A write gets an Idempotency-Key unless it has one, and so takes
 * effect at most once. The answer's body has come whole, unless it is a stream of events.
 *
 * An answer of 400 or more means what it does after one try. If it cannot be known whether a write took effect, this throws an
 * {@link UnknownOutcomeError}, also when the signal aborts.
 */
export async function send(input: string | URL | Request, options: SendOptions = {}): Promise<Response> {
  const request = new Request(input, options);
  const writes = !["GET", "HEAD", "OPTIONS"].includes(request.method);
  const key = request.headers.get("Idempotency-Key") ?? newKey();
  if (writes) {
    request.headers.set("Idempotency-Key", key);
    if (!request.headers.get("Idempotency-Key")) {
      throw new TypeError("a write needs an Idempotency-Key, so that must not be empty, and the mode must not be no-cors");
    }
  }
  const body = writes ? await request.arrayBuffer() : null; // A form would get a new boundary for each try.
  const patience = Math.min(options.patience ?? defaultPatience, writes ? keyMillis : Infinity);
  // One clock stands still while the machine sleeps, and the other can be set back.
  const [wall, steady] = [Date.now(), performance.now()];
  const timeLeft = (): number => patience - Math.max(Date.now() - wall, performance.now() - steady);

  let inDoubt = false;
  request.signal.throwIfAborted();
  for (let failures = 1; ; failures++) {
    let last: unknown;
    try {
      const answer = await fetch(request, { body, signal: request.signal, referrer: request.referrer, referrerPolicy: request.referrerPolicy });
      if (!isEventStream(answer)) {
        await awaitWhole(answer, request.method);
      }
      last = answer;
    } catch (error) {
      last = error;
    }
    const answer = last instanceof Response ? last : undefined;
    const meaning = answer ? meaningOf(answer) : "unknown";
    inDoubt = writes && meaning !== "outcome" && (inDoubt || meaning === "unknown");

    const pause = 1000 * (Number(answer?.headers.get("Retry-After")) || 0) + backoff(failures);
    if ((meaning === "refused" || meaning === "unknown") && pause < timeLeft()) {
      try {
        await sleep(pause, request.signal);
        if (timeLeft() > 0) {
          continue;
        }
      } catch (reason) {
        last = reason;
      }
    }
    if (inDoubt) {
      throw new UnknownOutcomeError(key, last);
    }
    if (last instanceof Response) {
      return last;
    }
    throw last;
  }
}
