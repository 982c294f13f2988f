// An app that uses every part of the package, well and badly. POST /CELL/NAME runs the case of that name, and the body is its argument.
import { inspect } from "node:util";
import type { App } from "sluice";
import { apartCases, apartTasks } from "./apart.js";
import { admissions, badCases } from "./bad.js";
import { effectCases, tasks } from "./effects.js";
import { log, logOf, type Case } from "./log.js";
import { sqlCases } from "./sql.js";

const cases: Record<string, Case> = {
  ...effectCases,
  ...badCases,
  ...apartCases,
  async print(_cell, text) {
    console.log("got %s", text, { count: 1 });
    await new Promise((resolve) => setTimeout(resolve));
    console.warn("x".repeat(100_000));
    console.error(new Error("no stock"));
    setTimeout(() => {
      console.log("afterwards \ud800");
    }, 20);
  },
  "sql-cases": () => Object.keys(sqlCases).join(" "),
  async checked(cell, name, request) {
    try {
      return await sqlCases[name]?.(cell, "", request);
    } catch (error) {
      return inspect(error);
    }
  },
};

export default {
  migrations: ["CREATE TABLE log (line TEXT NOT NULL); CREATE TABLE things (id INTEGER PRIMARY KEY, value UNIQUE, at DATETIME, done BOOLEAN)"],
  tasks: { ...tasks, ...apartTasks },
  readOnly: (request) => request.headers.has("only-reads"),

  admit(request) {
    const user = request.headers.get("user") ?? "";
    admissions.dispatchEvent(new Event(user));
    return user === "mallory" ? new Response("go away", { status: 401 }) : { caller: user, headers: { "set-cookie": "a=1", "x-from": "admit" } };
  },

  async fetch(request, cell) {
    const result = await cases[new URL(request.url).pathname.slice(1)]?.(cell, await request.clone().text(), request);
    return result instanceof Response ? result : new Response(typeof result === "string" ? result : "ok");
  },

  onTimer(name, payload, cell) {
    log(cell, `timer ${name} ${payload.toString()}`);
  },
  onMail(from, payload, cell) {
    if (payload.toString() === "riddle") {
      throw new Error("no such letter");
    }
    log(cell, `mail ${from} ${payload.toString("hex")}`);
  },
  async onAsk(from, payload, cell) {
    if (payload.toString() === "riddle") {
      throw new Error("no such question");
    }
    await cases[payload.toString()]?.(cell, "b log", new Request("http://localhost/"));
    return `${cell.name} tells ${from} ${logOf(cell)}`;
  },
  onRestore(cause, cell) {
    log(cell, `after ${cause}`);
  },
  onProgress(name, part, cell) {
    log(cell, `part ${name} ${part.toString()}`);
  },
  onResult(name, result, cell) {
    log(cell, `result ${name} ${result.ok ? result.value.toString() : result.error.code === "failed" ? result.error.message : result.error.code}`);
  },
  onShutdown() {
    console.log("shutting down");
  },
} satisfies App;
