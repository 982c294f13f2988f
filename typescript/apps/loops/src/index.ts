// Tasks that keep the thread, and tasks beside them. POST /CELL/NAME starts the task of that name, with the body as its input.
import { existsSync } from "node:fs";
import { setImmediate as turn, setTimeout as sleep } from "node:timers/promises";
import type { App, Cell, Task } from "sluice";

function spin(): never {
  for (;;) {
    // It never ends.
  }
}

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
