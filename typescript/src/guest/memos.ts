// The values that the app keeps in memory. The node says which are still valid, by the numbers that it gives them.
import { repliedBytes } from "./channel.js";
import type { Run } from "./run.js";
import { Type, type Reader } from "./wire.js";

const values = new Map<number | bigint, unknown>();

export function drop(frame: Reader): void {
  values.delete(frame.int());
}

/** One run's use of its cell's values. */
export class Memos {
  readonly #run: Run;
  readonly #used = new Set<string>();

  constructor(run: Run) {
    this.#run = run;
  }

  #ask(action: string, key: string, bytes = 0): Reader {
    return this.#run.call(this.#run.frame(Type.memo).text(action).text(key).int(Math.ceil(bytes)));
  }

  use<T>(key: string, load: () => T, weigh?: (value: T) => number): T {
    const number = this.#ask("use", key).int();
    this.#used.add(key);
    if (values.has(number)) {
      return values.get(number) as T;
    }
    const before = repliedBytes();
    const value = load();
    if (value instanceof Promise) {
      throw new TypeError("a memo's load must be synchronous, since other handlers may get its value");
    }
    this.#ask(weigh ? "weighed" : "loaded", key, weigh ? weigh(value) : repliedBytes() - before);
    values.set(number, value);
    return value;
  }

  forget(key: string): void {
    this.#ask("forget", key);
    this.#used.delete(key);
  }

  /** Forgets the values that the run may have changed. */
  forgetUsed(): void {
    for (const key of this.#used) {
      this.forget(key);
    }
  }
}
