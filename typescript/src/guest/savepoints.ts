import { SluiceError } from "../error.js";
import type { Sql } from "../index.js";
import type { Memos } from "./memos.js";
import type { Run } from "./run.js";
import { Scopes } from "./scopes.js";

interface Savepoint {
  readonly run: Run;
  /** A `shared` one is open, and code outside it has used the cell since it began, or has had its code do something. */
  state: "open" | "shared" | "kept" | "undone";
  /** Whether it has anything to undo. */
  used: boolean;
}

/** A queue runs one caller's job from another's code. Only the job's promise shows whose it was. */
const scopes = new Scopes<Savepoint>((savepoint, waiter) => {
  if (waiter !== savepoint.run.owner) {
    return;
  }
  if (savepoint.state === "open") {
    savepoint.state = "shared";
  } else if (savepoint.state === "undone" && savepoint.used) {
    savepoint.run.fail(sharing());
  }
});

function isThenable(value: unknown): value is PromiseLike<unknown> {
  return typeof (value as Partial<PromiseLike<unknown>> | null | undefined)?.then === "function";
}

/** A builder, such as Drizzle's, is a thenable that has run nothing yet, and will run one statement. */
function isBuilder(value: object): boolean {
  return "execute" in value;
}

/** A run's savepoints. Each is kept or undone whole, and takes no other code's work with it. Where that cannot be, the whole run fails. */
export class Savepoints {
  readonly #run: Run;
  readonly #sql: Sql;
  readonly #memos: Memos;
  readonly #open: Savepoint[] = [];

  constructor(run: Run, sql: Sql, memos: Memos) {
    this.#run = run;
    this.#sql = sql;
    this.#memos = memos;
  }

  get isOpen(): boolean {
    return this.#open.length > 0;
  }

  around<T>(f: () => T): T {
    const outer = scopes.enclosing;
    if (this.#open.some((open) => !outer.includes(open))) {
      this.#fail(overlap());
    }
    this.#run.beforeCall ??= () => {
      this.#noteUse();
    };
    this.#sql.run("SAVEPOINT part");
    const savepoint: Savepoint = { run: this.#run, state: "open", used: false };
    this.#open.push(savepoint);
    const keep = <Kept>(result: Kept): Kept => {
      this.#end(savepoint, "kept", () => this.#sql.run("RELEASE part"));
      return result;
    };
    const undo = (cause: unknown): never => {
      this.#end(savepoint, "undone", () => {
        if (savepoint.state === "shared" && savepoint.used) {
          throw sharing({ cause });
        }
        this.#sql.run("ROLLBACK TO part; RELEASE part");
        this.#memos.forgetUsed();
      });
      throw cause;
    };
    let result: T | Promise<unknown>;
    try {
      result = scopes.run(savepoint, () => {
        const returned = f();
        const awaits = isThenable(returned) && (savepoint.used || !isBuilder(returned));
        return awaits ? new Promise((resolve, reject) => void returned.then(resolve, reject)) : returned;
      });
    } catch (error) {
      return undo(error);
    }
    return result instanceof Promise ? (result.then(keep, undo) as T) : keep(result);
  }

  #noteUse(): void {
    const within = scopes.enclosing;
    if (within.some(({ run, state }) => run === this.#run && state === "undone")) {
      throw new SluiceError("ended", "the transactionSync that began this code has failed, and has been undone");
    }
    for (const open of this.#open) {
      open.used = true;
      if (!within.includes(open)) {
        open.state = "shared";
      }
    }
  }

  #end(savepoint: Savepoint, state: "kept" | "undone", end: () => void): void {
    scopes.end(savepoint);
    try {
      if (savepoint !== this.#open.pop()) {
        throw overlap();
      }
      end();
      savepoint.state = state;
    } catch (error) {
      this.#fail(error);
    }
  }

  /** Fails the run, whatever the app catches. */
  #fail(error: unknown): never {
    this.#run.fail(error);
    throw error;
  }
}

function overlap(): Error {
  return new Error("two calls of transactionSync overlap: await one before the next begins");
}

function sharing(options?: ErrorOptions): Error {
  return new Error(
    "a transactionSync has failed while code outside it used the cell, or shared a queue with it: await it before that code begins",
    options,
  );
}
