// Calls that may take long, so that the thread does not wait for them.
import type { Cell, Payload } from "../index.js";
import { send } from "./channel.js";
import { readStatus, type Run, type Status } from "./run.js";
import { hasSetTimer } from "./thread.js";
import { Type, type Reader, type Writer } from "./wire.js";

/** How such a call has ended. Only a question or a run's call has data. */
export interface Settlement {
  readonly status: Status | undefined;
  readonly data: Buffer;
}

type Transaction = (cell: Cell) => Promise<Payload | undefined>;

/** The calls that the node has yet to settle. */
const awaited = new Map<number, { readonly settle: (how: Settlement) => void; readonly transaction: Transaction | undefined }>();
let lastCall = 0;

export function begin(run: Run, addFields: (frame: Writer) => Writer, transaction?: Transaction): Promise<Settlement> {
  const call = (lastCall = (lastCall + 1) >>> 0);
  send(addFields(run.frame(Type.await).uint(call)));
  return new Promise((settle) => awaited.set(call, { settle, transaction }));
}

/** Begins a question, once the code that may race it with a timer has run. No work is lost if it comes too late. */
export function beginQuestion(run: Run, to: string, payload: Payload): Promise<Settlement> {
  const call = (lastCall = (lastCall + 1) >>> 0);
  const frame = run.frame(Type.await, true).uint(call).text("ask").text(to).bytes(payload);
  queueMicrotask(() => {
    send(frame.flag(hasSetTimer(run.owner)));
  });
  return new Promise((settle) => awaited.set(call, { settle, transaction: undefined }));
}

export function settle(frame: Reader): void {
  const call = frame.uint();
  awaited.get(call)?.settle({ status: readStatus(frame), data: frame.bytes() });
  awaited.delete(call);
}

export function transactionOf(call: number): Transaction | undefined {
  return awaited.get(call)?.transaction;
}
