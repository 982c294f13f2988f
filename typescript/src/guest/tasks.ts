import { deserialize } from "node:v8";
import type { Cell, Payload, Task, TaskFunction } from "../index.js";
import { send } from "./channel.js";
import { CellContext, RunContext, type Occasion } from "./contexts.js";
import { errorOf, readStatus, type Run, type Status } from "./run.js";
import { Type, type Reader, type Writer } from "./wire.js";

/** A call that the node has yet to settle. */
interface Awaited {
  readonly settle: (status: Status | undefined) => void;
  readonly transaction: ((cell: Cell) => Promise<void>) | undefined;
}

const awaited = new Map<number, Awaited>();
let lastCall = 0;

class TaskContext extends RunContext implements Task {
  readonly #run: Run;

  constructor(occasion: Occasion) {
    super(occasion);
    this.#run = occasion.run;
  }

  async progress(part: Payload): Promise<void> {
    const status = await this.#await((frame) => frame.text("progress").bytes(part));
    if (status) {
      throw errorOf(status);
    }
  }

  async transact<T>(f: (cell: Cell) => T | Promise<T>): Promise<T> {
    let lastRun: Promise<T> | undefined; // An earlier run that was broken off may end later.
    const status = await this.#await(
      (frame) => frame.text("transact"),
      async (cell) => {
        await (lastRun = (async () => f(cell))());
      },
    );
    if (status?.code === "thrown") {
      await lastRun; // This throws the very error that f did.
    }
    if (status) {
      throw errorOf(status);
    }
    return (await lastRun) as T;
  }

  #await(addFields: (frame: Writer) => Writer, transaction?: Awaited["transaction"]): Promise<Status | undefined> {
    const call = (lastCall = (lastCall + 1) >>> 0);
    send(addFields(this.#run.frame(Type.await).uint(call)));
    return new Promise((settle) => awaited.set(call, { settle, transaction }));
  }
}

export function settle(frame: Reader): void {
  const call = frame.uint();
  awaited.get(call)?.settle(readStatus(frame));
  awaited.delete(call);
}

export async function runTask(occasion: Occasion, frame: Reader): Promise<Payload> {
  const task = occasion.app.tasks?.[frame.text()] as TaskFunction<unknown>;
  return (await task.call(occasion.app.tasks, new TaskContext(occasion), deserialize(frame.bytes()))) ?? "";
}

export async function runTransaction(occasion: Occasion, frame: Reader): Promise<void> {
  const transaction = awaited.get(frame.uint())?.transaction;
  if (!transaction) {
    throw new Error("the task no longer waits for this transaction");
  }
  await CellContext.lend(occasion, transaction);
}
