import assert from "node:assert/strict";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { setTimeout } from "node:timers/promises";
import type { Cell, SluiceError, Task } from "sluice";
import { log, logOf, pass, type Case } from "./log.js";
import { sharedTasks } from "./shared.js";

/** The lines of the log, after a mark that says how many were loaded. */
function remembered(cell: Cell): string[] {
  return cell.memo("log", () => {
    const lines = cell.sql.all<{ line: string }>("SELECT line FROM log").map((row) => row.line);
    return [`${lines.length} loaded:`, ...lines];
  });
}

function remember(cell: Cell, line: string): string {
  remembered(cell).push(line);
  log(cell, line);
  assert.notEqual(line, "bad");
  return remembered(cell).join(" ");
}

export const tasks = {
  ...sharedTasks,
  remember: (task: Task, line: string) => task.transact((cell) => remember(cell, line)),
  count: async (task: Task, input: Map<string, bigint>) => {
    await Promise.all(["1", "2", "3"].map((part) => task.progress(part)));
    return String(input.get("big"));
  },
  ask: (task: Task, to: string) => task.ask(to, "log"),
  fail: () => {
    throw new Error("no luck");
  },
  transact: async (task: Task) => {
    const refusal = new Error("on purpose");
    const undone = task.transact((cell) => {
      log(cell, "undone");
      throw refusal;
    });
    await assert.rejects(undone, (error) => error === refusal);
    return task.transact((cell) => {
      log(cell, "transacted");
      return cell.name;
    });
  },
  wait: async (_: Task, gate: string) => {
    await pass(gate);
    return "passed";
  },
  "wait-in-transaction": (task: Task, gate: string) =>
    task.transact(async (cell) => {
      log(cell, "transacted");
      await pass(gate);
      return "passed";
    }),
  compute: (_: Task, gate: string) => {
    console.log("computing");
    while (!existsSync(gate)) {
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 50);
    }
    return "computed";
  },
  untilAborted: async (task: Task) => {
    console.log("waiting to be aborted");
    await once(task.abortSignal, "abort");
    console.log("aborted at last");
  },
  die: () => {
    process.kill(process.pid, "SIGKILL");
    return "alive";
  },
};

export const effectCases: Record<string, Case> = {
  log: logOf,
  note: log,
  remember,
  remembered: (cell) => remembered(cell).join(" "),
  "remember-in-savepoint"(cell, line) {
    assert.throws(() => cell.transactionSync(() => remember(cell, line)));
  },
  "remember-in-task"(cell, line) {
    cell.go(tasks.remember, line);
  },
  async wait(cell, gate) {
    log(cell, "before");
    await pass(gate);
    log(cell, "after");
    return logOf(cell);
  },
  fill: ({ sql }) => sql.run("INSERT INTO things (at) VALUES (zeroblob(1000000))"),
  scan(cell) {
    log(cell, "scanning");
    cell.sql.get("SELECT length(hex(at)) FROM things");
    return logOf(cell);
  },

  async echo(cell, _, request) {
    const seen = [request.method, request.url, request.headers.get("x-many"), cell.name, cell.caller, cell.remoteAddress].join("|");
    const headers = new Headers({ "x-seen": seen, "x-from": "fetch", "set-cookie": "b=2" });
    headers.append("set-cookie", "c=3");
    return new Response(await request.arrayBuffer(), { status: 201, headers });
  },
  relay: (_, url) => fetch(url),
  "relay-copy": (_, url) => fetch(url).then((answer) => new Response(answer.body, answer)),
  "relay-bytes": (_, url) => fetch(url).then(async (answer) => new Response(await answer.clone().arrayBuffer(), answer.clone())),
  nap: () => setTimeout(5),
  "answer-503"(cell) {
    log(cell, "undone");
    return new Response("later", { status: 503 });
  },

  timer(cell) {
    cell.setTimer("cancelled", 0);
    cell.cancelTimer("cancelled");
    cell.setTimer("soon", new Date(), "ring");
  },
  mail(cell, to) {
    cell.mail(to, new Uint8Array([0, 255]));
  },
  async ask(cell, words) {
    const [to = "", what = ""] = words.split(" ");
    const answers = [1, 2].map(() => cell.ask(to, what).then(String, (error: unknown) => `${(error as SluiceError).code}: ${String(error)}`));
    return [...new Set(await Promise.all(answers))].join();
  },
  "ask-briefly": (cell, to) => Promise.race([cell.ask(to, "never"), setTimeout(5, "went on")]),
  "ask-for-a-while": (cell, to) => Promise.race([cell.ask(to, "never"), setTimeout(500, "went on")]),
  never: (cell) => once(cell.abortSignal, "abort"),
  emit(cell, payload) {
    cell.emit(payload);
  },
  count(cell) {
    cell.start("c", tasks.count, new Map([["big", 2n ** 70n]]));
  },
  start(cell, words) {
    const [name, input = ""] = words.split(" ") as ["ask" | "fail" | "transact" | "wait" | "die", string?];
    cell.start(name, tasks[name], input);
  },
  go(cell) {
    cell.go(tasks.untilAborted, undefined);
    assert.throws(() => {
      cell.go(() => "unlisted", undefined);
    }, /one of the functions in the app's `tasks`/);
  },
};
