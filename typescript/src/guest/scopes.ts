import { AsyncLocalStorage } from "node:async_hooks";
import { promiseHooks } from "node:v8";

/** Follows which scopes have begun the code that runs now, and notices when a scope's code does work that code outside it waits for. */
export class Scopes<Scope> {
  readonly #running = new AsyncLocalStorage<readonly Scope[]>();
  readonly #madeIn = new WeakMap<object, readonly Scope[]>();
  readonly #onCrossing: (scope: Scope, promise: object) => void;
  #watching = false;

  /** `onCrossing` is called as a scope's code settles a promise that was made outside it. It must not throw. */
  constructor(onCrossing: (scope: Scope, promise: object) => void) {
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
    return this.#running.run([...this.enclosing, scope], f);
  }

  readonly #made = (promise: object): void => {
    const scopes = this.#running.getStore();
    if (scopes) {
      this.#madeIn.set(promise, scopes);
    }
  };

  readonly #settled = (promise: object): void => {
    for (const scope of this.enclosing) {
      if (!this.#madeIn.get(promise)?.includes(scope) && !isCalledByStream(this.#settled)) {
        this.#onCrossing(scope, promise);
      }
    }
  };
}

/** A body's stream has promises for its own state, which its reader's code settles. They stand for nobody's work. */
function isCalledByStream(hook: (promise: object) => void): boolean {
  const trace: { stack?: unknown } = {};
  Error.captureStackTrace(trace, hook);
  const frames = String(trace.stack).split("\n").slice(1);
  const caller = frames.find((frame) => !/node:internal\/promise_hooks|<anonymous>\)?$/.test(frame));
  return /node:internal\/webstreams\/(readable|transform)stream/.test(caller ?? "");
}
