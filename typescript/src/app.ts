import type { Admission, Cell, Payload, Serving, Signals, TaskFunction } from "./cell.js";
import type { SluiceError } from "./error.js";
import type { RunFunction } from "./runs.js";

type Awaitable<T> = T | Promise<T>;

/** What has replaced a cell's content: a restore from its history, one from a backup, or an import. */
export type RestoreCause = "restore" | "backup" | "import";

/** The caller's name, with or without headers that the answer is to begin with, or else the answer that rejects the request. */
export type Verdict = string | { readonly caller: string; readonly headers?: ResponseInit["headers"] } | Response;

/** How a task has ended. */
export type TaskResult = { readonly ok: true; readonly value: Buffer } | { readonly ok: false; readonly error: SluiceError };

/**
 * The default export of an app's entry file. Only `fetch` is required.
 * Each function that gets a `Cell` is a transaction, which is undone if the function throws or runs out of time.
 */
export interface App {
  /** Answers a request. The URL's path is what follows the cell's name. An answer of 5xx undoes the transaction. */
  fetch(request: Request, cell: Cell): Awaitable<Response>;
  /** Sees each request and WebSocket handshake before its cell is touched. It names the caller, or rejects the request. */
  admit?(request: Request, admission: Admission): Awaitable<Verdict>;
  /**
   * Says which requests only read: those with one of these methods, such as ["GET", "HEAD"], or those for which this function is true.
   * Such a request runs on a snapshot, beside its cell's writer and other reads, and fails if it writes.
   */
  readonly readOnly?: readonly string[] | ((request: Request) => Awaitable<boolean>);
  /** Says which requests go to `serve` in place of `fetch`. It runs after `admit`, and is not asked about a WebSocket's handshake. */
  detached?(request: Request): Awaitable<boolean>;
  /**
   * Answers those requests outside a transaction, while their cell serves others. The answer's body streams, as fast as its client reads.
   * A cell's detached requests share a process. None runs twice, or in a rehearsal. One is aborted when its client leaves, when its cell
   * is deleted, replaced or restored, or `limits.grace` after the cell has moved. From the move on, `task.transact` throws `moved`.
   */
  serve?(request: Request, task: Serving): Awaitable<Response>;
  /**
   * SQL scripts, which a cell knows by their position. Never change or remove one that has been deployed: append another.
   * One that does more than add must end with the line `-- migrate:down`, after which nothing runs.
   */
  readonly migrations?: readonly string[];
  /** Throws if a cell's data breaks the app's rules. It runs only on copies, during a rollout. */
  check?(cell: Cell): Awaitable<void>;

  /** Runs when a timer is due. If it fails, it runs again later. */
  onTimer?(name: string, payload: Buffer, cell: Cell): Awaitable<void>;
  /** Gets what another cell has mailed. If it fails, it runs again later. */
  onMail?(from: string, payload: Buffer, cell: Cell): Awaitable<void>;
  /** Answers a question from `ask`, on a snapshot. It cannot write or ask, and may run more than once. Put a "no" in the answer, and do not throw it. */
  onAsk?(from: string, payload: Buffer, cell: Cell): Awaitable<Payload>;
  /**
   * Runs once after the cell has been restored or imported, before any other callback gets it, but for a question from another cell's `onRestore`.
   * While it fails, the cell's requests get 503.
   */
  onRestore?(cause: RestoreCause, cell: Cell): Awaitable<void>;

  /** The durable functions that `cell.startRun` may start. A run knows its function by its name here, and goes on through rollouts and crashes. */
  readonly runs?: Readonly<Record<string, RunFunction<never>>>;

  /** The functions that `cell.start` and `cell.go` may run. */
  readonly tasks?: Readonly<Record<string, TaskFunction<never>>>;
  /** Runs once for each task from `cell.start`. If it fails, it runs again later. */
  onResult?(name: string, result: TaskResult, cell: Cell): Awaitable<void>;
  /** Gets each part from `task.progress`. */
  onProgress?(name: string, part: Buffer, cell: Cell): Awaitable<void>;

  /** Says whether pages of another origin may open WebSockets. By default they may not. */
  allowOrigin?(origin: string): Awaitable<boolean>;
  /** Gets each message from a socket's client, in order. If it fails, the socket is closed with code 1011. */
  onMessage?(socket: string, message: string | Buffer, cell: Cell): Awaitable<void>;
  /** Sees each message first, and returns true for a signal: one that is not saved, and that `onMessage` does not get. */
  onSignal?(socket: string, message: string | Buffer, signals: Signals): Awaitable<boolean>;
  /** Is the call that `cell.awaitDrain` asks for. */
  onDrain?(socket: string, cell: Cell): Awaitable<void>;
  /** Runs once when a socket or a stream has ended. */
  onClose?(socket: string, cell: Cell): Awaitable<void>;

  /** Runs in each of the app's processes after the node's last work, for at most five seconds. */
  onShutdown?(): Awaitable<void>;
}
