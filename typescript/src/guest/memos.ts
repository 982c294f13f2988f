// The values that the app keeps in memory. The node says which are still valid, by the numbers that it gives them.
import { repliedBytes } from "./channel.js";
import type { Run } from "./run.js";
import { Type, type Reader } from "./wire.js";

interface Kept {
  value: unknown;
  /** Those that its load used, by key. It may share their objects. */
  sources: ReadonlyMap<string, Kept>;
}

const values = new Map<number | bigint, Kept>();

export function drop(frame: Reader): void {
  const number = frame.int();
  const kept = values.get(number);
  if (kept) {
    kept.value = undefined; // Those that were built from it still refer to its record.
    values.delete(number);
  }
}

/** One run's use of its cell's values. */
export class Memos {
  readonly #run: Run;
  readonly #used = new Map<string, Kept>();
  /** Has the values that may have an undone change. */
  readonly #undone = new Set<Kept>();
  /** Has the sources of each load that is under way. */
  readonly #loads: Map<string, Kept>[] = [];

  constructor(run: Run) {
    this.#run = run;
  }

  #ask(action: string, key: string, bytes = 0): Reader {
    return this.#run.call(this.#run.frame(Type.memo).text(action).text(key).int(Math.ceil(bytes)));
  }

  use<T>(key: string, load: () => T, weigh?: (value: T) => number): T {
    const number = this.#ask("use", key).int();
    let kept = values.get(number);
    if (!kept || this.#isUndone(kept)) {
      this.#undo(this.#used.get(key)); // If the run has had it, a ROLLBACK TO has dropped it.
      const before = repliedBytes();
      const loaded = this.#load(load);
      this.#ask(weigh ? "weighed" : "loaded", key, weigh ? weigh(loaded.value) : repliedBytes() - before);
      values.set(number, (kept = loaded));
    }
    this.#used.set(key, kept);
    this.#loads.at(-1)?.set(key, kept);
    return kept.value as T;
  }

  #load<T>(load: () => T): Kept & { value: T } {
    const sources = new Map<string, Kept>();
    this.#loads.push(sources);
    try {
      const value = load();
      if (value instanceof Promise) {
        throw new TypeError("a memo's load must be synchronous, since other handlers may get its value");
      }
      return { value, sources };
    } finally {
      this.#loads.pop();
    }
  }

  #undo(kept: Kept | undefined): void {
    if (kept && !this.#undone.has(kept)) {
      this.#undone.add(kept);
      for (const [key, source] of kept.sources) {
        // The node decides on those that the run has asked for, since the handler may hold them.
        if (this.#used.get(key) !== source) {
          this.#undo(source);
        }
      }
    }
  }

  #isUndone(kept: Kept): boolean {
    return this.#undone.size > 0 && (this.#undone.has(kept) || [...kept.sources.values()].some((source) => this.#isUndone(source)));
  }

  forget(key: string): void {
    this.#ask("forget", key);
    this.#used.delete(key);
  }

  /** Forgets the values that the run may have changed. */
  forgetUsed(): void {
    for (const [key, kept] of this.#used) {
      this.#undo(kept);
      this.forget(key);
    }
  }
}
