// Which function of the app each kind of event goes to.
import type { App, Cell, Payload, RestoreCause } from "../index.js";
import { CellContext, SignalContext, type Occasion } from "./contexts.js";
import { isDetached, serveDetached } from "./detached.js";
import { admitRequest, isReadOnly, serveRequest } from "./http.js";
import { errorOf, readStatus, Run, type Status } from "./run.js";
import { runDurably } from "./runs.js";
import { runTask, runTransaction } from "./tasks.js";
import { Type, Writer, type Reader } from "./wire.js";

/** What the app has made of an event. */
export interface Outcome {
  readonly ok?: boolean;
  readonly caller?: string;
  readonly data?: Payload;
  /** That of a request's answer. */
  readonly status?: number;
}

/** The fields of most kinds of event. */
interface Notice {
  readonly name: string;
  readonly data: Buffer;
  readonly binary: boolean;
  readonly failure: Status | undefined;
}

type Handler = (occasion: Occasion, frame: Reader) => Promise<Outcome>;

function readNotice(frame: Reader): Notice {
  return { name: frame.text(), data: frame.bytes(), binary: frame.flag(), failure: readStatus(frame) };
}

function messageOf({ data, binary }: Notice): string | Buffer {
  return binary ? data : data.toString();
}

function inCell(f: (app: App, notice: Notice, cell: Cell) => unknown): Handler {
  return async (occasion, frame) => {
    await CellContext.lend(occasion, (cell) => f(occasion.app, readNotice(frame), cell));
    return {};
  };
}

const allowOrigin: Handler = async ({ app }, frame) => ({ ok: (await app.allowOrigin?.(readNotice(frame).name)) === true });

const onSignal: Handler = async (occasion, frame) => {
  const notice = readNotice(frame);
  return { ok: (await occasion.app.onSignal?.(notice.name, messageOf(notice), new SignalContext(occasion))) === true };
};

const onAsk: Handler = async (occasion, frame) => {
  const { name, data } = readNotice(frame);
  return { data: (await CellContext.lend(occasion, (cell) => occasion.app.onAsk?.(name, data, cell))) ?? "" };
};

const onResult = inCell((app, { name, data, failure }, cell) =>
  app.onResult?.(name, failure ? { ok: false, error: errorOf(failure) } : { ok: true, value: data }, cell),
);

/** Each kind of event that is about a cell, with the member of the app that takes it. */
const kinds = new Map<string, [member: keyof App, handler: Handler]>([
  ["request", ["fetch", serveRequest]],
  ["admit", ["admit", admitRequest]],
  ["read-only", ["readOnly", isReadOnly]],
  ["detached", ["detached", isDetached]],
  ["serve", ["serve", serveDetached]],
  ["origin", ["allowOrigin", allowOrigin]],
  ["check", ["check", inCell((app, _, cell) => app.check?.(cell))]],
  ["timer", ["onTimer", inCell((app, { name, data }, cell) => app.onTimer?.(name, data, cell))]],
  ["mail", ["onMail", inCell((app, { name, data }, cell) => app.onMail?.(name, data, cell))]],
  ["ask", ["onAsk", onAsk]],
  ["restore", ["onRestore", inCell((app, { name }, cell) => app.onRestore?.(name as RestoreCause, cell))]],
  ["result", ["onResult", onResult]],
  ["progress", ["onProgress", inCell((app, { name, data }, cell) => app.onProgress?.(name, data, cell))]],
  ["message", ["onMessage", inCell((app, notice, cell) => app.onMessage?.(notice.name, messageOf(notice), cell))]],
  ["signal", ["onSignal", onSignal]],
  ["drain", ["onDrain", inCell((app, { name }, cell) => app.onDrain?.(name, cell))]],
  ["close", ["onClose", inCell((app, { name }, cell) => app.onClose?.(name, cell))]],
  ["task", ["tasks", async (occasion, frame) => ({ data: await runTask(occasion, frame) })]],
  ["transact", ["tasks", async (occasion, frame) => ({ data: await runTransaction(occasion, frame) })]],
  ["run", ["runs", (occasion, frame) => runDurably(occasion, frame).then(() => ({}))]],
]);

/** Lists the kinds of event that an app takes. */
export function kindsOf(app: App): string[] {
  const taken = [...kinds].filter(([, [member]]) => app[member] !== undefined).map(([kind]) => kind);
  return app.onShutdown ? [...taken, "shutdown"] : taken;
}

async function shutDown({ app }: Occasion): Promise<Outcome> {
  await app.onShutdown?.();
  return {};
}

/** Gives an event to the app. */
export function handle(app: App, frame: Reader): void {
  const [, handler] = kinds.get(frame.text()) ?? [];
  const [cell, caller, rehearsing] = handler ? [frame.text(), frame.text(), frame.flag()] : ["", "", false];
  const run = new Run({ id: frame.event, cell, rehearsing });
  run.enter(() => {
    run.ending = runToEnd(handler ?? shutDown, { app, run, cell, caller, rehearsing }, frame);
  });
}

async function runToEnd(handler: Handler, occasion: Occasion, frame: Reader): Promise<void> {
  const { run } = occasion;
  try {
    const { ok = false, caller = "", data = "", status } = await handler(occasion, frame);
    run.savepoints?.checkEnd(status);
    run.finish(new Writer(Type.done, run.id).flag(ok).text(caller).bytes(data));
  } catch (thrown) {
    run.fail(thrown);
  }
}
