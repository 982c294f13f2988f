// Stops a task's code that will not give up the thread, so that the tasks beside it can go on. A second thread waits for the node's word.
import timers from "node:timers";
import { Worker } from "node:worker_threads";
import { isMidway } from "./channel.js";
import { noteCancelled } from "./run.js";
import { hogsThread, nobody, resume, runAs, runningOwner } from "./thread.js";

const interruptsFD = 7;
const hook = "sluice.unwind";

/** The steps of one interrupt, which the two threads share. */
const Step = { asked: 0, declined: 1, unwound: 2, ending: 3 } as const;
const step = new Int32Array(new SharedArrayBuffer(4));

/** The inspector runs both of the watcher's commands on the app's thread, in the middle of whatever runs there. */
const watcherScript = `
  const { readSync } = require("node:fs");
  const { Session } = require("node:inspector");
  const { parentPort, workerData: step } = require("node:worker_threads");
  const word = Buffer.alloc(8);
  let session;
  while (readSync(${interruptsFD}, word) === word.length) {
    if (!session) (session = new Session()).connectToMainThread();
    Atomics.store(step, 0, ${Step.asked});
    session.post("Runtime.evaluate", { expression: "globalThis[Symbol.for('${hook}')](" + [word.readUInt32LE(0), word.readUInt32LE(4)] + ")" });
    while (Atomics.wait(step, 0, ${Step.asked}) !== "not-equal");
    if (Atomics.load(step, 0) === ${Step.unwound}) {
      session.post("Runtime.terminateExecution");
      Atomics.store(step, 0, ${Step.ending});
      parentPort.postMessage("stopped");
      while (Atomics.wait(step, 0, ${Step.ending}) !== "not-equal");
    }
  }`;

function reach(next: number): void {
  Atomics.store(step, 0, next);
  Atomics.notify(step, 0);
}

/** Reports whether the hook has come in Node.js's own code that begins a callback. That would add to the stack of callbacks before it stopped. */
function isBetweenCallbacks(): boolean {
  const trace = { stack: "" };
  Error.captureStackTrace(trace, unwind);
  const [, , interrupted = ""] = trace.stack.split("\n"); // The first two lines are a title and the inspector's command.
  return /node:internal\/(async_hooks|promise_hooks|process\/task_queues)/.test(interrupted);
}

function unwind(event: number, spell: number): void {
  // The node repeats its word, so that can come when the loop is over.
  if (!hogsThread(event, spell) || isMidway() || isBetweenCallbacks()) {
    reach(Step.declined);
    return;
  }
  noteCancelled(event);
  // Node.js aborts if callbacks vanish from its stack of them. Its path for an uncaught exception clears that stack.
  (process as unknown as { _fatalException(error: Error): void })._fatalException(new Error("the app's code was stopped"));
  reach(Step.unwound);
  while (Atomics.load(step, 0) === Step.unwound) {
    // The app's code must not go on before the second command has come.
  }
}

let watcher: Worker | undefined;

/**
 * Has the app's callbacks of setImmediate run as microtasks, once this guest has tasks. Node.js moves on in its queue of immediates in a
 * `finally`, which stopped code skips. It would then lose the rest of that queue, or fail at the same entry for ever.
 */
export function shieldImmediates(): void {
  globalThis.setImmediate = timers.setImmediate = new Proxy(timers.setImmediate, {
    apply(schedule, _, [callback, ...args]: [(...args: unknown[]) => void, ...unknown[]]) {
      if (!watcher || runningOwner() === nobody || typeof callback !== "function") {
        return schedule(callback, ...args);
      }
      const immediate = schedule(() => {
        queueMicrotask(() => {
          callback.apply(immediate, args);
        });
      });
      return immediate;
    },
  });
}

/** Starts the second thread, unless it runs. If it fails, the node ends the whole process in place of an interrupt. */
export function takeInterrupts(): void {
  if (watcher) {
    return;
  }
  Object.defineProperty(globalThis, Symbol.for(hook), { value: unwind });
  runAs(nobody, () => {
    watcher = new Worker(watcherScript, { eval: true, workerData: step, execArgv: [], resourceLimits: { codeRangeSizeMb: 8 } });
    watcher.on("error", (error) => {
      console.error("this process cannot stop a task that loops:", error);
    });
    watcher.on("message", () => {
      resume();
      reach(Step.declined);
    });
  });
}
