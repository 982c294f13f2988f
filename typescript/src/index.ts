/**
 * Sluice runs an app in cells. Each is one named server with its own SQLite database, and runs one handler at a time.
 * A handler is one transaction: its writes, messages, timers and answer are saved together or not at all.
 *
 * A handler can run more than once for one event. Only what it does through its {@link Cell} takes effect once.
 * Do anything else, such as charging a card, in a task: see {@link Cell.start}.
 */
export type * from "./app.js";
export type * from "./cell.js";
export type * from "./feed.js";
export type * from "./runs.js";
export type * from "./sql.js";
export { SluiceError, type ErrorCode } from "./error.js";
