/**
 * - `constraint`: a statement broke a constraint, such as UNIQUE.
 * - `several-statements`: a call that returns rows, or has arguments, was given more than one statement.
 * - `read-only`: `onAsk`, or the handler of a request that `readOnly` has named, tried to write.
 * - `no-socket`: the cell has no such socket, or no longer has it.
 * - `not-websocket`: `accept` was called for an ordinary request.
 * - `mail-waiting`: the cell cannot be deleted until its mail has been delivered.
 * - `no-cell`: the cell that was asked does not exist.
 * - `no-on-ask`: the release of the cell that was asked has no `onAsk`.
 * - `feed-full`: the cell has too many entries that the feed's consumer has yet to take.
 * - `task-lost`: the task's process died, or its grace ran out. It may have done any part of its work.
 * - `moved`: `transact` was not run, since its cell has moved to another node.
 * - `task-cancelled`: `cancelTask` has ended the task.
 * - `no-run`: the cell has no such run, or it has ended.
 * - `run-exists`: the cell has a run of that id which has not ended.
 * - `step-failed`: a run's step or transaction threw. The message is that error's.
 * - `timed-out`: no signal came for a run's `waitFor` in time.
 * - `ended`: the handler has returned, or has been undone.
 * - `failed`: anything else. The message says what.
 */
export type ErrorCode =
  | "constraint"
  | "several-statements"
  | "read-only"
  | "no-socket"
  | "not-websocket"
  | "mail-waiting"
  | "no-cell"
  | "no-on-ask"
  | "feed-full"
  | "task-lost"
  | "moved"
  | "task-cancelled"
  | "no-run"
  | "run-exists"
  | "step-failed"
  | "timed-out"
  | "ended"
  | "failed";

/** What the node has refused, or what a task has failed with. */
export class SluiceError extends Error {
  override readonly name = "SluiceError";
  readonly code: ErrorCode;

  constructor(code: ErrorCode, message: string) {
    super(message);
    this.code = code;
  }
}
