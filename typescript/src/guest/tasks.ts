import { setImmediate } from "node:timers/promises";
import type { Cell, Payload, Task, TaskFunction } from "../index.js";
import { begin, transactionOf } from "./awaits.js";
import { deserialize } from "./buffers.js";
import { CellContext, RunContext, type Occasion } from "./contexts.js";
import { takeInterrupts } from "./interrupts.js";
import { errorOf, type Run } from "./run.js";
import type { Reader } from "./wire.js";

/** An interrupt drops all the promises' callbacks that are due. So each task goes on in a turn of its own, when no other's are. */
export const ownTurn = <T>(value: T): Promise<T> => setImmediate(value);

export class TaskContext extends RunContext implements Task {
  readonly #run: Run;

  constructor(occasion: Occasion, remoteAddress = "") {
    super(occasion, remoteAddress);
    this.#run = occasion.run;
  }

  async progress(part: Payload): Promise<void> {
    const { status } = await begin(this.#run, (frame) => frame.text("progress").bytes(part)).then(ownTurn);
    if (status) {
      throw errorOf(status);
    }
  }

  async transact<T>(f: (cell: Cell) => T | Promise<T>): Promise<T> {
    let lastRun: Promise<T> | undefined; // An earlier run that was broken off may end later.
    const { status } = await begin(
      this.#run,
      (frame) => frame.text("transact"),
      async (cell) => {
        await (lastRun = (async () => f(cell))());
        return undefined;
      },
    ).then(ownTurn);
    if (status?.code === "thrown") {
      await Promise.race([lastRun, Promise.resolve()]); // This throws the very error that f did, unless that came from a callback.
    }
    if (status) {
      throw errorOf(status);
    }
    return (await lastRun) as T;
  }
}

export async function runTask(occasion: Occasion, frame: Reader): Promise<Payload> {
  takeInterrupts();
  await ownTurn(null);
  const task = occasion.app.tasks?.[frame.text()] as TaskFunction<unknown>;
  return (await task.call(occasion.app.tasks, new TaskContext(occasion), deserialize(frame.bytes()))) ?? "";
}

export async function runTransaction(occasion: Occasion, frame: Reader): Promise<Payload> {
  const transaction = transactionOf(frame.uint());
  if (!transaction) {
    throw new Error("the task no longer waits for this transaction");
  }
  return (await CellContext.lend(occasion, await ownTurn(transaction))) ?? "";
}
