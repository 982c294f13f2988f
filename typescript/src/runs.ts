import type { Cell, Context } from "./cell.js";

/** What a step is given. */
export interface Step {
  /** Is the same each time that this step of this run is tried. Give it to the service that the step calls. */
  readonly idempotencyKey: string;
  /** Aborts when the run is cancelled, or the grace is over after its cell has moved. Give it to `fetch`. */
  readonly abortSignal: AbortSignal;
}

/**
 * What a run's function is given. That function is called again from its start after each wait, move or crash, and its earlier calls are then
 * answered from the run's journal. So it must make the same calls in the same order, and do all that can vary, such as reading the clock, inside
 * a step or a transaction. The calls take turns, also under `Promise.all`, and one cannot contain another. A run that gives a sleep or
 * a wait to `Promise.race` is stuck. Values are saved as structured clones.
 */
export interface Run extends Context {
  /** The id that the run was started with. */
  readonly id: string;
  /**
   * Does outside work, and saves its result. `f` runs again only if its node dies or its grace runs out.
   * What it throws is saved too, and comes back as a `SluiceError` with the code `step-failed` and the same message.
   */
  step<T>(name: string, f: (step: Step) => T | Promise<T>): Promise<T>;
  /** Runs `f` as a transaction on the run's cell, which takes effect once. If `f` throws, it is undone, and fails as a step does. */
  transact<T>(name: string, f: (cell: Cell) => T | Promise<T>): Promise<T>;
  /** Waits for so many milliseconds, and holds no process meanwhile. */
  sleep(name: string, ms: number): Promise<void>;
  /** Resolves to the payload of the next `cell.signalRun` of that event. After `timeout` milliseconds, it throws a `SluiceError` with the code `timed-out`. */
  waitFor<T = unknown>(event: string, options?: { readonly timeout?: number }): Promise<T>;
  /** Adds to the output that `cell.followRun` streams. Each chunk is one event's data. It throws while a step runs, unless that step calls it. */
  write(chunk: string): Promise<void>;
}

/** A run's code. If it throws, the run has failed. After a TypeError or a ReferenceError, it is stuck until a release mends it. What it returns is dropped. */
export type RunFunction<Input> = (run: Run, input: Input) => unknown;

/** A stuck run needs another release. A held one was restored or imported, and waits for `resumeRun` or `cancelRun`. */
export type RunState = "running" | "waiting" | "stuck" | "held" | "done" | "failed" | "cancelled";
