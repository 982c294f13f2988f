import { backoff, isEventStream, isUnframed, lacksBody, markedEnd, send, sleep, type SendOptions } from "./send.js";

/** A server-sent event. Its `id` is the last that the stream has given, and its `type` is "message" unless it has another. */
export interface ReceivedEvent {
  readonly id: string;
  readonly type: string;
  readonly data: string;
}

/** A gateway sends a comment every 20 s, so a stream that is silent for this long has lost its connection. */
const silenceMillis = 50_000;

/** Takes the text of one connection, as https://html.spec.whatwg.org/multipage/server-sent-events.html defines it. */
class Parser {
  /** The id of the last event that has come whole. */
  lastId: string;
  /** Whether the last line was the gateway's mark of a whole stream. */
  marked = false;
  #id: string;
  #type = "";
  #data: string[] = [];
  #line = "";
  #afterCR = false;

  constructor(lastId: string) {
    this.lastId = this.#id = lastId;
  }

  *take(text: string): Generator<ReceivedEvent> {
    const [first = "", ...others] = text.slice(this.#afterCR && text.startsWith("\n") ? 1 : 0).split(/\r\n|\r|\n/);
    this.#afterCR = text.endsWith("\r");
    this.#line += first;
    for (const next of others) {
      this.marked = this.#line === ":end";
      if (this.#line) {
        this.#takeField(this.#line);
      } else {
        this.lastId = this.#id;
        if (this.#data.length > 0) {
          yield { id: this.#id, type: this.#type || "message", data: this.#data.join("\n") };
        }
        [this.#type, this.#data] = ["", []];
      }
      this.#line = next;
    }
  }

  #takeField(line: string): void {
    const [, name, value = ""] = /^([^:]*):? ?(.*)$/s.exec(line) ?? [];
    if (name === "data") {
      this.#data.push(value);
    } else if (name === "event") {
      this.#type = value;
    } else if (name === "id" && !value.includes("\0")) {
      this.#id = value;
    }
  }
}

/** Yields the events of one connection, and returns whether the app has completed the stream. A header that `mayBeCut` is whole if text follows it. */
async function* eventsOf(body: ReadableStream, parser: Parser, mayBeCut: boolean): AsyncGenerator<ReceivedEvent, boolean> {
  const silence = new AbortController();
  const reader = body.pipeThrough(new TextDecoderStream(), { signal: silence.signal }).getReader();
  try {
    for (;;) {
      const timer = setTimeout(() => {
        silence.abort();
      }, silenceMillis);
      const piece = await reader.read().catch(() => undefined);
      clearTimeout(timer);
      if (!piece || piece.done) {
        return piece !== undefined && !mayBeCut;
      }
      mayBeCut = false;
      yield* parser.take(piece.value);
    }
  } finally {
    silence.abort();
  }
}

/** A proxy may put `Transfer-Encoding` early in a header. A cut after it that hides the promise of a mark also hides the later `Sluice-Node`. */
function mayHidePromise({ url, headers }: Response): boolean {
  return url.startsWith("http:") && !headers.has("Content-Length") && !headers.has("Sluice-Node");
}

/** A header's value is bytes, and an id's are its UTF-8. */
function asHeader(id: string): string {
  return Array.from(new TextEncoder().encode(id), (byte) => String.fromCharCode(byte)).join("");
}

/**
 * Yields the server-sent events of a GET. If the connection breaks, it connects again with the last event's id in Last-Event-ID.
 * It begins after the id `options.after`, if there is one. It ends when the app closes the stream with 1000, or answers 204.
 * Any other answer that is no stream is thrown, as an error's `cause`. The patience is that of each connection, and has no limit by default.
 */
export async function* follow(url: string | URL, options: SendOptions & { readonly after?: string } = {}): AsyncGenerator<ReceivedEvent, void> {
  if ((options.method ?? "GET").toUpperCase() !== "GET") {
    throw new TypeError("only a GET can be resumed: begin the work with send, and then follow it");
  }
  const headers = new Headers(options.headers);
  headers.set("Accept", "text/event-stream");
  let lastId = options.after ?? "";
  for (let failures = 1; ; failures++) {
    const resuming = new Headers(headers);
    if (lastId) {
      resuming.set("Last-Event-ID", asHeader(lastId));
    }
    const uncached = { cache: "no-store" } as const; // A cache would keep a resumed stream's tail under the URL of the whole.
    const answer = await send(url, { patience: Infinity, ...options, ...uncached, headers: resuming });
    if (answer.status === 204) {
      return;
    }
    if (answer.status !== 200 || !answer.body || !isEventStream(answer)) {
      throw new Error(`the answer is no stream of events, and has the status ${answer.status}`, { cause: answer });
    }
    const parser = new Parser(lastId);
    const mayBeCut = isUnframed(answer) || lacksBody(answer) || mayHidePromise(answer);
    if ((yield* eventsOf(answer.body, parser, mayBeCut)) && (parser.marked || !answer.headers.has(markedEnd))) {
      return;
    }
    if (parser.lastId !== lastId) {
      [lastId, failures] = [parser.lastId, 1];
    }
    await sleep(backoff(failures), options.signal);
  }
}
