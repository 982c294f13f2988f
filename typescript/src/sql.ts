/** A value as SQLite returns it. An integer is a `number` where that is exact, and otherwise a `bigint`. */
export type SqlValue = null | number | bigint | string | Uint8Array;

/** A whole `number` that fits in 64 bits is bound as an integer, and a `boolean` as 1 or 0. */
export type SqlArgument = SqlValue | boolean | ArrayBuffer | ArrayBufferView;

/** One argument for each `?`, or one object with those for `:name`, `@name` and `$name`. */
export type SqlArguments = readonly SqlArgument[] | readonly [Readonly<Record<string, SqlArgument>>];

/** A row, by the names of its columns. */
export type Row = Record<string, SqlValue>;

/** The cell's database, in the handler's transaction. Every call is synchronous. Nothing checks that rows have the type given for them. */
/* eslint-disable @typescript-eslint/no-unnecessary-type-parameters -- The caller names the type of the rows. */
export interface Sql {
  /** Returns every row. */
  all<T extends object = Row>(query: string, ...args: SqlArguments): T[];
  /** Returns the first row, if there is one. */
  get<T extends object = Row>(query: string, ...args: SqlArguments): T | undefined;
  /** Runs a statement to its end, or a script of several that has no arguments. */
  run(query: string, ...args: SqlArguments): Changes;
  /** Runs a statement, and returns a cursor that fetches its rows a page at a time. Use it for a large result. A write's rows come at once. */
  exec<T extends object = Row>(query: string, ...args: SqlArguments): Cursor<T>;
}

/** What a statement has changed. */
export interface Changes {
  readonly changes: number;
  readonly lastInsertRowid: number | bigint;
}

/** The rows of a statement that have not been read. Leaving a `for … of` early closes the cursor, and so does the handler's end. */
export interface Cursor<T> extends Iterable<T> {
  readonly columnNames: readonly string[];
  next(): IteratorResult<T, undefined>;
  toArray(): T[];
  /** The same rows, each as an array in the order of `columnNames`. */
  raw(): Cursor<SqlValue[]>;
  close(): void;
}
