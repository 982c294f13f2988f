// Node.js's Request and Response each build a stream, and a request a signal too, which most handlers never use. These stand-ins do what is
// common by themselves. For all else they make the real thing, and pass the call on to it.

const { Request: RealRequest, Response: RealResponse } = globalThis;
const decoder = new TextDecoder();

/** Makes instances of a class count as those of a real one, and passes on each member that the class lacks. */
function standIn<T extends object>(light: { prototype: T }, real: { prototype: object }, realOf: (light: T) => object): void {
  for (const key of Reflect.ownKeys(real.prototype)) {
    const member = Object.getOwnPropertyDescriptor(real.prototype, key) as { get?: unknown; value?: unknown };
    if (Object.hasOwn(light.prototype, key)) {
      continue;
    }
    if (member.get) {
      member.get = function (this: T): unknown {
        return Reflect.get(realOf(this), key) as unknown;
      };
    } else if (typeof member.value === "function") {
      member.value = function (this: T, ...args: unknown[]): unknown {
        return Reflect.apply(Reflect.get(real.prototype, key) as () => unknown, realOf(this), args) as unknown;
      };
    }
    Object.defineProperty(light.prototype, key, member as PropertyDescriptor);
  }
  Reflect.deleteProperty(light.prototype, "constructor");
  Object.setPrototypeOf(light.prototype, real.prototype);
}

/** Gives the real thing the headers that the app has, and may have changed. */
function withHeaders<T extends { headers: Headers }>(real: T, headers: Headers): T {
  for (const name of [...real.headers.keys()]) {
    real.headers.delete(name);
  }
  for (const [name, value] of headers) {
    real.headers.append(name, value);
  }
  return real;
}

class LightRequest {
  readonly #url: string;
  readonly #method: string;
  readonly #fields: [string, string][];
  readonly #body: Uint8Array | null;
  #headers: Headers | undefined;
  #real: Request | undefined;
  #read = false;

  constructor(url: string, method: string, fields: [string, string][], body: Uint8Array | null) {
    this.#url = url;
    this.#method = method;
    this.#fields = fields;
    this.#body = body;
  }

  static realOf(light: LightRequest): Request {
    if (!light.#real) {
      light.#real = new RealRequest(light.#url, { method: light.#method, body: light.#body });
      if (light.#read) {
        void light.#real.arrayBuffer();
      }
    }
    return withHeaders(light.#real, light.headers);
  }

  get url(): string {
    return this.#url;
  }

  get method(): string {
    return this.#method;
  }

  get headers(): Headers {
    return (this.#headers ??= new Headers(this.#fields));
  }

  text(): Promise<string> {
    if (this.#real ?? this.#read) {
      return LightRequest.realOf(this).text();
    }
    this.#read = true;
    return Promise.resolve(this.#body ? decoder.decode(this.#body) : "");
  }

  json(): Promise<unknown> {
    return this.text().then(JSON.parse);
  }
}

class LightResponse {
  readonly #body: string | null;
  readonly #status: number;
  readonly #headers: Headers;
  #real: Response | undefined;

  constructor(body: string | null, init: ResponseInit | undefined, type: string) {
    this.#body = body;
    this.#status = init?.status ?? 200;
    this.#headers = new Headers(init?.headers);
    if (body !== null && !this.#headers.has("content-type")) {
      this.#headers.set("content-type", type);
    }
  }

  static realOf(light: LightResponse): Response {
    light.#real ??= new RealResponse(light.#body, { status: light.#status });
    return withHeaders(light.#real, light.#headers);
  }

  static textOf(answer: object): string | undefined {
    return #body in answer && !answer.#real ? (answer.#body ?? "").toWellFormed() : undefined;
  }

  readonly #type = "default";

  get type(): string {
    return this.#type;
  }

  get status(): number {
    return this.#status;
  }

  get ok(): boolean {
    return this.#status < 300;
  }

  get headers(): Headers {
    return this.#headers;
  }
}

standIn(LightRequest, RealRequest, (light) => LightRequest.realOf(light));
standIn(LightResponse, RealResponse, (light) => LightResponse.realOf(light));

const usualMethods = new Set(["GET", "HEAD", "POST", "PUT", "PATCH", "DELETE", "OPTIONS"]);

/** Is `new Request` for a request that has come over HTTP. */
export function requestOf(url: string, method: string, headers: [string, string][], body: Uint8Array | null): Request {
  if (!usualMethods.has(method)) {
    return new RealRequest(url, { method, headers, body });
  }
  return new LightRequest(new URL(url).href, method, headers, body) as unknown as Request;
}

/** Is `requestOf` for a request with a signal. Node.js stops passing an abort on once the request is garbage, so the app gets the signal itself. */
export function abortableRequestOf(url: string, method: string, headers: [string, string][], body: Uint8Array | null, signal: AbortSignal): Request {
  return Object.defineProperty(new RealRequest(url, { method, headers, body, signal }), "signal", { value: signal });
}

/** Returns an answer's body, if that is at hand without a stream. */
export function textOf(answer: Response): string | undefined {
  return LightResponse.textOf(answer);
}

/** Reports whether the real Response would take the options as they are, with any body. */
function isPlain(init: unknown): init is ResponseInit | undefined {
  if (typeof init !== "object" || init === null) {
    return init === undefined;
  }
  const { status = 200, statusText = "" } = init as ResponseInit;
  return statusText === "" && Number.isInteger(status) && status >= 200 && status < 600 && status !== 204 && status !== 205 && status !== 304;
}

/** Has the global Response make stand-ins, and the global Request and `fetch` take them. */
export function admitStandIns(): void {
  const unwrap = (args: unknown[]): unknown[] => args.map((arg) => (arg instanceof LightRequest ? LightRequest.realOf(arg) : arg));
  globalThis.fetch = new Proxy(fetch, { apply: (real, self, args) => Reflect.apply(real, self, unwrap(args)) as unknown });
  const requests = new Proxy(RealRequest, { construct: (real, args, kind) => Reflect.construct(real, unwrap(args), kind) as object });
  const responses: typeof Response = new Proxy(RealResponse, {
    construct(real, args: unknown[], kind) {
      const [body = null, init] = args;
      if (kind === responses && (body === null || typeof body === "string") && isPlain(init)) {
        return new LightResponse(body, init, "text/plain;charset=UTF-8");
      }
      return Reflect.construct(real, args, kind) as object;
    },
  });
  const realJSON = RealResponse.json.bind(RealResponse);
  RealResponse.json = (value: unknown, init?: ResponseInit): Response => {
    const text = isPlain(init) ? (JSON.stringify(value) as string | undefined) : undefined;
    return text === undefined ? realJSON(value, init) : (new LightResponse(text, init, "application/json") as unknown as Response);
  };
  RealRequest.prototype.constructor = globalThis.Request = requests;
  RealResponse.prototype.constructor = globalThis.Response = responses;
}
