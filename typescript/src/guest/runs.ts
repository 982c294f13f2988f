// A run's calls. The node keeps the journal and all its rules, so this only passes them on, one at a time.
import { AsyncLocalStorage } from "node:async_hooks";
import { serialize } from "node:v8";
import type { Cell, Payload, Run, RunFunction, Step } from "../index.js";
import { begin } from "./awaits.js";
import { deserialize } from "./buffers.js";
import { RunContext, type Occasion } from "./contexts.js";
import { describe } from "./failure.js";
import { takeInterrupts } from "./interrupts.js";
import { errorOf, type Run as Event } from "./run.js";
import { ownTurn } from "./tasks.js";
import type { Reader, Writer } from "./wire.js";

/** The answer to "step" begins with this if the step is to be done. */
const stepIsDue = "k".charCodeAt(0);

/** Is what the function gets once it is not to go on. So no `catch` or `finally` takes a wait for a failure. */
const never = (): Promise<never> => new Promise(() => undefined);

/** One try of a step's or a transaction's function. */
interface Try {
  readonly of: "step" | "transaction";
}

/** Has the try that the running code belongs to, or else its run, as for code that only runs beside a try under `Promise.all`. */
const enclosing = new AsyncLocalStorage<Try | Run>();

function millisOf(what: string, ms: number): number {
  if (typeof ms !== "number" || Number.isNaN(ms)) {
    throw new RangeError(`${what} must be a number of milliseconds`);
  }
  return Math.min(Math.max(Math.ceil(ms), 0), Number.MAX_SAFE_INTEGER);
}

class DurableContext extends RunContext implements Run {
  readonly id: string;
  readonly #event: Event;
  /** Settles after the last call so far. */
  #last: Promise<unknown> = Promise.resolve();
  #underWay: Try | undefined;
  /** Count the calls that have not ended, and the sleeps and waits among them. */
  #pending = 0;
  #waits = 0;
  /** The open races. One that began beside a wait or two calls is contested. Any other may only be a way to abort the run. */
  readonly #races = new Set<{ isContested: boolean }>();

  private constructor(occasion: Occasion, id: string) {
    super(occasion);
    this.id = id;
    this.#event = occasion.run;
  }

  /** Calls a run's function, and also waits for the calls that it has not awaited. */
  static async lend(occasion: Occasion, id: string, f: (run: Run) => unknown): Promise<void> {
    const run = new DurableContext(occasion, id);
    await enclosing.run(run, f, run);
    for (let awaited; awaited !== run.#last; await ownTurn(null)) {
      await (awaited = run.#last);
    }
  }

  /** Has `Promise.race` and `Promise.any` tell the run whose code calls them. */
  static watchRaces(): void {
    for (const name of ["race", "any"] as const) {
      const plain = Reflect.get(Promise, name) as (entrants: unknown) => Promise<unknown>;
      Reflect.set(Promise, name, function (this: PromiseConstructor, entrants: unknown) {
        const [race, run] = [plain.call(this, entrants), enclosing.getStore()];
        return run instanceof DurableContext ? run.#watch(race) : race;
      });
    }
  }

  #watch(race: Promise<unknown>): Promise<unknown> {
    const open = { isContested: this.#pending > 1 || this.#waits > 0 };
    this.#races.add(open);
    this.#refuseRacingWait();
    return race.finally(() => this.#races.delete(open));
  }

  /** Calls take turns, so the first would win a race, however long it waits. No `catch` can take the refusal for an outcome. */
  #refuseRacingWait(): void {
    if (this.#waits > 0 && [...this.#races].some((race) => race.isContested || this.#pending > 1)) {
      this.#event.fail(
        new TypeError(
          "a run's calls take turns, so a sleep or a wait cannot race another: give waitFor a timeout, or put the choice into one signal's payload",
        ),
      );
    }
  }

