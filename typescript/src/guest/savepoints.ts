import type { Sql } from "../index.js";
import type { Memos } from "./memos.js";
import type { Run } from "./run.js";

/** A run's savepoints, which must end in the opposite order of their beginnings. */
export class Savepoints {
  readonly #run: Run;
  readonly #sql: Sql;
  readonly #memos: Memos;
  #depth = 0;

  constructor(run: Run, sql: Sql, memos: Memos) {
    this.#run = run;
    this.#sql = sql;
    this.#memos = memos;
  }

  get isOpen(): boolean {
    return this.#depth > 0;
  }

  around<T>(f: () => T): T {
    this.#sql.run("SAVEPOINT part");
    const depth = ++this.#depth;
    const keep = <Kept>(result: Kept): Kept => {
      this.#end(depth, () => this.#sql.run("RELEASE part"));
      return result;
    };
    const undo = (error: unknown): never => {
      this.#end(depth, () => {
        this.#sql.run("ROLLBACK TO part; RELEASE part");
        this.#memos.forgetUsed();
      });
      throw error;
    };
    let result: T;
    try {
      result = f();
    } catch (error) {
      return undo(error);
    }
    return result instanceof Promise ? (result.then(keep, undo) as T) : keep(result);
  }

  /** If a savepoint cannot end as it should, the whole run fails, whatever the app catches. */
  #end(depth: number, end: () => void): void {
    try {
      if (depth !== this.#depth) {
        throw new Error("two calls of transactionSync overlap: await one before the next begins");
      }
      this.#depth--;
      end();
    } catch (error) {
      this.#run.fail(error);
      throw error;
    }
  }
}
