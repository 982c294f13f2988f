import { AsyncLocalStorage } from "node:async_hooks";
import { promiseHooks } from "node:v8";
import { ownerOf, runningOwner, type Owner } from "./thread.js";

const born = Symbol("born");

/** A promise, which knows how many scopes had ended when it was made. */
interface Dated {
  [born]?: number;
}

/** Follows which scopes have begun the code that runs now, and notices when a scope's code does work that code outside it waits for. */
export class Scopes<Scope extends object> {
  readonly #running = new AsyncLocalStorage<readonly Scope[]>();
  readonly #madeIn = new WeakMap<object, readonly Scope[]>();
  readonly #onCrossing: (scope: Scope, waiter: Owner) => void;
  readonly #results = new WeakSet<object>();
  readonly #endedAs = new WeakMap<Scope, number>();
  #ends = 0;
  #watching = false;

  /** `onCrossing` is called as a scope's code settles a promise that was made outside it, or outside code awaits one of an open scope. It must not throw. */
  constructor(onCrossing: (scope: Scope, waiter: Owner) => void) {
    this.#onCrossing = onCrossing;
  }

  /** The outermost comes first. */
  get enclosing(): readonly Scope[] {
    return this.#running.getStore() ?? [];
  }

  run<T>(scope: Scope, f: () => T): T {
    if (!this.#watching) {
      this.#watching = true;
      promiseHooks.createHook({ init: this.#made, settled: this.#settled });
    }
    const result = this.#running.run([...this.enclosing, scope], f);
    if (result instanceof Promise) {
      this.#results.add(result);
    }
    return result;
  }

  /** A promise that is made from now on stands for none of the scope's work, though a connection that the scope opened may settle it. */
  end(scope: Scope): void {
    this.#endedAs.set(scope, ++this.#ends);
  }

  readonly #made = (promise: object, parent: object | undefined): void => {
    (promise as Dated)[born] = this.#ends;
    const scopes = this.#running.getStore();
    if (scopes) {
      this.#madeIn.set(promise, scopes);
    }
    if (parent && !this.#results.has(parent)) {
      for (const scope of this.#madeIn.get(parent) ?? []) {
        if (!scopes?.includes(scope) && !this.#endedAs.has(scope) && !isCalledByStream(this.#made)) {
          this.#onCrossing(scope, runningOwner());
        }
      }
    }
  };

  readonly #settled = (promise: object): void => {
    for (const scope of this.enclosing) {
      const isOlder = ((promise as Dated)[born] ?? 0) < (this.#endedAs.get(scope) ?? Infinity);
      if (isOlder && !this.#madeIn.get(promise)?.includes(scope) && !isCalledByStream(this.#settled)) {
        this.#onCrossing(scope, ownerOf(promise));
      }
    }
  };
}

/** Streams and `fetch` have promises for their own state, which any user's code may settle. Only a finished write or close stands for somebody's work. */
function isCalledByStream(hook: (promise: object, parent: undefined) => void): boolean {
  const trace: { stack?: unknown } = {};
  Error.captureStackTrace(trace, hook);
  const frames = String(trace.stack).split("\n").slice(1);
  const caller = frames.find((frame) => !/node:internal\/promise_hooks|<anonymous>\)?$/.test(frame)) ?? "";
  return /node:internal\/(webstreams|deps\/undici)\//.test(caller) && !caller.includes("writableStreamFinishInFlight");
}
