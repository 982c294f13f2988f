// Tasks that keep the thread, and tasks beside them. POST /CELL/NAME starts the task of that name, with the body as its input.
import { createHook, executionAsyncResource } from "node:async_hooks";
import { existsSync } from "node:fs";
import { setImmediate as turn, setTimeout as sleep } from "node:timers/promises";
import type { App, Cell, Task } from "sluice";

function spin(): never {
  for (;;) {
    // It never ends.
  }
}

const stall = (): string => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 200);

const log = (cell: Cell, line: string): unknown => cell.sql.run("INSERT INTO log VALUES (?)", line);

const tasks = {
  work: async (task: Task, gate: string) => {
    console.log(task.name, "is working");
    while (!existsSync(gate)) {
      await task.progress("part");
      await turn();
      await sleep(2);
    }
    await task.transact((cell) => log(cell, "transacted"));
    return "passed";
  },
  "at-once": spin,
  "after-await": (task: Task) => task.progress("part").then(spin),
  "in-timer": () => new Promise<void>(() => setTimeout(spin)),
  "in-immediate": () =>
    new Promise<void>(() => {
      setImmediate(() => undefined);
      setImmediate(spin);
    }),
  // The node's repeats pile up while the loop is being stopped. They then arrive as Node.js begins an immediate of the same task's.
  "with-repeats": () =>
    new Promise<void>(() =>
      setTimeout(() => {
        process.once("uncaughtExceptionMonitor", stall);
        const next = setImmediate(() => undefined);
        createHook({ before: () => executionAsyncResource() === next && stall() }).enable();
        spin();
      }),
    ),
  async "on-promises"() {
    for (;;) {
      await Promise.resolve();
    }
  },
  blocked: () => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0),
  "in-pattern": () => String(/(a+)+b/.test("a".repeat(80))),
  "in-transaction": (task: Task) => task.transact((cell) => log(cell, "undone") && spin()).then(() => "saved"),
};

export default {
  migrations: ["CREATE TABLE log (line TEXT NOT NULL)"],
  tasks,
  async fetch(request, cell) {
    const name = new URL(request.url).pathname.slice(1);
    if (name === "log") {
      return new Response(`[${cell.sql.exec("SELECT line FROM log").raw().toArray().join(", ")}]`);
    }
    cell.start(name, tasks[name as "work"], await request.text());
    return new Response("ok");
  },
  onProgress: () => undefined,
  onResult(_, result, cell) {
    console.log(cell.name, "has ended:", result.ok || result.error.message);
    log(cell, result.ok ? result.value.toString() : result.error.code);
  },
} satisfies App;
