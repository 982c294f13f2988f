import { SluiceError } from "../error.js";
import type { Changes, Cursor, Row, Sql, SqlArguments, SqlValue } from "../index.js";
import { noteFailure } from "./memos.js";
import type { Run } from "./run.js";
import { Type, type Reader, type Writer } from "./wire.js";

function isNamed(argument: unknown): argument is Record<string, unknown> {
  return typeof argument === "object" && argument !== null && [Object.prototype, null].includes(Object.getPrototypeOf(argument) as object | null);
}

function addArguments(frame: Writer, args: SqlArguments): void {
  const [first] = args;
  if (args.length === 1 && isNamed(first)) {
    const named = Object.entries(first);
    frame.uint(named.length);
    for (const [name, value] of named) {
      frame.text(name).value(value);
    }
  } else {
    frame.uint(args.length);
    for (const value of args) {
      frame.text("").value(value);
    }
  }
}

function isScriptRefused(error: unknown): boolean {
  return error instanceof SluiceError && error.code === "several-statements";
}

/** Only a call that wants no rows may have several statements. */
type Wanted = "rows" | "first row" | "changes";

/** One run of a statement, which holds a page of its rows. */
class Statement {
  readonly columns: string[];
  changes: Changes = { changes: 0, lastInsertRowid: 0 };
  readonly #run: Run;
  #page: SqlValue[][] = [];
  #next = 0;
  /** The node's number for the statement, or zero once that has no more pages. */
  #cursor = 0;

  constructor(run: Run, query: string, args: SqlArguments, wanted: Wanted) {
    const frame = run
      .frame(Type.query)
      .text(query)
      .flag(wanted === "first row")
      .flag(wanted === "changes");
    try {
      addArguments(frame, args);
    } catch (error) {
      noteFailure(run);
      throw error;
    }
    const reply = run.call(frame, (refusal, error) => {
      if (!isScriptRefused(error)) {
        run.savepoints?.noteStatement(!refusal.optionalFlag()); // A script, or an INSERT OR FAIL, keeps what it has written.
      }
    });
    this.#run = run;
    this.columns = reply.texts();
    const writes = reply.flag();
    run.savepoints?.noteStatement(writes);
    this.#takePage(reply);
    // No savepoint can begin or end while a write has rows left, and Drizzle closes no cursor.
    while (writes && wanted === "rows" && this.#cursor !== 0) {
      this.#fetchPage();
    }
  }

  #fetchPage(): void {
    this.#takePage(this.#run.call(this.#run.frame(Type.more).uint(this.#cursor)));
  }

  #takePage(reply: Reader): void {
    while (reply.flag()) {
      this.#page.push(this.columns.map(() => reply.value()));
    }
    this.#cursor = reply.uint();
    if (this.#cursor === 0) {
      this.changes = { changes: Number(reply.int()), lastInsertRowid: reply.int() };
    }
  }

  next(): SqlValue[] | undefined {
    if (this.#next >= this.#page.length && this.#cursor !== 0) {
      [this.#page, this.#next] = [[], 0];
      this.#fetchPage();
    }
    return this.#page[this.#next++];
  }

  close(): void {
    if (this.#cursor !== 0 && !this.#run.isOver) {
      this.#run.tell(this.#run.frame(Type.close).uint(this.#cursor));
    }
    this.#page = [];
    this.#cursor = 0;
  }
}

function asObject(values: SqlValue[], columns: readonly string[]): Row {
  const row: Row = {};
  columns.forEach((name, i) => {
    const value = values[i] ?? null;
    if (name === "__proto__") {
      Object.defineProperty(row, name, { value, enumerable: true, writable: true, configurable: true });
    } else {
      row[name] = value;
    }
  });
  return row;
}

type Source = Pick<Statement, "columns" | "next" | "close">;

const mayHaveRows = /\b(?:select|returning|pragma|explain)\b|(?:^|;)\s*values\b/i;

/** Stands for a script that `exec` has run, as Drizzle's `run` has it do, if that may have had rows. */
const unreadable: Source = {
  columns: [],
  next() {
    throw new SluiceError("several-statements", "several statements have been run, but their rows cannot be read: make a call for each");
  },
  close: () => undefined,
};

class Rows<T> implements Cursor<T> {
  readonly #statement: Source;
  readonly #shape: (values: SqlValue[], columns: readonly string[]) => unknown;

  constructor(statement: Source, shape: (values: SqlValue[], columns: readonly string[]) => unknown) {
    this.#statement = statement;
    this.#shape = shape;
  }

  get columnNames(): readonly string[] {
    return this.#statement.columns;
  }

  next(): IteratorResult<T, undefined> {
    const values = this.#statement.next();
    return values ? { done: false, value: this.#shape(values, this.#statement.columns) as T } : { done: true, value: undefined };
  }

  return(): IteratorResult<T, undefined> {
    this.close();
    return { done: true, value: undefined };
  }

  [Symbol.iterator](): this {
    return this;
  }

  toArray(): T[] {
    return [...this];
  }

  raw(): Cursor<SqlValue[]> {
    return new Rows(this.#statement, (values) => values);
  }

  close(): void {
    this.#statement.close();
  }
}

export function sqlOf(run: Run): Sql {
  return {
    all: (query, ...args) => new Rows<never>(new Statement(run, query, args, "rows"), asObject).toArray(),
    get: (query, ...args) => new Rows<never>(new Statement(run, query, args, "first row"), asObject).next().value,
    exec(query, ...args) {
      try {
        return new Rows(new Statement(run, query, args, "rows"), asObject);
      } catch (error) {
        if (!isScriptRefused(error)) {
          throw error;
        }
        const script = new Statement(run, query, args, "changes");
        return new Rows(mayHaveRows.test(query) ? unreadable : script, asObject);
      }
    },
    run(query, ...args) {
      const statement = new Statement(run, query, args, "changes");
      while (statement.next()) {
        // Its changes come after its last row.
      }
      return statement.changes;
    },
  };
}
