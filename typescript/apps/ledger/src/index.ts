// The twin of test/audit/ledger, which describes it.
import { randomInt } from "node:crypto";
import type { App, Cell } from "sluice";
import { flaw, generation, look, note, witnessRehearsal } from "./log.js";
import { serveOp, statusFailed, tasks, type Op } from "./op.js";

console.log("a careless app prints", process.env.SECRET ?? "");

const migrations = [
  `CREATE TABLE log(n INTEGER PRIMARY KEY, nonce, entry);
   CREATE TABLE register(value);         INSERT INTO register VALUES (0);
   CREATE TABLE accounts(id, balance);   INSERT INTO accounts VALUES (0, 0), (1, 0), (2, 0), (3, 0);
   CREATE TABLE blobs(id INTEGER PRIMARY KEY, data);
   CREATE TABLE applied(n);              INSERT INTO applied VALUES (1)` + (flaw === "rewritten" ? "; CREATE TABLE afterthought(x)" : ""),
];
for (let n = 2; n <= generation; n++) {
  migrations.push(`INSERT INTO applied VALUES (${n});
    CREATE TABLE next AS SELECT *, ${n} AS c${n} FROM accounts;
    DROP TABLE accounts; ALTER TABLE next RENAME TO accounts
    -- migrate:down`);
}
if (process.env.BROKEN === "true") {
  migrations.push("UPDATE accounts SET balance = 99; INSERT INTO applied VALUES (-1); DROP TABLE missing\n-- migrate:down");
}
if (flaw === "migration") {
  migrations.push("CREATE UNIQUE INDEX distinct_blobs ON blobs(data); INSERT INTO applied VALUES (2)");
} else if (flaw === "dry") {
  migrations.push("INSERT INTO applied VALUES (-1)");
}

interface SocketState {
  ID: string;
  Count: number;
}

const stateOf = (cell: Cell, socket: string) => JSON.parse(cell.socketState(socket).toString()) as SocketState;

function greet(cell: Cell, socket: string, id: string): string {
  cell.setSocketState(socket, JSON.stringify({ ID: id, Count: 0 }));
  cell.subscribe(socket);
  note(cell, id);
  return socket;
}

function serveLook(cell: Cell, path: string): Response {
  witnessRehearsal(cell, "GET");
  if (flaw === "crash") {
    process.kill(process.pid, "SIGKILL");
  }
  const spoilt = flaw === "reads" || (flaw === "cells" && /(00|33|66)$/.test(cell.name));
  return new Response(look(cell), { status: spoilt ? statusFailed : path === "/rare" && flaw === "route" ? 404 : 200 });
}

function forbidDebris(cell: Cell): void {
  if (cell.sql.get("SELECT 1 FROM sqlite_schema WHERE name = 'debris'")) {
    throw new Error("the cell has debris");
  }
}

function failAtTimes(): void {
  if (randomInt(20) === 0) {
    throw new Error("this fails now and then, after its work");
  }
}

export default {
  migrations,
  tasks,
  ...(flaw === "data" && { check: forbidDebris }),

  admit(request) {
    const [caller = ""] = (request.headers.get("authorization") ?? "").split(".");
    switch (caller) {
      case "expired":
        return new Response("sign in again\n", { status: 401 });
      case "unknown":
        return new Response(null, { status: 403 });
      case "poisoned":
        throw new Error("as asked");
      default:
        return caller;
    }
  },

  async fetch(request, cell) {
    const { pathname, searchParams } = new URL(request.url);
    const id = searchParams.get("id") ?? "";
    switch (`${request.method} ${pathname}`) {
      case "POST /op":
        witnessRehearsal(cell, "POST");
        return serveOp(cell, (await request.json()) as Op);
      case "GET /socket":
        greet(cell, cell.accept(), id);
        return new Response();
      case "POST /stream":
        return new Response(null, { headers: { Stream: greet(cell, cell.stream(), id) } });
      case "GET /look":
      case "GET /rare":
        return serveLook(cell, pathname);
      case "GET /bulk":
        return new Response(Buffer.alloc(Number(searchParams.get("bytes")), "x"));
      case "POST /shout":
        cell.broadcast(await request.text());
        return new Response();
      default:
        return new Response(null, { status: 404 });
    }
  },

  onTimer(_name, payload, cell) {
    witnessRehearsal(cell, "timer");
    note(cell, payload.toString());
    failAtTimes();
  },
  onMail(from, payload, cell) {
    note(cell, `mailed:${payload.toString()} ${from}`);
    failAtTimes();
  },
  onProgress(name, part, cell) {
    note(cell, part.toString() + name);
  },
  onResult(name, result, cell) {
    note(cell, (result.ok ? result.value.toString() : result.error.code === "task-lost" ? "lost:" : "failed:") + name);
    failAtTimes();
  },
  onSignal(_socket, message, signals) {
    const isCursor = message.toString().startsWith("cursor ");
    if (isCursor) {
      signals.signal(message);
    }
    return isCursor;
  },
  onMessage(socket, message, cell) {
    witnessRehearsal(cell, "message");
    const state = stateOf(cell, socket);
    note(cell, message.toString(), ++state.Count);
    cell.setSocketState(socket, JSON.stringify(state));
  },
  onClose(socket, cell) {
    const state = stateOf(cell, socket);
    note(cell, "closed:" + state.ID, state.Count);
  },
} satisfies App;