  /** A callback that has lost its context, as on a shared connection, counts as part of the try under way. */
  get #inside(): Try["of"] | undefined {
    return enclosing.getStore() === this ? undefined : this.#underWay?.of;
  }

  async #call(addFields: (frame: Writer) => Writer, transaction?: (cell: Cell) => Promise<Payload>): Promise<Buffer> {
    if (this.#event.isOver) {
      return never();
    }
    const { status, data } = await begin(this.#event, (frame) => addFields(frame.text("run")), transaction).then(ownTurn);
    if (status?.code === "ended") {
      return never();
    }
    if (status) {
      throw errorOf(status);
    }
    return data;
  }

  #inTurn<T>(call: () => Promise<T>): Promise<T> {
    if (this.#inside) {
      return Promise.reject(new Error(`a run makes one call at a time, so a ${this.#inside} cannot contain a step, a transaction or a wait`));
    }
    this.#pending++;
    this.#refuseRacingWait();
    const result = this.#last.then(call).finally(() => this.#pending--);
    // A failure that ends the function does so before the next call, which would tell the node that the function has caught it.
    this.#last = result.catch(() => ownTurn(null));
    return result.then((value) => value); // A failure that the app ignores must not pass for handled.
  }

  #waitInTurn<T>(wait: () => Promise<T>): Promise<T> {
    if (this.#inside) {
      return this.#inTurn(wait);
    }
    this.#waits++;
    return this.#inTurn(() => wait().finally(() => this.#waits--));
  }

  async #within<T>(of: Try["of"], f: () => T | Promise<T>): Promise<Buffer> {
    const mine = (this.#underWay = { of });
    try {
      return serialize(await enclosing.run(mine, f));
    } finally {
      if (this.#underWay === mine) {
        this.#underWay = undefined;
      }
    }
  }

  step<T>(name: string, f: (step: Step) => T | Promise<T>): Promise<T> {
    return this.#inTurn(async () => {
      const begun = await this.#call((frame) => frame.text("step").text(name));
      if (begun[0] !== stepIsDue) {
        return deserialize(begun.subarray(1)) as T;
      }
      const step = { idempotencyKey: begun.toString("utf8", 1), abortSignal: this.abortSignal };
      const ending = await this.#within("step", () => f(step)).then(
        (result) => (frame: Writer) => frame.text("step-done").bytes(result),
        (thrown: unknown) => (frame: Writer) => frame.text("step-failed").text(describe(thrown).text),
      );
      return deserialize(await this.#call(ending)) as T;
    });
  }

  transact<T>(name: string, f: (cell: Cell) => T | Promise<T>): Promise<T> {
    return this.#inTurn(async () => {
      try {
        const transaction = (cell: Cell) => this.#within("transaction", () => f(cell));
        return deserialize(await this.#call((frame) => frame.text("transact").text(name), transaction)) as T;
      } finally {
        this.#underWay = undefined; // A try that was broken off may never end.
      }
    });
  }

  sleep(name: string, ms: number): Promise<void> {
    return this.#waitInTurn(async () => {
      const millis = millisOf("a sleep", ms);
      await this.#call((frame) => frame.text("sleep").text(name).int(millis));
    });
  }

  waitFor<T>(event: string, { timeout }: { readonly timeout?: number } = {}): Promise<T> {
    return this.#waitInTurn(async () => {
      const millis = timeout === undefined ? 0 : Math.max(millisOf("a timeout", timeout), 1);
      return deserialize(await this.#call((frame) => frame.text("wait-for").text(event).int(millis))) as T;
    });
  }

  async write(chunk: string): Promise<void> {
    if (typeof chunk !== "string") {
      throw new TypeError("a chunk must be a string, such as one from JSON.stringify");
    }
    if (this.#inside === "transaction") {
      throw new Error("a transaction may run more than once, so it cannot write to its run's output");
    }
    if (!this.#inside && this.#underWay?.of === "step") {
      throw new TypeError(
        "a replay would drop or repeat a chunk that is written beside a step: write it inside the step, or between the run's calls",
      );
    }
    const write = () => this.#call((frame) => frame.text("write").text(chunk));
    if (this.#inside) {
      this.abortSignal.throwIfAborted();
      await write();
    } else {
      await this.#inTurn(write);
    }
  }
}

let watchesRaces = false;

export async function runDurably(occasion: Occasion, frame: Reader): Promise<void> {
  if (!watchesRaces) {
    watchesRaces = true;
    DurableContext.watchRaces();
  }
  takeInterrupts();
  await ownTurn(null);
  const [name, id, input] = [frame.text(), frame.text(), deserialize(frame.bytes())];
  const f = occasion.app.runs?.[name] as RunFunction<unknown>;
  await DurableContext.lend(occasion, id, (run) => f.call(occasion.app.runs, run, input));
}
