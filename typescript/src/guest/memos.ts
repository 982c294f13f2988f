// The values that the app keeps in memory. The node says which are still valid, by the numbers that it gives them.
import { repliedBytes } from "./channel.js";
import type { Run } from "./run.js";
import { Type, type Reader } from "./wire.js";

/** The numbers, by key, of the values that one was built from. It may share their objects. */
type Sources = Map<string, number | bigint>;

const values = new Map<number | bigint, { value: unknown; sources: Sources }>();

export function drop(frame: Reader): void {
  values.delete(frame.int());
}

/** One run's use of its cell's values. */
export class Memos {
  readonly #run: Run;
  readonly #used = new Set<string>();
  /** Has those of each load that is under way. */
  readonly #loads: Sources[] = [];

  constructor(run: Run) {
    this.#run = run;
  }

  #ask(action: string, key: string, bytes = 0): Reader {
    return this.#run.call(this.#run.frame(Type.memo).text(action).text(key).int(Math.ceil(bytes)));
  }

  #numberOf(key: string): number | bigint {
    const number = this.#ask("use", key).int();
    this.#used.add(key);
    for (const sources of this.#loads) {
      sources.set(key, number);
    }
    return number;
  }

  use<T>(key: string, load: () => T, weigh?: (value: T) => number): T {
    const number = this.#numberOf(key);
    const known = values.get(number);
    if (known && [...known.sources].every(([source, was]) => this.#numberOf(source) === was)) {
      return known.value as T;
    }
    const before = repliedBytes();
    const sources: Sources = new Map();
    let value: T;
    this.#loads.push(sources);
    try {
      value = load();
    } finally {
      this.#loads.pop();
    }
    if (value instanceof Promise) {
      throw new TypeError("a memo's load must be synchronous, since other handlers may get its value");
    }
    this.#ask(weigh ? "weighed" : "loaded", key, weigh ? weigh(value) : repliedBytes() - before);
    values.set(number, { value, sources });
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
